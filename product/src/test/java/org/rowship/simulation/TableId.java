package org.rowship.simulation;

import com.google.common.primitives.Longs;
import java.util.List;
import org.rowship.core.Samples;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.Scope;

/** The simulated replicated tables. Each has one schema version, whose ID is that of the table. */
enum TableId {
  SHIPMENT(2),
  OFFICE(3),
  /** Has one row and a merge function. */
  ACCOUNT(4),
  /** Insert-only rows, such as movements and resolutions. */
  ENTRY(5);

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
}
