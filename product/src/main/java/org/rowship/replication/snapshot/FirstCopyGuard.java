package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableReader;

/**
 * Row security policies that keep applications from taking the empty tables of a new office for a
 * complete copy. The methods run inside the caller's transaction.
 */
public final class FirstCopyGuard {
  /** The restrictive policy overrides the table's own, but counts only beside a permissive one. */
  private static final String INSTALL =
      """
      ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE POLICY rowship_first_copy_permissive ON %1$s USING (true);
      CREATE POLICY rowship_first_copy ON %1$s AS RESTRICTIVE USING (rowship.refuse_before_first_copy());
      """;

  /** A statement that names a partition is subject only to that partition's policies. */
  private static final String RECORD_MEMBERS =
      """
      INSERT INTO rowship.guarded_table SELECT oid, relrowsecurity, relforcerowsecurity FROM pg_class
      WHERE oid IN (SELECT rowship.get_table_tree(?::regclass)) ON CONFLICT DO NOTHING RETURNING relation::text
      """;

  private static final String REMOVE =
      """
      DROP POLICY IF EXISTS rowship_first_copy ON %1$s;
      DROP POLICY IF EXISTS rowship_first_copy_permissive ON %1$s;
      ALTER TABLE %1$s %2$s ROW LEVEL SECURITY, %3$s ROW LEVEL SECURITY;
      """;

  /**
   * A query evaluates only the checks of the relations that it scans, so each partition has one.
   */
  private static final String CREATE_CHECKS =
      """
      SELECT format('CREATE STATISTICS IF NOT EXISTS rowship.%1$I ON (rowship.%2$I()) FROM %3$s; ALTER STATISTICS rowship.%1$I OWNER TO %4$s',
        'first_copy_check_' || member::oid, ?::text, member::regclass, relowner::regrole)
      FROM rowship.get_table_tree(?::regclass) member, pg_class WHERE oid = 'rowship.local_state'::regclass
      """;

  private static final String DROP_CHECKS =
      "SELECT format('DROP STATISTICS IF EXISTS rowship.%I', stxname) FROM pg_statistic_ext WHERE stxnamespace = 'rowship'::regnamespace AND starts_with(stxname, 'first_copy_check_')";

  private FirstCopyGuard() {}

  public static void installPolicies(Connection connection) throws SQLException {
    for (String ddl : readPlannerCheckRemovals(connection)) {
      Sql.execute(connection, ddl);
    }
    installPolicies(connection, CatalogReader.readCatalog(connection).getTables());
  }

  public static void installPolicies(Connection connection, Collection<Table> tables)
      throws SQLException {
    for (Table table : tables) {
      if (!table.isInternal()) {
        for (String member : Sql.queryStrings(connection, RECORD_MEMBERS, table.name())) {
          Sql.execute(connection, INSTALL.formatted(member));
        }
        installQueryCheck(connection, table);
      }
    }
  }

  /** Refuses the queries to which the policies do not apply. */
  private static void installQueryCheck(Connection connection, Table table) throws SQLException {
    Sql.executeGenerated(connection, CREATE_CHECKS, "refuse_query_before_first_copy", table.name());
  }

  /**
   * Runs in the first copy's transaction, after which the policies refuse only older MVCC
   * snapshots. The permissive policy must then admit only those whom the table's own row security
   * exempts.
   */
  public static void admitReaders(Connection connection) throws SQLException {
    Sql.executeGenerated(
        connection,
        """
            SELECT format('ALTER POLICY rowship_first_copy_permissive ON %s TO %s USING (%L)', relation, relowner::regrole, NOT was_forced)
            FROM rowship.guarded_table JOIN pg_class c ON c.oid = relation WHERE had_row_security
            """);
  }

  /**
   * Refuses older MVCC snapshots without row security, under which {@code COPY FROM} fails. The
   * planner evaluates the expression of a statistics object for each query of its table.
   */
  static void installPlannerCheck(Connection connection, Table table) throws SQLException {
    Sql.executeGenerated(connection, CREATE_CHECKS, "refuse_before_first_copy", table.name());
  }

  /** Returns the statements that undo {@link #installPlannerCheck}. */
  static List<String> readPlannerCheckRemovals(Connection connection) throws SQLException {
    return Sql.queryStrings(connection, DROP_CHECKS);
  }

  static List<Table> findGuardedTables(Connection connection) throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (int tableId :
        Sql.queryInts(
            connection,
            "SELECT table_id FROM rowship.guarded_table JOIN rowship.replicated_table USING (relation)")) {
      tables.add(TableReader.readTable(connection, tableId));
    }
    return tables;
  }

  public static void removePolicies(Connection connection) throws SQLException {
    removePolicies(connection, CatalogReader.readCatalog(connection).getTables());
  }

  public static void removePolicies(Connection connection, Collection<Table> tables)
      throws SQLException {
    String[] names = tables.stream().map(Table::name).toArray(String[]::new);
    Sql.executeGenerated(
        connection,
        DROP_CHECKS
            + " AND stxrelid IN (SELECT rowship.get_table_tree(relation) FROM rowship.guarded_table WHERE relation = ANY (?::regclass[]))",
        (Object) names);
    for (String script :
        Sql.query(
            connection,
            "WITH g AS (DELETE FROM rowship.guarded_table WHERE relation IN (SELECT rowship.get_table_tree(unnest(?::regclass[]))) RETURNING *) SELECT relation::text, had_row_security, was_forced FROM g JOIN pg_class c ON c.oid = relation",
            row ->
                REMOVE.formatted(
                    row.getString(1),
                    row.getBoolean(2) ? "ENABLE" : "DISABLE",
                    row.getBoolean(3) ? "FORCE" : "NO FORCE"),
            (Object) names)) {
      Sql.execute(connection, script);
    }
  }
}
