package org.rowship.core.version;

/**
 * Names one change of a row.
 *
 * @param origin the office ID in the high 16 bits and its incarnation in the low 48
 * @param counter the origin's change counter when the row was written
 */
public record ChangeId(long origin, long counter) implements Comparable<ChangeId> {
  /** The base of the first insert of a key. */
  public static final ChangeId NONE = new ChangeId(0, 0);

  public static final int INCARNATION_BITS = 48;

  public static int getOfficeId(long origin) {
    return (int) (origin >>> INCARNATION_BITS);
  }

  public int getOfficeId() {
    return getOfficeId(origin);
  }

  /**
   * Returns whether this may be the ID that a table's existing rows share. They get counter 1 from
   * {@code init}, and 0 from {@code table add}. An office's first adopted row has counter 1 too.
   */
  public boolean mayBeSeed() {
    return counter <= 1;
  }

  @Override
  public int compareTo(ChangeId other) {
    return origin != other.origin
        ? Long.compare(origin, other.origin)
        : Long.compare(counter, other.counter);
  }
}
