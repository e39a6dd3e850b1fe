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

  @Override
  public int compareTo(ChangeId other) {
    return origin != other.origin
        ? Long.compare(origin, other.origin)
        : Long.compare(counter, other.counter);
  }
}
