package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.TokenSql;

/** Tells the database's guard which tokens are usable after a database start. */
final class Suspension {
  private final Connection connection;
  private final Replication replication;
  private final Set<Watermark> storedWatermarks = new HashSet<>();
  private final long sessionId = ThreadLocalRandom.current().nextLong();
  private final SettledMoves settledMoves;
  private final RecoveryCheck recoveryCheck;
  private volatile List<Integer> pendingIds = List.of();
  private List<Integer> storedPendingIds = List.of(0);
  private volatile boolean isSuspended = true;

  Suspension(Connection connection, Replication replication, Rpc rpc) throws SQLException {
    this.connection = connection;
    this.replication = replication;
    Sql.update(
        connection,
        "DELETE FROM rowship.token_resumption WHERE origin <> ?",
        replication.getOrigin());
    Sql.update(
        connection,
        "DELETE FROM rowship.token_watermark WHERE local_origin <> ?",
        replication.getOrigin());
    settledMoves = new SettledMoves(connection, replication);
    isSuspended = !TokenSql.areTokensResumed(connection);
    recoveryCheck = new RecoveryCheck(replication, rpc, this::createReport);
    update(List.of());
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** Returns the offices that this office must catch up with before it resumes its tokens. */
  List<Integer> getPendingIds() {
    return isSuspended ? pendingIds : List.of();
  }

  /** The version vector is read last, so that it includes all that a resumption has recovered. */
  private RecoveryReport createReport() {
    return new RecoveryReport(
        sessionId,
        !isSuspended,
        settledMoves.getInitialIds(),
        replication.getLoggedVersionVector().union(replication.getAppliedVersionVector()));
  }

  /** Resumes the tokens once no office is pending, and notices {@code office vouch}. */
  void update(List<Watermark> watermarks) throws SQLException {
    if (!isSuspended) {
      settledMoves.storeMoves();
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
    boolean hasRows = replication.hasRows();
    List<Integer> neighborIds = replication.getUnmergedNeighborIds();
    pendingIds =
        hasRows && neighborIds.isEmpty() ? recoveryCheck.findPendingIds(connection) : neighborIds;
    if (hasRows && !pendingIds.equals(storedPendingIds)) {
      Sql.update(
          connection,
          "INSERT INTO rowship.token_resumption AS r VALUES (?, ?) ON CONFLICT (origin)"
              + " DO UPDATE SET pending_ids = excluded.pending_ids WHERE r.pending_ids <> '{}'",
          replication.getOrigin(),
          pendingIds.toArray(Integer[]::new));
      storedPendingIds = pendingIds;
    }
    isSuspended = !TokenSql.areTokensResumed(connection);
  }
}
