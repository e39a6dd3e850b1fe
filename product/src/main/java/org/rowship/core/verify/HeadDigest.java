package org.rowship.core.verify;

import org.rowship.core.version.ChangeId;

/**
 * One head of a row, or one of its missing bases, without the values.
 *
 * @param hash of the key, the stamp and the values
 */
public record HeadDigest(long origin, long counter, long hash, Role role) {
  /** How the office stores the change. */
  public enum Role {
    ROW,
    TOMBSTONE,
    LOSER,
    MISSING_BASE
  }

  public ChangeId toId() {
    return new ChangeId(origin, counter);
  }
}
