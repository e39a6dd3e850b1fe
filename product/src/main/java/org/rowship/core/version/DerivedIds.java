package org.rowship.core.version;

/** Maps the IDs of changes to those of their demoted copies, and back. */
public final class DerivedIds {
  private DerivedIds() {}

  public static long deriveOrigin(long origin) {
    return origin ^ 1;
  }

  /**
   * Returns the base for the demoted copy of the change {@code id}. That is the copy of {@code
   * base} if there is or will be one, and otherwise none, so that a late edit replaces only
   * another.
   *
   * @param logged the changes in the log of the office that demotes it
   * @param retiredLogged those in the log of the retired office, which never has the copies
   */
  public static ChangeId deriveBase(
      ChangeId id, ChangeId base, VersionVector logged, VersionVector retiredLogged) {
    ChangeId copy = new ChangeId(deriveOrigin(base.origin()), base.counter());
    // A receiver can wait for another office's base, so its copy must exist already.
    boolean hasCopy =
        base.counter() > 0
            && !logged.contains(base)
            && !retiredLogged.contains(copy)
            && (base.getOfficeId() == id.getOfficeId() || logged.contains(copy));
    return hasCopy ? copy : ChangeId.NONE;
  }

  public static VersionVector deriveIds(VersionVector ids) {
    VersionVector.Builder derived = new VersionVector.Builder();
    ids.forEach((origin, counters) -> derived.add(deriveOrigin(origin), counters));
    return derived.build();
  }
}
