package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 * @param movedOfficeIds the offices whose moves the sender knows, and the neighbor has not
 *     acknowledged. Format 3 reads them as origins, and ignores each but its own
 * @param unacknowledged the sender's own changes that the neighbor has never acknowledged
 * @param pendingClaims the neighbor's own changes that the sender lacks, and that its other
 *     neighbors claim
 * @param markerDigests the sender's markers, by their creator's ID. It has an entry for the sender
 *     if that passes markers
 */
public record History(
    List<Sample> samples,
    List<Integer> movedOfficeIds,
    VersionVector unacknowledged,
    VersionVector pendingClaims,
    Map<Integer, MarkerDigest> markerDigests) {
  public static final History EMPTY =
      new History(List.of(), List.of(), VersionVector.EMPTY, VersionVector.EMPTY, Map.of());

  private static final int VECTOR_COUNT = 3;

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

  /** Returns false for a peer before format 5, and for the session with a retired office. */
  public boolean passesMarkers() {
    return !markerDigests.isEmpty();
  }

  public History withoutMarkers() {
    return new History(samples, movedOfficeIds, unacknowledged, pendingClaims, Map.of());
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

  /** Omits the bounds of {@link #getContradictedChanges}, which differ from every change. */
  public List<Sample> listComparableSamples() {
    return samples.stream()
        .filter(sample -> sample.editedAtMicros() != Sample.CONTRADICTED_BOUND)
        .toList();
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

  private static void encodeSamples(List<Sample> samples, Encoder output) {
    output.writeUnsigned(samples.size());
    for (Sample sample : samples) {
      output
          .writeUnsigned(sample.id().origin())
          .writeUnsigned(sample.id().counter())
          .writeSigned(sample.editedAtMicros());
    }
  }

  void encode(Encoder output) {
    encodeSamples(samples, output);
    output.writeUnsigned(movedOfficeIds.size());
    movedOfficeIds.forEach(output::writeUnsigned);
    // Format 3 sends no vectors, and ignores those of office 0. Format 4 refuses a third one.
    output.writeUnsigned(passesMarkers() ? VECTOR_COUNT : VECTOR_COUNT - 1);
    output.writeUnsigned(Office.NONE).writeVersionVector(unacknowledged);
    output.writeUnsigned(Office.NONE).writeVersionVector(pendingClaims);
    if (passesMarkers()) {
      output
          .writeUnsigned(Office.NONE)
          .writeVersionVector(MarkerDigest.toVersionVector(markerDigests));
    }
  }

  private static List<Sample> decodeSamples(Decoder input) {
    List<Sample> samples = new ArrayList<>();
    for (int count = input.readCount("a sample count"); count > 0; count--) {
      samples.add(
          new Sample(new ChangeId(input.readUnsigned(), input.readUnsigned()), input.readSigned()));
    }
    return samples;
  }

  static History decode(Decoder input) {
    List<Sample> samples = decodeSamples(input);
    List<Integer> movedOfficeIds = new ArrayList<>();
    for (int count = input.readCount("an office count"); count > 0; count--) {
      movedOfficeIds.add(input.readInt("an office ID", Office.MAX_ID));
    }
    VersionVector[] vectors = {VersionVector.EMPTY, VersionVector.EMPTY, VersionVector.EMPTY};
    int vectorCount = input.readInt("a vector count", VECTOR_COUNT);
    for (int index = 0; index < vectorCount; index++) {
      input.readInt("a vector's office ID", Office.NONE);
      vectors[index] = input.readVersionVector();
    }
    return new History(
        samples,
        movedOfficeIds,
        vectors[0],
        vectors[1],
        MarkerDigest.fromVersionVector(vectors[2]));
  }
}
