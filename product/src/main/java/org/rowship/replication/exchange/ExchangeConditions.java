package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaScripts;

/** Refuses an exchange that somebody could observe, or that cannot succeed. */
public final class ExchangeConditions {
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
      UNION ALL SELECT format('the role %I lacks the CREATE privilege on the tablespace %I', current_user, spcname)
      FROM pg_class c JOIN pg_tablespace s ON s.oid = reltablespace WHERE NOT has_tablespace_privilege(s.oid, 'CREATE')
        AND c.oid IN (TABLE m UNION SELECT indexrelid FROM m JOIN pg_index ON indrelid = member)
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
            SELECT least(current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
            - coalesce(current_setting('reserved_connections', true)::int, 0) - count(*),
          (SELECT nullif(datconnlimit, -1) FROM pg_database WHERE datname = current_database()) - count(*) FILTER (WHERE datname = current_database()),
          (SELECT nullif(rolconnlimit, -1) FROM pg_roles WHERE rolname = session_user) - count(*) FILTER (WHERE usename = session_user))
        FROM pg_stat_activity WHERE backend_type = 'client backend'
        """);
  }

  static void checkConnections(Connection connection, int requiredCount) throws SQLException {
    if (!hasConnections(connection, requiredCount)) {
      throw new ExchangeRefusedException(
          "locking the tables and partitions needs %s connections, and max_connections or a CONNECTION LIMIT leaves %s"
              .formatted(requiredCount + SPARE_CONNECTION_COUNT, countFreeConnections(connection)));
    }
  }

  /** Returns the names of all replicated tables and their partitions. */
  public static List<String> readTableNames(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT member::regclass::text FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation, rowship.get_table_tree(relation) member");
  }

  /** Returns whether the server and all replicated tables allow an exchange. */
  public static boolean isExchangePossible(Connection connection) throws SQLException {
    try {
      List<String> names = readTableNames(connection);
      checkServer(connection);
      checkTables(connection, names);
      new DiskSpace(connection, names, /* mayAskServer= */ false).checkExchangeFits(0);
      return true;
    } catch (ExchangeRefusedException e) {
      return false;
    }
  }

  static void checkSpace(Connection connection, List<String> names) throws SQLException {
    new DiskSpace(connection, names, /* mayAskServer= */ true)
        .checkExchangeFits(
            Sql.queryLong(
                connection,
                "SELECT sum(pg_table_size(oid))::int8 FROM pg_class WHERE relnamespace = 'rowship_shadow'::regnamespace"));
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
