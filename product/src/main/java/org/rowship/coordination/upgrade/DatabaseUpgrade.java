package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.database.ScriptDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.snapshot.FirstCopyGuard;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.CaptureTriggers;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.DefaultPrivileges;
import org.rowship.storage.catalog.InternalTables;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.SchemaScripts;
import org.rowship.storage.catalog.StoredFormat;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.MissingChecksums;
import org.rowship.storage.store.SurplusTombstones;

/**
 * Converts a database of an earlier format while applications write. One transaction replaces the
 * shared objects, one for each table replaces its triggers, and the last drops what the old
 * triggers used. The table {@code rowship.pending_upgrade} exists in between, so an interrupted
 * upgrade continues.
 *
 * <p>The scripts of each directory in {@code sql} run in the order of their names:
 *
 * <ul>
 *   <li>{@code tables}: each file once in a database. A released file stays as it is; a new file
 *       creates a table, or alters one that an earlier name creates.
 *   <li>{@code routines}: in each installation and upgrade, so they must be repeatable.
 *   <li>{@code superuser}: in each installation and {@code rowship upgrade}. The first line states
 *       what is missing without the script.
 *   <li>{@code upgrade/formatN/before} and {@code upgrade/formatN/after}: once in a database of a
 *       format below N, before the routines are replaced and after the tables have their new
 *       triggers. The old triggers must work in between. Lower formats run first, from 3.
 *   <li>{@code upgrade/formatN/commands}: queries, before any {@code after}. Each returns the
 *       commands that are still needed, and each command locks one object in its own transaction.
 *   <li>{@code upgrade/before} and {@code upgrade/after}: ahead of those, in a database of format
 *       1.
 * </ul>
 *
 * <p>The segment encoding and the link version are those of format 1. An agent states its format in
 * its hello, refuses a peer below {@link FormatVersion#OLDEST_PEER}, and sends new link messages
 * only to peers that have stated their format.
 */
public final class DatabaseUpgrade {
  /** A transaction that waits for its first lock cannot be part of a deadlock. */
  private static final Duration MAX_TABLE_LOCK_TIMEOUT = Duration.ofSeconds(5);

  /** The first format that has its own directory in {@code upgrade}. */
  private static final int FIRST_DIRECTORY_FORMAT = 3;

  /** What format 2 added. Later scripts in {@code tables} may need {@code upgrade/before}. */
  private static final List<String> FORMAT_2_TABLE_SCRIPTS =
      Stream.of(
              "10_office_release",
              "21_counter_block",
              "21_slot",
              "22_row_capture",
              "36_merge",
              "37_format1_replaced_row",
              "41_exchange",
              "41_receipt",
              "51_history",
              "55_anti_entropy",
              "61_retirement",
              "62_table_token",
              "71_deferred_constraint")
          .map(name -> SchemaScripts.TABLES + "/" + name + ".sql")
          .toList();

  private final Connection connection;
  private final int officeId;
  private final Consumer<String> progress;

  /** Each transaction starts with the timeout that the earlier ones have needed. */
  private final Map<Duration, LockBackoff> backoffsByMaxTimeout = new HashMap<>();

  /** {@code connection} must exclude all agents, and is not usable for other work afterwards. */
  public DatabaseUpgrade(Connection connection, int officeId, Consumer<String> progress) {
    this.connection = connection;
    this.officeId = officeId;
    this.progress = progress;
  }

  public void run() throws SQLException, InterruptedException {
    reportProgress("is running");
    // The replica role turns off the DDL guard.
    Sql.execute(connection, "SET session_replication_role = replica");
    if (StoredFormat.readVersion(connection) < FormatVersion.CURRENT) {
      runTransaction(MAX_TABLE_LOCK_TIMEOUT, this::upgradeOutbox);
      if (StoredFormat.readVersion(connection) >= 2) {
        upgradeSideTables();
      }
      runTransaction(MAX_TABLE_LOCK_TIMEOUT, this::upgradeSharedObjects);
    }
    Catalog catalog = CatalogReader.readCatalog(connection);
    for (Table table : catalog.getTables()) {
      runTransaction(
          LockBackoff.DEADLOCK_SAFE_TIMEOUT, () -> CaptureUpgrade.prepareTable(connection, table));
      runTransaction(MAX_TABLE_LOCK_TIMEOUT, () -> upgradeTable(table));
    }
    if (needsFormat3Repairs()) {
      runTransaction(
          LockBackoff.DEADLOCK_SAFE_TIMEOUT, () -> SurplusTombstones.deleteTombstones(connection));
    }
    runCommands();
    runTransaction(LockBackoff.DEADLOCK_SAFE_TIMEOUT, this::finishUpgrade);
    reportProgress("is complete");
  }

  /** The repairs of data from formats 1 and 2 scan the log and the tombstones, so they run once. */
  private boolean needsFormat3Repairs() throws SQLException {
    return !SchemaScripts.hasRun(
        connection, ScriptDirectory.listScripts("upgrade/format3/after").get(0));
  }

  /** Returns the scripts in {@code upgrade/formatN/phase} of all formats, in order. */
  private static List<String> listPhaseScripts(String phase) {
    return IntStream.rangeClosed(FIRST_DIRECTORY_FORMAT, FormatVersion.CURRENT)
        .mapToObj(format -> ScriptDirectory.listScripts(getDirectory(format) + "/" + phase))
        .flatMap(List::stream)
        .toList();
  }

  private static String getDirectory(int format) {
    return "upgrade/format" + format;
  }

  private void runCommands() throws SQLException, InterruptedException {
    for (String script : listPhaseScripts("commands")) {
      if (!SchemaScripts.hasRun(connection, script)) {
        for (String command : Sql.queryStrings(connection, Sql.readScript(script))) {
          runTransaction(MAX_TABLE_LOCK_TIMEOUT, () -> Sql.execute(connection, command));
        }
      }
    }
  }

  /**
   * This blocks all writers, so it shares no transaction with other locks. An agent of format 1 can
   * use the result.
   */
  private void upgradeOutbox() throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT to_regtype('rowship.outbox_change') IS NULL")) {
      Sql.execute(connection, Sql.readScript("tables/22_outbox_chunk.sql"));
    }
  }

  /** Each script locks one table, which writers may hold. An earlier agent can use the result. */
  private void upgradeSideTables() throws SQLException, InterruptedException {
    for (String script : ScriptDirectory.listScripts(SchemaScripts.TABLES)) {
      runTransaction(
          MAX_TABLE_LOCK_TIMEOUT,
          () -> SchemaScripts.runNewScripts(connection, List.of(script), officeId));
    }
  }

  /** The version rises at once, because an earlier agent cannot use the result. */
  private void upgradeSharedObjects() throws SQLException {
    // The first lock is the busiest. LOCK TABLE of the view would also lock the relations below it.
    Sql.execute(
        connection,
        StoredFormat.readVersion(connection) == 1
            ? "LOCK TABLE rowship.tombstone IN SHARE ROW EXCLUSIVE MODE"
            : "ALTER VIEW rowship.conflict RESET (check_option)");
    new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT).limitLockWaits(connection);
    if (!Sql.hasRelation(connection, "rowship.pending_upgrade")) {
      // A new installation has the result of the scripts up to its format without a record of them.
      int storedFormat = StoredFormat.readVersion(connection);
      for (int format = FIRST_DIRECTORY_FORMAT; format <= storedFormat; format++) {
        SchemaScripts.recordScripts(connection, getDirectory(format));
      }
    }
    Sql.execute(connection, Sql.readScript("upgrade/pending_tables.sql"));
    if (StoredFormat.readVersion(connection) == 1) {
      Sql.execute(connection, Sql.readScript("upgrade/baseline.sql"));
      SchemaScripts.runNewScripts(connection, FORMAT_2_TABLE_SCRIPTS, officeId);
      SchemaScripts.runNewScripts(connection, "upgrade/before", officeId);
    }
    Sql.update(
        connection, "UPDATE rowship.local_state SET format_version = ?", FormatVersion.CURRENT);
    SchemaScripts.runNewScripts(connection, SchemaScripts.TABLES, officeId);
    SchemaScripts.runNewScripts(connection, listPhaseScripts("before"), officeId);
    SchemaScripts.replaceRoutines(connection, officeId);
  }

  private void upgradeTable(Table table) throws SQLException {
    if (Sql.update(connection, "DELETE FROM rowship.pending_upgrade WHERE table_id = ?", table.id())
        == 0) {
      return;
    }
    boolean hasFormat1Triggers = CaptureUpgrade.hasFormat1Triggers(connection, table);
    // Calls that wait for this agent read rowship.office, so they must not delay its upgrade.
    String lockMode =
        table.isInternal() && !hasFormat1Triggers ? "SHARE ROW EXCLUSIVE" : "ACCESS EXCLUSIVE";
    Sql.execute(connection, "LOCK TABLE %s IN %s MODE".formatted(table.name(), lockMode));
    new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT).limitLockWaits(connection);
    new TombstoneTable(table.schemaVersion()).addNewKeyColumn(connection);
    if (hasFormat1Triggers) {
      CaptureUpgrade.upgradeTable(connection, table);
    }
    CaptureTriggers.install(connection, table, officeId);
    AgentRole.grantAccess(connection, table.name());
    // The upgrade changes no partitions or indexes, so it accepts no change that a refused command
    // left.
    Sql.update(
        connection,
        "UPDATE rowship.replicated_table SET definition = definition || rowship.describe_table(relation) - 'partitions' - 'unique or exclusion constraints' WHERE table_id = ?",
        table.id());
  }

  private void finishUpgrade() throws SQLException {
    if (CaptureUpgrade.isUnfinished(connection)) {
      SchemaScripts.runNewScripts(connection, "upgrade/after", officeId);
    }
    // The tables are empty, so no row gets this change ID.
    InternalTables.enableMissingTables(
        connection, new ChangeId(LocalState.readOrigin(connection), 1));
    if (needsFormat3Repairs()) {
      InvalidTokenKeys.deleteTokens(connection, CatalogReader.readCatalog(connection));
      InlineLateEdits.storeInChunks(connection, officeId);
    }
    // An upgrade to format 3 has left them missing too.
    MissingChecksums.addChecksums(connection);
    SchemaScripts.runNewScripts(connection, listPhaseScripts("after"), officeId);
    if (!LocalState.hasRows(connection)) {
      FirstCopyGuard.installPolicies(connection);
    }
    Sql.execute(connection, "DROP TABLE rowship.pending_upgrade");
    if (AgentRole.isSuperuser(connection)) {
      SchemaScripts.runSuperuserScripts(connection, officeId);
    }
  }

  private void runTransaction(Duration maxLockTimeout, Sql.Action transaction)
      throws SQLException, InterruptedException {
    for (LockBackoff backoff =
            backoffsByMaxTimeout.computeIfAbsent(maxLockTimeout, LockBackoff::new);
        !tryTransaction(backoff, transaction);
        backoff.waitForRetry(connection)) {
      reportProgress("waits for the locks of " + backoff.describeBlockers(connection));
    }
  }

  private boolean tryTransaction(LockBackoff backoff, Sql.Action transaction) throws SQLException {
    connection.setAutoCommit(false);
    boolean isCommitted = false;
    try {
      backoff.limitLockWaits(connection);
      try (var unused = DefaultPrivileges.suspend(connection)) {
        transaction.run();
      }
      connection.commit();
      isCommitted = true;
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e)) {
        throw e;
      }
      connection.rollback();
    }
    connection.setAutoCommit(true);
    return isCommitted;
  }

  private void reportProgress(String state) {
    progress.accept("the upgrade of the database to format " + FormatVersion.CURRENT + " " + state);
  }
}
