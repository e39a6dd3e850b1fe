package org.rowship.core.verify;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * What one office's snapshot holds for one key. Two snapshots are taken at different moments, so
 * they differ only if no change in transit can explain it.
 */
public record RowCopy(
    List<HeadDigest> digests, @JsonProperty("knowledge") VersionVector versionVector) {
  /** Returns the heads in an order that is the same at every office. */
  public List<HeadDigest> getHeads() {
    return digests.stream()
        .filter(digest -> digest.role() != HeadDigest.Role.MISSING_BASE)
        .sorted(Comparator.comparing(HeadDigest::toId).thenComparing(HeadDigest::role))
        .toList();
  }

  public boolean differsFrom(RowCopy other) {
    return hasOtherValues(other)
        || (isComparableWith(other) && !getHeads().equals(other.getHeads()));
  }

  /** Returns whether replacing this copy's heads by those of {@code source} loses no change. */
  public boolean isReplaceableBy(RowCopy source) {
    return isComparableWith(source) && source.getHeads().size() == source.digests.size();
  }

  /**
   * Returns whether {@code source} has a saved change that this copy lacks and that no channel will
   * deliver. A row that was inserted without capture is no saved change, and is never replaced by
   * one.
   */
  public boolean lacksChangeOf(RowCopy source) {
    return isComparableWith(source)
        && Stream.concat(digests.stream(), source.digests.stream())
            .allMatch(head -> head.detail() == null || head.detail().captured())
        && source.getHeads().stream()
            .anyMatch(head -> digests.stream().noneMatch(head::namesSameChange));
  }

  public RowCopy withoutDetails() {
    return new RowCopy(digests.stream().map(HeadDigest::withoutDetail).toList(), versionVector);
  }

  /** Returns whether both offices have applied the same changes of this row. */
  private boolean isComparableWith(RowCopy other) {
    return isCoveredBy(other.versionVector) && other.isCoveredBy(versionVector);
  }

  /** Returns whether both offices hold one change ID with different stamps or values. */
  private boolean hasOtherValues(RowCopy other) {
    Map<ChangeId, Long> hashes = new HashMap<>();
    other.getHeads().forEach(head -> hashes.put(head.toId(), head.hash()));
    return getHeads().stream()
        .anyMatch(head -> hashes.getOrDefault(head.toId(), head.hash()) != head.hash());
  }

  /** A head that its own office does not know was written without capture and will never arrive. */
  private boolean isCoveredBy(VersionVector otherVersionVector) {
    for (HeadDigest digest : digests) {
      ChangeId id = digest.toId();
      boolean isInTransit =
          digest.role() == HeadDigest.Role.MISSING_BASE
              ? otherVersionVector.contains(id)
              : versionVector.contains(id) && !otherVersionVector.contains(id);
      if (isInTransit) {
        return false;
      }
    }
    return true;
  }
}
