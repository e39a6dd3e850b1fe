package org.rowship.core.topology;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whom an office no longer admits. Neighbors tell each other before they exchange changes, so it
 * also reaches an office whose disk has lost it.
 *
 * @param keys the newest known key of each office, which revokes the earlier ones
 * @param retirements the rows of the retired offices
 */
public record Revocations(
    List<OfficeKey> keys, List<OfficeRow> retirements, Promotions promotions) {
  public static final Revocations EMPTY = new Revocations(List.of(), List.of(), Promotions.NONE);

  public Revocations {
    keys = List.copyOf(keys);
    retirements = List.copyOf(retirements);
  }

  /**
   * Omits the keys that {@code sent} had. The receiver merges keys, and each join would otherwise
   * send those of all offices over each link.
   */
  public Revocations subtractKeys(Revocations sent) {
    Set<OfficeKey> sentKeys = new HashSet<>(sent.keys);
    return new Revocations(
        keys.stream().filter(key -> !sentKeys.contains(key)).toList(), retirements, promotions);
  }
}
