package org.rowship.core.version;

/** Maps the IDs of changes to those of their demoted copies, and back. */
public final class DerivedIds {
  private DerivedIds() {}

  public static long deriveOrigin(long origin) {
    return origin ^ 1;
  }

  public static VersionVector deriveIds(VersionVector ids) {
    VersionVector.Builder derived = new VersionVector.Builder();
    ids.forEach((origin, counters) -> derived.add(deriveOrigin(origin), counters));
    return derived.build();
  }
}
