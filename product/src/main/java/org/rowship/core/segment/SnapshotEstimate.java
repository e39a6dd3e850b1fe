package org.rowship.core.segment;

import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;

/**
 * What a state will contain, according to a sample that is taken before it is built.
 *
 * @param sampleWeight the number of the state's rows that each row of {@code sample} represents
 * @param sample empty for a small state and for a first copy. It omits wide rows
 */
public record SnapshotEstimate(long rowCount, long sampleWeight, List<Change> sample) {
  public static final SnapshotEstimate EMPTY = new SnapshotEstimate(0, 0, List.of());

  void encode(Encoder output) {
    output.writeUnsigned(rowCount).writeUnsigned(sampleWeight);
    output.writeBytes(sample.isEmpty() ? new byte[0] : BlockCodec.encode(sample));
  }

  static SnapshotEstimate decode(Decoder input) {
    long rowCount = input.readLong("an estimated row count", Long.MAX_VALUE);
    long sampleWeight = input.readLong("a sample weight", Long.MAX_VALUE);
    byte[] block = input.readBytes();
    return new SnapshotEstimate(
        rowCount, sampleWeight, block.length == 0 ? List.of() : BlockCodec.decode(block));
  }
}
