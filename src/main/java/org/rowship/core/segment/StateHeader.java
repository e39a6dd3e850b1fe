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
    Knowledge since, Knowledge covered, long rowCount, Parcel parcel, boolean isComplete) {
  public StateHeader withKnowledge(Knowledge newSince, Knowledge newCovered) {
    return new StateHeader(newSince, newCovered, rowCount, parcel, isComplete);
  }

  public Encoder encode(Encoder output) {
    parcel.encode(output.writeKnowledge(since).writeKnowledge(covered).writeUnsigned(rowCount));
    return output.writeBoolean(isComplete);
  }

  public static StateHeader decode(Decoder input) {
    return new StateHeader(
        input.readKnowledge(),
        input.readKnowledge(),
        input.readLong("a row count", Long.MAX_VALUE),
        Parcel.decode(input),
        input.readBoolean());
  }
}
