package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;

/** The logical replication slot from which the segment writer learns the commit order. */
public final class ReplicationSlot {
  /** A slot is stale on a later timeline, and skips rows while the publication differs. */
  private static final String FINGERPRINT =
      """
      concat_ws(' ', left(pg_walfile_name(pg_current_wal_lsn()), 8), (
        SELECT string_agg(concat_ws(':', p.xmin, r.oid, r.xmin), ' ' ORDER BY r.oid)
        FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid WHERE pubname = 'rowship_outbox'))
      """;

  private static final String IS_PUBLICATION_CORRECT =
      """
      SELECT count(*) = ? AND bool_and(pubinsert AND NOT (pubupdate OR pubdelete OR pubtruncate) AND prqual IS NULL AND prattrs IS NULL
        AND prrelid::regclass::text ~ '^rowship.outbox_[0-9]$' AND p.oid NOT IN (SELECT pnpubid FROM pg_publication_namespace))
      FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid WHERE pubname = 'rowship_outbox'
      """;

  private static final String IS_INTACT =
      """
      SELECT EXISTS (SELECT FROM pg_replication_slots r JOIN rowship.local_state l ON l.slot_name = r.slot_name, rowship.slot_state s
        WHERE l.slot_name = ? AND wal_status <> 'lost' AND NOT two_phase AND confirmed_flush_lsn <= s.confirmed_lsn)
      """;

  private ReplicationSlot() {}

  /** Returns a name that no copy of this database shares, on this server or another. */
  static String getName(Connection connection) throws SQLException {
    return Sql.queryString(
        connection,
        "SELECT format('rowship_%s_%s', oid, 'rowship.local_state'::regclass::oid) FROM pg_database WHERE datname = current_database()");
  }

  /** Creates the slot and returns its name. This waits for the transactions that are open. */
  public static String create(Connection connection) throws SQLException {
    dropAll(connection);
    if (!Sql.queryBoolean(connection, IS_PUBLICATION_CORRECT, CaptureMaintenance.OUTBOX_COUNT)) {
      if (!SchemaScripts.isInstalled(connection, "superuser/30_publication.sql")) {
        throw new SQLException(
            "the publication rowship_outbox is missing or altered; run 'rowship upgrade' as a superuser");
      }
      Sql.execute(connection, "SELECT rowship.restore_publication()");
    }
    String name = getName(connection);
    Sql.execute(
        connection,
        "DELETE FROM rowship.slot_state; INSERT INTO rowship.slot_state SELECT "
            + FINGERPRINT
            + ", '0/0'");
    recordConfirmed(
        connection,
        Sql.queryLong(
            connection,
            "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot(?::name, 'pgoutput')",
            name));
    return name;
  }

  /** Must be durable before the slot advances to {@code lsn}. */
  static void recordConfirmed(Connection connection, long lsn) throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.slot_state SET confirmed_lsn = '0/0'::pg_lsn + ?::numeric",
        lsn);
  }

  /** Makes the next session replace the slot and capture from the outbox tables. */
  static void invalidate(Connection connection) throws SQLException {
    Sql.execute(connection, "UPDATE rowship.local_state SET slot_name = NULL");
  }

  /** Drops this database's slots, including those from before a restore, which would retain WAL. */
  public static void dropAll(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^rowship_\\d+_\\d+$'");
  }

  /** Returns whether the slot will deliver each outbox row that is not captured. */
  static boolean isIntact(Connection connection) throws SQLException {
    return hasSameFingerprint(connection)
        && Sql.queryBoolean(connection, IS_INTACT, getName(connection));
  }

  /** Returns whether a WAL sender has the slot. A stalled one can outlast its termination. */
  static boolean isInUse(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE active AND slot_name = ?::name)",
        getName(connection));
  }

  /** Fails if the running slot may have skipped rows. */
  static void checkFingerprint(Connection connection) throws SQLException {
    if (!hasSameFingerprint(connection)) {
      throw new SQLException("the publication rowship_outbox was dropped or altered");
    }
  }

  private static boolean hasSameFingerprint(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.slot_state WHERE fingerprint = " + FINGERPRINT + ")");
  }
}
