package org.rowship.core.segment;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.version.VersionVector;

/**
 * Describes a snapshot transfer.
 *
 * @param since what the receiver must have applied, because the state omits it
 * @param covered exactly what the sender's snapshot contained
 * @param isComplete false while the state is being built: the counts are then those so far
 */
public record SnapshotHeader(
    VersionVector since,
    VersionVector covered,
    SnapshotEstimate estimate,
    long rowCount,
    ChunkedPayload chunkedPayload,
    boolean isComplete) {
  /** Returns the final row count, or an estimate of it. */
  public long getExpectedRowCount() {
    return isComplete ? rowCount : Math.max(estimate.rowCount(), rowCount + 1);
  }

  /** Returns the final size, an estimate of it, or 0 before the first chunk. */
  public long getExpectedByteCount() {
    return isComplete
        ? chunkedPayload.byteCount()
        : (long)
            Math.ceil(
                (double) chunkedPayload.byteCount()
                    / (double) Math.max(1, rowCount)
                    * (double) getExpectedRowCount());
  }

  /** Omits the fields that all headers of one state share. */
  public SnapshotHeader withoutSharedFields() {
    return new SnapshotHeader(
        VersionVector.EMPTY,
        VersionVector.EMPTY,
        SnapshotEstimate.EMPTY,
        rowCount,
        chunkedPayload,
        isComplete);
  }

  public SnapshotHeader withSharedFields(SnapshotHeader first) {
    return new SnapshotHeader(
        first.since, first.covered, first.estimate, rowCount, chunkedPayload, isComplete);
  }

  public Encoder encode(Encoder output) {
    estimate.encode(output.writeVersionVector(since).writeVersionVector(covered));
    chunkedPayload.encode(output.writeUnsigned(rowCount));
    return output.writeBoolean(isComplete);
  }

  public static SnapshotHeader decode(Decoder input) {
    return new SnapshotHeader(
        input.readVersionVector(),
        input.readVersionVector(),
        SnapshotEstimate.decode(input),
        input.readLong("a row count", Long.MAX_VALUE),
        ChunkedPayload.decode(input),
        input.readBoolean());
  }
}
