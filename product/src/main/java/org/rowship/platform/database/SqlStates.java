package org.rowship.platform.database;

import com.google.common.base.Throwables;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Classifies failures by their SQLSTATE. */
public final class SqlStates {
  public static final String LOCK_NOT_AVAILABLE = "55P03";
  public static final String DEADLOCK_DETECTED = "40P01";
  public static final String QUERY_CANCELED = "57014";
  public static final String UNIQUE_VIOLATION = "23505";
  public static final String NOT_NULL_VIOLATION = "23502";
  public static final String ADMIN_SHUTDOWN = "57P01";
  public static final String INVALID_CATALOG_NAME = "3D000";
  public static final String INVALID_OBJECT_DEFINITION = "42P17";
  public static final String SERIALIZATION_FAILURE = "40001";
  public static final String TOO_MANY_CONNECTIONS = "53300";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String UNDEFINED_OBJECT = "42704";
  public static final String PROGRAM_LIMIT_EXCEEDED = "54000";
  public static final String INVALID_PASSWORD = "28P01";
  public static final String INSUFFICIENT_PRIVILEGE = "42501";
  public static final String NOT_A_WRITER = "RS004";

  /** Matches an error context whose innermost function is in one of Rowship's schemas. */
  private static final Pattern ROWSHIP_FRAME = Pattern.compile(".*\\browship(_shadow)?[.]");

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

  public static boolean isInsufficientPrivilege(@Nullable Throwable failure) {
    return hasState(failure, INSUFFICIENT_PRIVILEGE);
  }

  /** Returns whether {@code failure} or a cause is a connection exception or a server shutdown. */
  public static boolean isServerUnavailable(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> hasState(cause, "(08|57P).*"));
  }

  /**
   * Returns whether {@code failure} or a cause is a full disk, an I/O error or a read-only server.
   */
  public static boolean isStorageFailure(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> hasState(cause, "53100|58030|25006"));
  }

  /**
   * Returns whether a type, a constraint, a size limit, a function or a list of writers has refused
   * a row. An eviction resolves a collision.
   */
  public static boolean isRowRejection(@Nullable Throwable failure) {
    return hasState(failure, "(?!23505|23P01)(22|23|27|2F|38|39|44|54|P0).*|" + NOT_A_WRITER);
  }

  /**
   * Returns whether a {@code RAISE} outside Rowship's functions has sent {@code failure}. It can
   * have any SQLSTATE, except those that ask for a retry.
   */
  public static boolean isRaisedByApplication(Throwable failure) {
    ServerErrorMessage error = getServerError(failure);
    return error != null
        && "exec_stmt_raise".equals(error.getRoutine())
        && !hasState(failure, "40...|" + LOCK_NOT_AVAILABLE)
        && !ROWSHIP_FRAME.matcher(String.valueOf(error.getWhere())).lookingAt();
  }

  /** Returns null unless the server has sent {@code failure}. */
  public static @Nullable ServerErrorMessage getServerError(Throwable failure) {
    return failure instanceof PSQLException server ? server.getServerErrorMessage() : null;
  }

  /** {@code statePattern} is a SQLSTATE or a regular expression. */
  public static boolean hasState(@Nullable Throwable failure, String statePattern) {
    return failure instanceof SQLException sql
        && String.valueOf(sql.getSQLState()).matches(statePattern);
  }
}
