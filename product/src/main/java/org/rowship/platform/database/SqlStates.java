package org.rowship.platform.database;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Classifies failures by their SQLSTATE. */
public final class SqlStates {
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String DEADLOCK_DETECTED = "40P01";
  private static final String QUERY_CANCELED = "57014";
  private static final String UNIQUE_VIOLATION = "23505";
  private static final String NOT_NULL_VIOLATION = "23502";
  private static final String CHECK_VIOLATION = "23514";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private SqlStates() {}

  public static SQLException createLockTimeout(String reason) {
    return new SQLException(reason, LOCK_NOT_AVAILABLE);
  }

  /** Returns whether {@code failure} is a lock timeout or a refused {@code NOWAIT}. */
  public static boolean isLockNotAvailable(@Nullable Throwable failure) {
    return hasState(failure, LOCK_NOT_AVAILABLE);
  }

  /** Returns whether {@code failure} is an unavailable lock or a deadlock. */
  public static boolean isLockFailure(@Nullable Throwable failure) {
    return isLockNotAvailable(failure) || hasState(failure, DEADLOCK_DETECTED);
  }

  /** Returns whether {@code failure} is a statement timeout or a cancel request. */
  public static boolean isCancellation(@Nullable Throwable failure) {
    return hasState(failure, QUERY_CANCELED);
  }

  public static boolean isUniqueViolation(@Nullable Throwable failure) {
    return hasState(failure, UNIQUE_VIOLATION);
  }

  public static boolean isCheckOrNotNullViolation(@Nullable Throwable failure) {
    return hasState(failure, CHECK_VIOLATION) || hasState(failure, NOT_NULL_VIOLATION);
  }

  public static boolean isInsufficientPrivilege(@Nullable Throwable failure) {
    return hasState(failure, INSUFFICIENT_PRIVILEGE);
  }

  /** Returns whether {@code failure} or a cause is a connection exception or a server shutdown. */
  public static boolean isServerUnavailable(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> hasState(cause, "(08|57P).*"));
  }

  /**
   * Returns whether a type, a constraint, a size limit or a function has refused a row. An eviction
   * resolves a collision.
   */
  public static boolean isRowRejection(@Nullable Throwable failure) {
    return hasState(failure, "(?!23505|23P01)(22|23|27|2F|38|39|44|54|P0).*");
  }

  private static boolean hasState(@Nullable Throwable failure, String statePattern) {
    return failure instanceof SQLException sql
        && String.valueOf(sql.getSQLState()).matches(statePattern);
  }
}
