package org.rowship.operations.comparison;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.RowCopy;

/**
 * The copies of one key.
 *
 * @param variants offices with equal heads, the group with the most full offices first
 */
public record RowDifference(String key, Map<Office, RowCopy> copies, List<Variant> variants) {
  public record Variant(RowCopy copy, List<Office> offices) {
    /** Only full offices vote. */
    long countVotes() {
      return offices.stream().filter(office -> !office.isPartial()).count();
    }
  }

  public static RowDifference compareCopies(String key, Map<Office, RowCopy> copies) {
    Map<List<HeadDigest>, Variant> variants = new LinkedHashMap<>();
    copies.forEach(
        (office, copy) ->
            variants
                .computeIfAbsent(copy.getHeads(), heads -> new Variant(copy, new ArrayList<>()))
                .offices()
                .add(office));
    // A variant that only changes in transit distinguish from each other one is left out.
    List<Variant> differing =
        variants.values().stream()
            .filter(
                variant ->
                    variants.size() > 1
                        && variant.offices().stream()
                            .map(copies::get)
                            .anyMatch(copy -> copies.values().stream().anyMatch(copy::differsFrom)))
            .sorted(Comparator.comparingLong(variant -> -variant.countVotes()))
            .toList();
    return new RowDifference(key, copies, differing);
  }

  /** Returns an office of the variant with the most full offices, or null if two have the most. */
  public @Nullable Office findMajority() {
    Variant largest = variants.get(0);
    return largest.countVotes() > variants.get(1).countVotes() ? largest.offices().get(0) : null;
  }

  public List<Copy> describeCopies() {
    return variants.stream()
        .map(
            variant ->
                new Copy(
                    variant.offices().stream().map(Office::name).toList(),
                    describeHeads(variant.copy().getHeads())))
        .toList();
  }

  private static String describeHeads(List<HeadDigest> heads) {
    return heads.isEmpty()
        ? "no row"
        : heads.stream()
            .map(
                head ->
                    switch (head.role()) {
                          case ROW -> head.wasEvicted() ? "evicted row" : "row";
                          case TOMBSTONE -> "deleted row";
                          case LOSER, MISSING_BASE -> "conflict";
                        }
                        + " with hash %016x".formatted(head.computeSummand()))
            .collect(Collectors.joining(", "));
  }

  /** Offices that hold the same content for a key. */
  public record Copy(List<String> offices, String content) {}
}
