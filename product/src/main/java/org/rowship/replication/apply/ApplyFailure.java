package org.rowship.replication.apply;

import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.DependencyWaitException;

/** Why an apply transaction rolled back. */
public record ApplyFailure(Kind kind, Exception cause) {
  private static final String REJECTION_REMEDY =
      "; correct what rejects the row, or run 'rowship conflict set-aside' there";

  /** What the next attempt does differently depends on the kind. */
  public enum Kind {
    LOCK_TIMEOUT,
    DEADLOCK,
    OTHER
  }

  /** Returns whether the same attempt will fail until an operator acts. */
  boolean isPersistent() {
    return SqlStates.isRowRejection(cause)
        || SqlStates.isUniqueViolation(cause)
        || SqlStates.isInsufficientPrivilege(cause);
  }

  /** Returns whether a change has a table or a schema version that the catalog lacks. */
  boolean needsMigration() {
    return SqlStates.hasState(cause, SqlStates.UNDEFINED_OBJECT)
        && SqlStates.getServerError(cause) == null;
  }

  boolean isDependencyWait() {
    return cause instanceof DependencyWaitException;
  }

  /** Returns whether a row violates a {@code NOT NULL} or {@code CHECK} constraint. */
  boolean isInvalidRow() {
    return SqlStates.hasState(cause, "23502|23514");
  }

  /** Returns the cause, and the command that ends it if the database has rejected a row. */
  public String describeCause() {
    return cause.getMessage() + (SqlStates.isRowRejection(cause) ? REJECTION_REMEDY : "");
  }

  /** Returns whether {@code description} is {@link #describeCause} for a rejected row. */
  public static boolean describesRejection(String description) {
    return description.endsWith(REJECTION_REMEDY);
  }
}
