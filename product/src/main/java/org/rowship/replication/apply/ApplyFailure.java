package org.rowship.replication.apply;

import java.util.Set;

/**
 * Why an apply transaction rolled back.
 *
 * @param tableIds the tables that it had started to write
 */
public record ApplyFailure(Kind kind, Exception cause, Set<Integer> tableIds) {
  /** What the next attempt does differently depends on the kind. */
  public enum Kind {
    LOCK_TIMEOUT,
    DEADLOCK,
    OTHER
  }
}
