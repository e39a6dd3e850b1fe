package org.rowship.core.segment;

import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.knowledge.Knowledge;

/**
 * Describes a state transfer.
 *
 * @param since what the receiver must have applied, because the state omits it
 * @param covered exactly what the sender's snapshot contained
 * @param isComplete false while the state is being built: the counts are then those so far
 */
public record StateHeader(
    Knowledge since,
    Knowledge covered,
    StateEstimate estimate,
    long rowCount,
    Parcel parcel,
    boolean isComplete) {
  /** Returns the final row count, or an estimate of it. */
  public long getExpectedRowCount() {
    return isComplete ? rowCount : Math.max(estimate.rowCount(), rowCount + 1);
  }

  /** Returns the final size, an estimate of it, or 0 before the first part. */
  public long getExpectedByteCount() {
    return isComplete
        ? parcel.byteCount()
        : (long)
            Math.ceil(
                (double) parcel.byteCount()
                    / (double) Math.max(1, rowCount)
                    * (double) getExpectedRowCount());
  }

  /** Omits the fields that all headers of one state share. */
  public StateHeader withoutSharedFields() {
    return new StateHeader(
        Knowledge.EMPTY, Knowledge.EMPTY, StateEstimate.EMPTY, rowCount, parcel, isComplete);
  }

  public StateHeader withSharedFields(StateHeader first) {
    return new StateHeader(
        first.since, first.covered, first.estimate, rowCount, parcel, isComplete);
  }

  public Encoder encode(Encoder output) {
    estimate.encode(output.writeKnowledge(since).writeKnowledge(covered));
    parcel.encode(output.writeUnsigned(rowCount));
    return output.writeBoolean(isComplete);
  }

  public static StateHeader decode(Decoder input) {
    return new StateHeader(
        input.readKnowledge(),
        input.readKnowledge(),
        StateEstimate.decode(input),
        input.readLong("a row count", Long.MAX_VALUE),
        Parcel.decode(input),
        input.readBoolean());
  }
}
