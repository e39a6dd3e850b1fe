package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.core.token.RecoveryProgress;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.TokenSql;
import org.rowship.storage.log.LogFlusher;

/** Tells the database's guard which tokens are usable after a database start. */
final class Suspension {
  private final TokenContext context;
  private final Replication replication;
  private final Set<Watermark> storedWatermarks = new HashSet<>();
  private final long sessionId = ThreadLocalRandom.current().nextLong();
  private final SettledMoves settledMoves;
  private final RecoveryCheck recoveryCheck;
  private volatile List<Integer> pendingIds = List.of();
  private List<Integer> storedPendingIds = List.of(0);
  private volatile ResumptionState state;
  private boolean isRetirementStored;

  Suspension(Connection connection, TokenContext context) throws SQLException {
    this.context = context;
    replication = context.replication();
    Sql.update(
        connection,
        "DELETE FROM rowship.token_resumption WHERE origin <> ?",
        replication.getOrigin());
    Sql.update(
        connection,
        "DELETE FROM rowship.token_watermark WHERE local_origin <> ?",
        replication.getOrigin());
    settledMoves = new SettledMoves(connection, replication);
    state = readState(connection);
    recoveryCheck = new RecoveryCheck(replication, context.rpc(), this::createReport);
    updateState(connection, List.of());
  }

  boolean isSuspended() {
    return state == ResumptionState.SUSPENDED;
  }

  boolean isCaughtUp() {
    return state == ResumptionState.CAUGHT_UP;
  }

  /** Returns the offices that this office must catch up with before it resumes its tokens. */
  List<Integer> getPendingIds() {
    return isSuspended() ? pendingIds : List.of();
  }

  /** The version vector is read last, so that it includes all that a resumption has recovered. */
  private RecoveryReport createReport() {
    return new RecoveryReport(
        sessionId,
        state == ResumptionState.CAUGHT_UP,
        settledMoves.getInitialIds(),
        replication.getLoggedVersionVector().union(replication.getAppliedVersionVector()));
  }

  /** Resumes the tokens once no office is pending, and notices {@code office vouch}. */
  void updateState(Connection connection, List<Watermark> watermarks) throws SQLException {
    context.continuity().recordState(state);
    if (isCaughtUp()) {
      settledMoves.storeMoves(connection);
      return;
    }
    for (Watermark watermark : watermarks) {
      if (storedWatermarks.add(watermark)) {
        Sql.update(
            connection,
            "INSERT INTO rowship.token_watermark AS w VALUES (?, ?, ?) ON CONFLICT (local_origin, author_origin)"
                + " DO UPDATE SET counter = least(w.counter, excluded.counter)",
            watermark.localOrigin(),
            watermark.authorOrigin(),
            watermark.counter());
      }
    }
    if (replication.hasRows()) {
      storeProgress(connection);
    }
    state = readState(connection);
    context.continuity().recordState(state);
  }

  private void storeProgress(Connection connection) throws SQLException {
    ResumptionState proven =
        context
            .continuity()
            .getProvenState(replication.getOfficeId(), replication.getAppliedVersionVector());
    RecoveryProgress progress = recoveryCheck.readProgress(connection);
    pendingIds = proven == ResumptionState.SUSPENDED ? progress.pendingIds() : List.of();
    if (progress.isCaughtUp() || proven == ResumptionState.CAUGHT_UP) {
      TokenSql.resumeTokens(connection);
    } else if (!pendingIds.equals(storedPendingIds)) {
      Sql.update(
          connection,
          "INSERT INTO rowship.token_resumption AS r VALUES (?, ?, false) ON CONFLICT (origin)"
              + " DO UPDATE SET pending_ids = excluded.pending_ids WHERE r.pending_ids <> '{}'",
          replication.getOrigin(),
          pendingIds.toArray(Integer[]::new));
      storedPendingIds = pendingIds;
    }
  }

  private ResumptionState readState(Connection connection) throws SQLException {
    return Sql.query(
            connection,
            "SELECT is_caught_up FROM rowship.token_resumption WHERE origin = ? AND pending_ids = '{}'",
            row -> row.getBoolean(1) ? ResumptionState.CAUGHT_UP : ResumptionState.RESUMED,
            replication.getOrigin())
        .stream()
        .findFirst()
        .orElse(ResumptionState.SUSPENDED);
  }

  /** Makes the guard refuse each protected write for good, once the office is retired. */
  void storeRetirement(Connection connection) throws SQLException {
    if (!isRetirementStored && context.isRetired().getAsBoolean()) {
      context.continuity().recordRetirement();
      Sql.execute(connection, "SELECT setval('rowship.retirement', 1)");
      LogFlusher.flushWal(connection);
      isRetirementStored = true;
    }
  }
}
