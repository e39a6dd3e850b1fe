package org.rowship.core.segment;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.VersionVector;

/**
 * Describes a snapshot transfer.
 *
 * @param since what the receiver must have applied, because the snapshot omits it
 * @param covered exactly what the sender's tables contained
 * @param isComplete false while the snapshot is being built: the counts are then those so far
 * @param subscription that of the partial office at either end, whose keys alone it has
 */
public record SnapshotHeader(
    VersionVector since,
    VersionVector covered,
    long estimatedRowCount,
    long rowCount,
    ChunkedPayload chunkedPayload,
    boolean isComplete,
    Subscription subscription) {
  private static final int COMPLETE_FLAG = 1;
  private static final int PARTIAL_FLAG = 2;

  /** Describes a snapshot between full offices. */
  public SnapshotHeader(
      VersionVector since,
      VersionVector covered,
      long estimatedRowCount,
      long rowCount,
      ChunkedPayload chunkedPayload,
      boolean isComplete) {
    this(
        since, covered, estimatedRowCount, rowCount, chunkedPayload, isComplete, Subscription.NONE);
  }

  /** Returns the final row count, or an estimate of it. */
  public long getExpectedRowCount() {
    return isComplete ? rowCount : Math.max(estimatedRowCount, rowCount + 1);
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
        VersionVector.EMPTY, VersionVector.EMPTY, 0, rowCount, chunkedPayload, isComplete);
  }

  public SnapshotHeader withContent(
      long newRowCount, ChunkedPayload newPayload, boolean isNowComplete) {
    return new SnapshotHeader(
        since, covered, estimatedRowCount, newRowCount, newPayload, isNowComplete, subscription);
  }

  public SnapshotHeader withSharedFields(SnapshotHeader first) {
    return first.withContent(rowCount, chunkedPayload, isComplete);
  }

  public Encoder encode(Encoder output) {
    output.writeVersionVector(since).writeVersionVector(covered).writeUnsigned(estimatedRowCount);
    // Format 1 has the weight and the block of a row sample here, which is now always empty.
    output.writeUnsigned(0).writeBytes(new byte[0]);
    chunkedPayload.encode(output.writeUnsigned(rowCount));
    output.writeUnsigned(
        (isComplete ? COMPLETE_FLAG : 0) | (subscription.isPartial() ? PARTIAL_FLAG : 0));
    return subscription.isPartial() ? subscription.encode(output) : output;
  }

  public static SnapshotHeader decode(Decoder input) {
    VersionVector since = input.readVersionVector();
    VersionVector covered = input.readVersionVector();
    long estimatedRowCount = input.readLong("an estimated row count", Long.MAX_VALUE);
    input.readUnsigned();
    input.readBytes();
    long rowCount = input.readLong("a row count", Long.MAX_VALUE);
    ChunkedPayload payload = ChunkedPayload.decode(input);
    int flags = input.readInt("a snapshot's flag set", COMPLETE_FLAG | PARTIAL_FLAG);
    return new SnapshotHeader(
        since,
        covered,
        estimatedRowCount,
        rowCount,
        payload,
        (flags & COMPLETE_FLAG) != 0,
        (flags & PARTIAL_FLAG) != 0 ? Subscription.decode(input) : Subscription.NONE);
  }
}
