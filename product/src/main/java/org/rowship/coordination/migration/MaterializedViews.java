package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;

/** Corrects the materialized views that a script has filled while this office lacked rows. */
final class MaterializedViews {
  /** The depth orders a view after those that it reads. */
  private static final String FILLED_VIEWS =
      """
      WITH RECURSIVE source (view_oid, oid, depth) AS (
        SELECT c.oid, c.oid, 0 FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
        WHERE l.pid = pg_backend_pid() AND l.mode IN ('ExclusiveLock', 'AccessExclusiveLock') AND relkind = 'm' AND relispopulated
        UNION
        SELECT view_oid, refobjid, depth + 1 FROM source s JOIN pg_rewrite r ON ev_class = s.oid AND ev_type = '1'
          JOIN pg_depend ON classid = r.tableoid AND objid = r.oid AND refclassid = 'pg_class'::regclass AND refobjid <> s.oid)
      SELECT view_oid::regclass::text FROM source GROUP BY view_oid ORDER BY max(depth)
      """;

  private MaterializedViews() {}

  /** Without {@code hasRows}, the views become unpopulated, as they are after a join. */
  static void refreshViews(Connection connection, boolean hasRows) throws SQLException {
    for (String name : Sql.queryStrings(connection, FILLED_VIEWS)) {
      ApplicationSettings.executeScript(
          connection, "REFRESH MATERIALIZED VIEW " + name + (hasRows ? "" : " WITH NO DATA"));
    }
  }
}
