package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.token.ResumptionState;
import org.rowship.core.token.TokenMessage;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.LogFlusher;

/** The tables that the token guard reads. {@code origin} is the database's current one. */
public record PostgresResumptionStore(Connection connection, long origin)
    implements ResumptionStore {
  @Override
  public void deleteEarlierStates() throws SQLException {
    Sql.update(connection, "DELETE FROM rowship.token_resumption WHERE origin <> ?", origin);
    Sql.update(connection, "DELETE FROM rowship.token_watermark WHERE local_origin <> ?", origin);
  }

  @Override
  public ResumptionState readState() throws SQLException {
    return Sql.queryFirst(
            connection,
            "SELECT CASE WHEN pending_ids <> '{}' THEN 'FENCED' WHEN is_caught_up THEN 'CAUGHT_UP' ELSE 'RESUMED' END"
                + " FROM rowship.token_resumption WHERE origin = ? AND (pending_ids = '{}' OR is_fenced)",
            row -> ResumptionState.valueOf(row.getString(1)),
            origin)
        .orElse(ResumptionState.SUSPENDED);
  }

  @Override
  public void writePendingIds(List<Integer> pendingIds) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.token_resumption AS r VALUES (?, ?, false) ON CONFLICT (origin)"
            + " DO UPDATE SET pending_ids = excluded.pending_ids WHERE r.pending_ids <> '{}'",
        origin,
        pendingIds.toArray(Integer[]::new));
  }

  @Override
  public void writeFenced() throws SQLException {
    TokenResumption.resumeBehindFence(connection, /* ignoresRestore= */ false);
  }

  @Override
  public void writeCaughtUp() throws SQLException {
    TokenResumption.resumeTokens(connection);
  }

  @Override
  public void writeWatermark(TokenMessage.Watermark watermark) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.token_watermark AS w VALUES (?, ?, ?) ON CONFLICT (local_origin, author_origin)"
            + " DO UPDATE SET counter = least(w.counter, excluded.counter)",
        watermark.localOrigin(),
        watermark.authorOrigin(),
        watermark.counter());
  }

  @Override
  public void writeRetirement() throws SQLException {
    Sql.execute(connection, "SELECT setval('rowship.retirement', 1)");
    LogFlusher.flushWal(connection);
  }

  @Override
  public Optional<Topology> readTopology() throws SQLException {
    return OfficeTable.readTopology(connection);
  }

  @Override
  public List<OfficeMove> readMoves() throws SQLException {
    return OfficeTable.readMoves(connection);
  }

  @Override
  public Set<Long> readSettledMoveIds() throws SQLException {
    return Set.copyOf(Sql.queryLongs(connection, "SELECT id FROM rowship.settled_move"));
  }

  @Override
  public void writeSettledMoveId(long moveId) throws SQLException {
    Sql.update(
        connection, "INSERT INTO rowship.settled_move VALUES (?) ON CONFLICT DO NOTHING", moveId);
  }
}
