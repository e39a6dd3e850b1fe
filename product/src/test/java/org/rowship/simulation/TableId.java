package org.rowship.simulation;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.Scope;
import org.rowship.core.subset.Subscription;

/** The simulated replicated tables. Each has one schema version, whose ID is that of the table. */
enum TableId {
  SHIPMENT(2),
  OFFICE(3),
  /** Has one row and a merge function. */
  ACCOUNT(4),
  /** Insert-only rows, such as movements and resolutions. */
  ENTRY(5);

  /** A shipment's scope values are 0 to this number, to which no office subscribes. */
  static final int SITE_COUNT = 3;

  private final int number;

  TableId(int number) {
    this.number = number;
  }

  RowKey createKey(long value) {
    return new RowKey(number, Samples.createImage(Longs.toByteArray(value)));
  }

  /** Only a shipment has a scope: the two key columns after its ID. */
  static Scope findScope(Change change) {
    return change.key().tableId() == SHIPMENT.number ? new Scope(List.of(1, 2)) : Scope.SHARED;
  }

  /** Returns a key of {@link #SHIPMENT} with two sites. */
  static RowKey createScopedKey(int index) {
    return Samples.createKey(
        SHIPMENT.number, index, index % (SITE_COUNT + 1), index / 2 % (SITE_COUNT + 1));
  }

  /** Decides it for the checkers, without the production code. */
  static boolean holdsKey(Subscription subscription, RowKey key) {
    if (!subscription.isPartial() || key.tableId() != SHIPMENT.number) {
      return true;
    }
    ByteBuffer image = ByteBuffer.wrap(key.image());
    return IntStream.of(image.limit() - 24, image.limit() - 8)
        .anyMatch(
            offset -> subscription.getValues().contains(String.valueOf(image.getLong(offset))));
  }
}
