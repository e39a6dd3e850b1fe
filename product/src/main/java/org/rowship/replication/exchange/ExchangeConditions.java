package org.rowship.replication.exchange;

import java.io.File;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.Units;
import org.rowship.storage.catalog.SchemaScripts;

/** Refuses an exchange that somebody could observe, or that cannot succeed. */
final class ExchangeConditions {
  private static final String SERVER_PROBLEM =
      """
      SELECT 'table exchanges are tested only up to PostgreSQL 18' WHERE current_setting('server_version_num')::int / 10000 > 18
      UNION ALL SELECT format('the logical replication slot %s must receive each change', slot_name) FROM pg_replication_slots
      WHERE database = current_database() AND slot_name IS DISTINCT FROM (SELECT s.slot_name FROM rowship.local_state s)
      """;

  private static final String TABLE_PROBLEM =
      """
      WITH m AS (SELECT unnest(?::text[]::regclass[]) AS member)
      SELECT format('the replica trigger %I on %s must fire for each row', tgname, member)
      FROM m JOIN pg_trigger ON tgrelid = member JOIN pg_proc p ON p.oid = tgfoid
      WHERE tgenabled IN ('A', 'R') AND pronamespace NOT IN ('rowship'::regnamespace, 'rowship_shadow'::regnamespace)
      UNION ALL SELECT format('the publication %I includes %s', pubname, member)
      FROM m JOIN pg_class c ON c.oid = member, pg_publication p WHERE pubname <> 'rowship_outbox' AND (puballtables
        OR EXISTS (SELECT FROM pg_publication_rel WHERE (prpubid, prrelid) = (p.oid, c.oid))
        OR EXISTS (SELECT FROM pg_publication_namespace WHERE (pnpubid, pnnspid) = (p.oid, c.relnamespace)))
      UNION ALL SELECT format('the index %s is not valid', indexrelid::regclass) FROM m JOIN pg_index ON indrelid = member WHERE NOT indisvalid
      UNION ALL SELECT format('%s uses the access method %I', member, amname)
      FROM m JOIN pg_class c ON c.oid = member JOIN pg_am a ON a.oid = relam WHERE amname <> 'heap'
      """;

  /** They stay free for applications while the barriers are open. */
  private static final int SPARE_CONNECTION_COUNT = 5;

  private ExchangeConditions() {}

  private static boolean isInstalled(Connection connection) throws SQLException {
    return SchemaScripts.isInstalled(connection, "superuser/40_exchange.sql");
  }

  static void checkServer(Connection connection) throws SQLException {
    if (!isInstalled(connection)) {
      throw new ExchangeRefusedException(
          "a superuser has not run 'rowship upgrade' at this office");
    }
    refuseAny(Sql.queryStrings(connection, SERVER_PROBLEM));
  }

  static void checkTables(Connection connection, List<String> names) throws SQLException {
    refuseAny(Sql.queryStrings(connection, TABLE_PROBLEM, (Object) names.toArray(String[]::new)));
  }

  static boolean hasConnections(Connection connection, int requiredCount) throws SQLException {
    return countFreeConnections(connection) >= requiredCount + SPARE_CONNECTION_COUNT;
  }

  private static int countFreeConnections(Connection connection) throws SQLException {
    return Sql.queryInt(
        connection,
        """
            SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int - count(*)
            FROM pg_stat_activity WHERE backend_type = 'client backend'
            """);
  }

  static void checkConnections(Connection connection, int requiredCount) throws SQLException {
    if (!hasConnections(connection, requiredCount)) {
      throw new ExchangeRefusedException(
          "locking the tables and partitions needs %s connections, and max_connections leaves %s"
              .formatted(requiredCount + SPARE_CONNECTION_COUNT, countFreeConnections(connection)));
    }
  }

  /**
   * Returns the free space of the server's data directory, or the maximum if it is on another host.
   */
  static long readFreeBytes(Connection connection) throws SQLException {
    for (String directory :
        Sql.queryStrings(
            connection,
            "SELECT current_setting('data_directory') WHERE inet_server_addr() IS NOT DISTINCT FROM inet_client_addr()")) {
      if (new File(directory).exists()) {
        return new File(directory).getUsableSpace();
      }
    }
    return Long.MAX_VALUE;
  }

  /** The shadows take the tables' size, and their WAL and sort files as much again. */
  static void checkSpace(Connection connection, List<String> names, long freeBytes)
      throws SQLException {
    checkRequiredBytes(connection, "2 * live", names, freeBytes);
  }

  /**
   * Repeats the check after the load, which can have filled the disk with new rows and WAL. Each
   * copied row and index entry is also written to the WAL, and to a sort file or a spill file of
   * logical decoding.
   */
  static void checkSpaceAfterLoad(Connection connection, List<String> names) throws SQLException {
    checkRequiredBytes(
        connection, "3 * greatest(live - shadow, shadow / 3)", names, readFreeBytes(connection));
  }

  /** {@code expression} has the sizes {@code live} and {@code shadow} of each table. */
  private static void checkRequiredBytes(
      Connection connection, String expression, List<String> names, long freeBytes)
      throws SQLException {
    long requiredBytes =
        Sql.queryLong(
            connection,
            """
            SELECT sum(%s)::int8 FROM unnest(?::text[]::regclass[]) relation, pg_total_relation_size(relation) live,
              pg_total_relation_size(to_regclass(rowship.get_shadow_name(relation))) shadow
            """
                .formatted(expression),
            (Object) names.toArray(String[]::new));
    if (freeBytes < requiredBytes) {
      throw new ExchangeRefusedException(
          "shadow tables need %s of disk space, and %s are free"
              .formatted(Units.formatBytes(requiredBytes), Units.formatBytes(freeBytes)));
    }
  }

  /** Copying and indexing a row costs about a quarter of applying a change in place. */
  static void checkChangedShare(Connection connection, List<String> names, long changeCount)
      throws SQLException {
    refuseAny(
        Sql.queryStrings(
            connection,
            "SELECT 'it changes few of the rows' FROM pg_class WHERE oid = ANY (?::text[]::regclass[]) AND relkind = 'r' HAVING sum(reltuples) > 4 * ?",
            names.toArray(String[]::new),
            changeCount));
  }

  private static void refuseAny(List<String> problems) throws ExchangeRefusedException {
    if (!problems.isEmpty()) {
      throw new ExchangeRefusedException(problems.get(0));
    }
  }
}
