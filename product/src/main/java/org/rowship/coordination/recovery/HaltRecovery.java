package org.rowship.coordination.recovery;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.rowship.coordination.adoption.ReceivedRowStaging;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.VisibleVersionVector;

/** Ends a halt without losing the edits that only the halted office has. */
public final class HaltRecovery {
  /** What describes the discarded copy. */
  private static final List<String> DISCARDED_TABLES =
      List.of(
          "missing_base",
          "violation",
          "pending_check",
          "conflict_entry",
          "segment",
          "part",
          "outgoing_state",
          "knowledge",
          "mark",
          "history_sample",
          "sample_batch",
          "own_history",
          "link_baseline",
          "confirmed_change",
          "current_disk",
          "outbox_0",
          "outbox_1",
          "outbox_2");

  /**
   * The outcome of a recovery.
   *
   * @param stagedRowCount the undelivered rows and deletes that were set aside for adoption
   */
  public record Result(Halt.Kind kind, String cause, long stagedRowCount, boolean dryRun) {}

  private HaltRecovery() {}

  /** A clone only resumes. An office that was rolled back discards its copy and takes a new one. */
  public static Result recoverOffice(
      OfficeDirectory directory, Connection connection, boolean isDryRun)
      throws IOException, SQLException {
    // The agent need not have started at a new location.
    Optional<Halt> pendingHalt =
        LocationGuard.findHalt(
            directory, connection, LocationReader.readLocation(directory, connection));
    connection.setAutoCommit(false);
    Sql.execute(connection, "LOCK TABLE rowship.halt");
    Halt halt =
        Halt.read(connection)
            .or(() -> pendingHalt)
            .orElseThrow(() -> new IllegalStateException("this office is not halted"));
    if (!isDryRun
        && Sql.queryBoolean(connection, "SELECT rowship.get_origin() = ?", halt.origin())) {
      throw new IllegalStateException(
          "restart this office's PostgreSQL server first, so that its changes get a new origin");
    }
    long stagedRowCount = 0;
    if (halt.kind() == Halt.Kind.ROLLBACK && isDryRun) {
      stagedRowCount = stageRows(connection, halt);
    } else if (halt.kind() == Halt.Kind.ROLLBACK) {
      stagedRowCount = discardCopy(connection, halt);
    }
    Sql.execute(connection, "DELETE FROM rowship.halt");
    if (isDryRun) {
      connection.rollback();
    } else {
      FormerDatabases.revokeTokens(connection);
      LocationGuard.acceptCopy(directory, connection);
      connection.commit();
    }
    return new Result(halt.kind(), halt.message(), stagedRowCount, isDryRun);
  }

  private static long stageRows(Connection connection, Halt halt) throws SQLException {
    return RowStaging.copyUndeliveredRows(connection, halt.delivered())
        + ReceivedRowStaging.copyUndeliveredRows(connection, halt.delivered());
  }

  private static long discardCopy(Connection connection, Halt halt) throws SQLException {
    RowStaging.lockTables(connection);
    long stagedRowCount = stageRows(connection, halt);
    // A handshake before the halt may have staged the same rows as unproven.
    Sql.execute(
        connection,
        """
        DELETE FROM rowship.adopted_row a USING rowship.adopted_row later
        WHERE (later.table_id, later.key, later.edited_at) = (a.table_id, a.key, a.edited_at) AND later.counter > a.counter
          AND later.row_values IS NOT DISTINCT FROM a.row_values
        """);
    RowStaging.deleteRows(connection);
    FirstCopyGuard.installPolicies(connection);
    DiscardedHistory.recordAmbiguousChanges(
        new PostgresHistoryStore(connection),
        halt,
        Sql.queryInt(connection, "SELECT rowship.get_office_id()"),
        VisibleVersionVector.readVersionVector(connection),
        Sql.queryInts(connection, "SELECT reader_id FROM rowship.mark"));
    for (String table : DISCARDED_TABLES) {
      Sql.execute(connection, "DELETE FROM rowship." + table);
    }
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      if (table.isInternal()) {
        Sql.execute(connection, "DELETE FROM " + table.name());
      }
      Sql.execute(connection, "DELETE FROM " + new TombstoneTable(table.schemaVersion()).getName());
    }
    // Without its name, the slot is replaced, and with it the discarded changes that it holds.
    Sql.execute(connection, "UPDATE rowship.local_state SET has_rows = false, slot_name = NULL");
    Sql.execute(connection, "INSERT INTO rowship.discarded_copy DEFAULT VALUES");
    return stagedRowCount;
  }
}
