package org.rowship.app.agent;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.rowship.coordination.recovery.LocationGuard;
import org.rowship.operations.status.DatabaseProbes;
import org.rowship.platform.database.Database;

/**
 * Checks that the database URL still leads to the agent's server, where applications then write
 * too. The open connections cannot show that, because an old primary does not notice the promotion
 * of its standby.
 */
final class ServerCheck {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final OfficeContext office;
  private final Semaphore requests = new Semaphore(0);
  private volatile CompletableFuture<Void> nextCheck = new CompletableFuture<>();
  private volatile List<String> faults = List.of();

  ServerCheck(OfficeContext office) {
    this.office = office;
  }

  /** Completes once a connection that was opened after the call has reached the agent's server. */
  CompletableFuture<Void> requestCheck() {
    CompletableFuture<Void> check = nextCheck;
    requests.release();
    return check;
  }

  /** Returns why the last check has failed, if it has. */
  List<String> getFaults() {
    return faults;
  }

  /** Ends the session once the URL leads to a primary on a higher timeline. */
  void run() throws SQLException, InterruptedException {
    while (true) {
      var unused = requests.tryAcquire(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      requests.drainPermits();
      CompletableFuture<Void> check = nextCheck;
      nextCheck = new CompletableFuture<>();
      Database.UrlTarget target = office.database.checkUrlTarget(office.tasks);
      if (target.isPromoted()) {
        office.pool.run(connection -> LocationGuard.haltFormerPrimary(connection, office.officeId));
        throw new SQLException(
            "the database URL now leads to another primary, as after the promotion of a standby");
      } else if (target.fault() == null
          || (target.isAtLimit() && office.pool.call(DatabaseProbes::isAtConnectionLimit))) {
        // A refusal that the agent's own server would send too is no sign of another one.
        faults = List.of();
        check.complete(null);
      } else {
        faults =
            List.of(
                "its applications may write to another server than its agent reads, because "
                    + target.fault());
        var unusedRetry = nextCheck.thenRun(() -> check.complete(null));
      }
    }
  }
}
