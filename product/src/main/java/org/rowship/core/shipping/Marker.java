package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Precedes {@code changes} on each link. An office that has one of their IDs when it learns the
 * marker has not got it from the marker's creator, and so may have another change under that ID.
 *
 * @param id the creator's office ID and random bits, in the layout of an origin
 * @param isDispute false if the creator has made the changes. True if it had them before it learned
 *     their marker
 * @param changes those that no office on the marker's path has staged or proved yet
 * @param samples of the creator's version of the changes
 * @param gaps counters in the sampled segments that have no change in the creator's version
 */
public record Marker(
    long id,
    boolean isDispute,
    VersionVector changes,
    List<History.Sample> samples,
    VersionVector gaps) {
  private static final History.Sample NO_SAMPLE = new History.Sample(ChangeId.NONE, 0);

  public int getCreatorId() {
    return ChangeId.getOfficeId(id);
  }

  public Marker subtractChanges(VersionVector checked) {
    VersionVector remaining = changes.subtract(checked);
    return new Marker(
        id,
        isDispute,
        remaining,
        samples.stream().filter(sample -> remaining.contains(sample.id())).toList(),
        gaps.intersect(remaining));
  }

  public Encoder encode(Encoder output) {
    output.writeUnsigned(id).writeBoolean(isDispute).writeVersionVector(changes);
    return encodeSamples(output, samples).writeVersionVector(gaps);
  }

  /** Each field is the difference from the previous sample, so sorted ones take about 5 bytes. */
  public static Encoder encodeSamples(Encoder output, List<History.Sample> samples) {
    output.writeUnsigned(samples.size());
    History.Sample previous = NO_SAMPLE;
    for (History.Sample sample : samples) {
      output
          .writeSigned(sample.id().origin() - previous.id().origin())
          .writeSigned(sample.id().counter() - previous.id().counter())
          .writeSigned(sample.editedAtMicros() - previous.editedAtMicros());
      previous = sample;
    }
    return output;
  }

  public static List<History.Sample> decodeSamples(Decoder input) {
    List<History.Sample> samples = new ArrayList<>();
    History.Sample previous = NO_SAMPLE;
    for (int count = input.readCount("a sample count"); count > 0; count--) {
      ChangeId id =
          new ChangeId(
              previous.id().origin() + input.readSigned(),
              previous.id().counter() + input.readSigned());
      previous = new History.Sample(id, previous.editedAtMicros() + input.readSigned());
      samples.add(previous);
    }
    return samples;
  }

  public static Marker decode(Decoder input) {
    return new Marker(
        input.readLong("a marker ID", Long.MAX_VALUE),
        input.readBoolean(),
        input.readVersionVector(),
        decodeSamples(input),
        input.readVersionVector());
  }
}
