package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds {@link HiddenEdits} and runs them, one job at a time. Thread-safe. */
final class EditRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(EditRestorer.class);

  /** A job counts as pending for this long, so that each running {@code wait} notices it. */
  private static final Duration REPORT_DURATION = Duration.ofSeconds(2);

  private final TokenContext context;
  private Future<Void> job = CompletableFuture.completedFuture(null);
  private Deadline reportDeadline = Deadline.now();
  private boolean isUnreported;
  private final AtomicBoolean hasFinishedJob = new AtomicBoolean();

  EditRestorer(TokenContext context) {
    this.context = context;
  }

  /** Returns those of {@code keys}, or of all keys, whose edits are not yet restored. */
  List<RowKey> restoreEdits(Connection connection, Table table, @Nullable Set<RowKey> keys)
      throws SQLException {
    List<HiddenEdits.Entry> entries =
        HiddenEdits.findEntries(connection, table.schemaVersion(), keys);
    if (!entries.isEmpty()) {
      startJob(new HiddenEdits(entries));
    }
    return entries.stream().map(entry -> entry.edit().key()).toList();
  }

  /** Searches the protected tables. A locked or altered table ends the search. */
  void restoreAllEdits(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    try {
      Sql.execute(connection, "SET LOCAL lock_timeout = 100");
      for (Table table : context.getCatalog().getTables()) {
        if (table.token()) {
          restoreEdits(connection, table, null);
        }
      }
      if (HiddenEdits.resolveTransfers(connection) > 0) {
        markPending();
      }
      connection.commit();
    } catch (SQLException e) {
      LOG.debug("the search for edits behind stale token transfers will be repeated", e);
    }
    connection.rollback();
    connection.setAutoCommit(true);
  }

  /** Returns whether a job has made or will make changes that the caller may not know. */
  synchronized boolean takePendingState() {
    boolean isPending = isUnreported || !job.isDone() || !reportDeadline.isExpired();
    isUnreported = false;
    return isPending;
  }

  /** Returns whether a job has succeeded since the last call. It can have left entries. */
  boolean takeFinishedState() {
    return hasFinishedJob.getAndSet(false);
  }

  /** A failed job is started again by the next search. */
  private synchronized void startJob(HiddenEdits edits) {
    if (job.isDone()) {
      job = context.applier().runExclusively(edits).thenRun(() -> hasFinishedJob.set(true));
    }
    markPending();
  }

  private synchronized void markPending() {
    isUnreported = true;
    reportDeadline = Deadline.after(REPORT_DURATION);
  }
}
