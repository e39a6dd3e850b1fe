package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rowship.storage.catalog.RelaxedChecks;
import org.rowship.storage.catalog.RelaxedChecks.Rejection;

/** The {@code CHECK} and {@code NOT NULL} constraints that have rejected evicted rows' returns. */
final class RejectedReturns {
  private final Connection connection;
  private final Map<Rejection, SQLException> failuresByRejection = new HashMap<>();
  private final Set<Rejection> awaitedRelaxations = new HashSet<>();

  RejectedReturns(Connection connection) {
    this.connection = connection;
  }

  /**
   * Takes any failure of a return. Returns whether the {@link CheckRelaxer} removes its cause
   * without a delay, so that the row's return is pending instead of refused.
   */
  boolean recordFailure(SQLException failure) throws SQLException {
    Rejection rejection = RelaxedChecks.findRejection(failure).orElse(null);
    if (rejection == null) {
      return false;
    }
    if (failuresByRejection.putIfAbsent(rejection, failure) == null
        && RelaxedChecks.findRelaxation(connection, rejection)
            .filter(relaxation -> !relaxation.isDirect())
            .isPresent()) {
      awaitedRelaxations.add(rejection);
    }
    return awaitedRelaxations.contains(rejection);
  }

  void reportFailures(CheckRelaxer relaxer) {
    failuresByRejection.values().forEach(relaxer::recordFailure);
  }

  boolean hasPendingReturn() {
    return !awaitedRelaxations.isEmpty();
  }
}
