package org.rowship.platform.database;

import java.sql.Array;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.stream.Collectors;

/** Names the holders of a lock, and the statement that ends each. */
public final class Blockers {
  private static final int PREPARED_TRANSACTION_PID = 0;
  private static final int MAX_PROCESS_COUNT = 2;

  private Blockers() {}

  /** {@code pids} is a result of {@code pg_blocking_pids}. */
  public static String describeProcesses(Array pids) throws SQLException {
    return Arrays.stream((Integer[]) pids.getArray())
        .distinct()
        .limit(MAX_PROCESS_COUNT)
        .map(
            pid ->
                pid == PREPARED_TRANSACTION_PID
                    ? "a prepared transaction (run SELECT * FROM pg_prepared_xacts, and commit it or roll it back)"
                    : "process %1$s (end its transaction, or run SELECT pg_terminate_backend(%1$s))"
                        .formatted(pid))
        .collect(Collectors.joining(" and "));
  }
}
