package org.rowship.core.delta;

import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;

/** One change of a received batch, on its way from a delta to a whole row. */
final class ReceivedRow {
  /** As it has arrived. */
  final Change change;

  /** The whole values, once they are known. They are unverified until the batch is complete. */
  byte @Nullable [] values;

  /** The earlier change of the link from which this one is to be expanded. */
  @Nullable ReceivedRow base;

  /** Whether only the sender's reply may supply the values. */
  boolean isRequested;

  /** The values that a checksum has refuted, until the reply shows which columns were wrong. */
  byte @Nullable [] refutedValues;

  ReceivedRow(Change change) {
    this.change = change;
    values = BatchCodec.isDelta(change) ? null : change.values();
  }

  boolean isBaseOf(Change delta) {
    return change.id().equals(delta.base())
        && change.schemaVersionId() == delta.schemaVersionId()
        && !change.isDelete();
  }
}
