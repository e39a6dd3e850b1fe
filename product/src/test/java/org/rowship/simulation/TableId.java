package org.rowship.simulation;

import com.google.common.primitives.Longs;
import org.rowship.core.Samples;
import org.rowship.core.change.RowKey;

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
}
