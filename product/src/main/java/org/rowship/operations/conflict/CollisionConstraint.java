package org.rowship.operations.conflict;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/** A unique or exclusion constraint other than the primary key, with its columns or expressions. */
public record CollisionConstraint(String name, String columns) {
  /** Returns the constraints that can have caused {@code conflict}, which does not record one. */
  public static List<CollisionConstraint> findCandidates(Connection connection, Conflict conflict)
      throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT relname, (SELECT string_agg(pg_get_indexdef(indexrelid, n, true), ', ' ORDER BY n) FROM generate_series(1, indnkeyatts) n)
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = to_regclass(?) AND NOT indisprimary
          AND CASE ? WHEN 'unique_violation' THEN indisunique WHEN 'exclusion_violation' THEN indisexclusion END ORDER BY 1
        """,
        row -> new CollisionConstraint(row.getString(1), row.getString(2)),
        conflict.tableName(),
        conflict.kind());
  }
}
