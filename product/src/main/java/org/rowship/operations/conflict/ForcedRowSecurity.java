package org.rowship.operations.conflict;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Exempts the owners of the conflicts' tables from row security within one transaction. A loser is
 * written as the owner, and a policy could hide its conflict or its winner. The lock of {@code
 * ALTER TABLE} keeps other sessions from noticing.
 */
final class ForcedRowSecurity {
  /** The policies of a first copy hide no conflict, and their removal restores the settings. */
  private static final String FORCED_TABLES =
      """
      SELECT relation::text FROM rowship.replicated_table t JOIN pg_catalog.pg_class c ON c.oid = t.relation
      WHERE relrowsecurity AND relforcerowsecurity AND t.relation NOT IN (SELECT relation FROM rowship.guarded_table) AND EXISTS (
        SELECT FROM pg_catalog.unnest(?::bigint[]) id, LATERAL (SELECT FROM rowship.conflict_log e WHERE (e.conflict_id, e.table_id) = (id, t.table_id) LIMIT 1) e)
      ORDER BY 1
      """;

  private ForcedRowSecurity() {}

  /** {@code action} may change the role, and may roll the transaction back. */
  static void runExempted(
      Connection connection, List<Long> conflictIds, String lockTimeout, Sql.Action action)
      throws SQLException {
    List<String> tableNames =
        Sql.queryStrings(connection, FORCED_TABLES, (Object) Longs.toArray(conflictIds));
    for (String name : tableNames) {
      Sql.execute(
          connection,
          "SET LOCAL lock_timeout = '%s'; ALTER TABLE %s NO FORCE ROW LEVEL SECURITY"
              .formatted(lockTimeout, name));
    }
    action.run();
    if (!tableNames.isEmpty()) {
      // ALTER TABLE refuses a table with pending trigger events.
      Sql.execute(
          connection,
          "SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL ROLE NONE");
      for (String name :
          Sql.queryStrings(
              connection,
              "SELECT oid::regclass::text FROM pg_class WHERE oid = ANY (?::regclass[]) AND NOT relforcerowsecurity",
              (Object) tableNames.toArray(String[]::new))) {
        Sql.execute(connection, "ALTER TABLE %s FORCE ROW LEVEL SECURITY".formatted(name));
      }
    }
  }
}
