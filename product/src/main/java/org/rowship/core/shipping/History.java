package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/**
 * What an office remembers of a neighbor's past, by which that neighbor can tell that it was rolled
 * back or cloned.
 *
 * @param samples one counter from each of the newest segments in the neighbor's channel, newest
 *     first, and from older ones if the neighbor went back in time. A counter of the sender's own
 *     asks for older samples of its origin
 * @param supersededOrigins in format 1, the origins with which the neighbor connected before its
 *     newest one
 * @param forks the rollbacks of which the neighbor has the discarded history
 */
public record History(List<Sample> samples, List<Long> supersededOrigins, List<Fork> forks) {
  public static final History EMPTY = new History(List.of(), List.of(), List.of());

  /** A rollback of {@code officeId}. Its change IDs outside {@code common} are ambiguous. */
  public record Fork(int officeId, VersionVector common) {
    /** Returns whether {@code versionVector} has an ambiguous change ID. */
    public boolean isExceededBy(VersionVector versionVector) {
      return !common.containsAll(versionVector.filterOffice(officeId));
    }
  }

  /** A change ID with the edit time of its change, or with {@link #CLOSED_GAP}. */
  public record Sample(ChangeId id, long editedAtMicros) {
    /** The edit time of a counter that belongs to no committed change. */
    public static final long CLOSED_GAP = Long.MIN_VALUE;

    /**
     * Two consecutive samples with this edit time are the start and the exclusive end of a range in
     * which the sender has found other changes than the receiver's. Formats before 3 ignore them.
     */
    private static final long CONTRADICTED_BOUND = Long.MIN_VALUE + 1;

    public boolean hasEditTime() {
      return editedAtMicros > CONTRADICTED_BOUND;
    }
  }

  /** Returns the samples that {@link #getContradictedChanges} reads as {@code changes}. */
  public static List<Sample> encodeContradictedChanges(VersionVector changes) {
    List<Sample> bounds = new ArrayList<>();
    changes.forEach(
        (origin, counters) -> {
          for (int index = 0; index < counters.getBoundCount(); index++) {
            bounds.add(
                new Sample(
                    new ChangeId(origin, counters.getBound(index)), Sample.CONTRADICTED_BOUND));
          }
        });
    return bounds;
  }

  public VersionVector getContradictedChanges() {
    List<ChangeId> bounds =
        samples.stream()
            .filter(sample -> sample.editedAtMicros() == Sample.CONTRADICTED_BOUND)
            .map(Sample::id)
            .toList();
    VersionVector.Builder changes = new VersionVector.Builder();
    for (int index = 0; index + 1 < bounds.size(); index += 2) {
      ChangeId first = bounds.get(index);
      long endCounter = bounds.get(index + 1).counter();
      if (first.counter() < 0 || endCounter <= first.counter()) {
        throw new MalformedDataException(
            "the contradicted counters " + first.counter() + " to " + endCounter + " are no range");
      }
      changes.add(first.origin(), CounterSet.ofRange(first.counter(), endCounter - 1));
    }
    return changes.build();
  }

  void encode(Encoder output) {
    output.writeUnsigned(samples.size());
    for (Sample sample : samples) {
      output
          .writeUnsigned(sample.id().origin())
          .writeUnsigned(sample.id().counter())
          .writeSigned(sample.editedAtMicros());
    }
    output.writeUnsigned(supersededOrigins.size());
    supersededOrigins.forEach(output::writeUnsigned);
    output.writeUnsigned(forks.size());
    forks.forEach(fork -> output.writeUnsigned(fork.officeId()).writeVersionVector(fork.common()));
  }

  static History decode(Decoder input) {
    List<Sample> samples = new ArrayList<>();
    for (int count = input.readCount("a sample count"); count > 0; count--) {
      samples.add(
          new Sample(new ChangeId(input.readUnsigned(), input.readUnsigned()), input.readSigned()));
    }
    List<Long> origins = new ArrayList<>();
    for (int count = input.readCount("an origin count"); count > 0; count--) {
      origins.add(input.readUnsigned());
    }
    List<Fork> forks = new ArrayList<>();
    for (int count = input.readCount("a fork count"); count > 0; count--) {
      forks.add(new Fork(input.readInt("an office ID", Office.MAX_ID), input.readVersionVector()));
    }
    return new History(samples, origins, forks);
  }
}
