package org.rowship.app.agent;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;

/**
 * Ends the session once the database URL leads to a primary on a higher timeline. The open
 * connections cannot show that, because an old primary does not notice the promotion of its
 * standby.
 */
final class ServerCheck {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final BlockingQueue<CompletableFuture<Void>> requests = new LinkedBlockingQueue<>();

  /** Completes after a check that started after the call, unless that check ends the session. */
  CompletableFuture<Void> requestCheck() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    requests.add(request);
    return request;
  }

  void run(Database database, TaskGroup tasks) throws SQLException, InterruptedException {
    while (true) {
      List<CompletableFuture<Void>> batch = new ArrayList<>();
      CompletableFuture<Void> first = requests.poll(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      if (first != null) {
        batch.add(first);
        requests.drainTo(batch);
      }
      if (database.leadsToOtherPrimary(tasks)) {
        throw new SQLException(
            "the database URL now leads to another primary, as after the promotion of a standby");
      }
      batch.forEach(request -> request.complete(null));
    }
  }
}
