package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;

/**
 * Suspends the current role's {@code ALTER DEFAULT PRIVILEGES} until it is closed, so that
 * Rowship's objects get exactly the privileges that their scripts state. Inside a transaction, no
 * other session notices.
 */
public final class DefaultPrivileges implements AutoCloseable {
  /** An entry for one schema adds to the global one, which replaces PostgreSQL's default. */
  private static final String DIFFERENCES =
      """
      SELECT prefix || CASE WHEN is_added THEN revoke_clause ELSE grant_clause END, prefix || CASE WHEN is_added THEN grant_clause ELSE revoke_clause END
      FROM pg_default_acl JOIN (VALUES ('r', 'r', 'TABLES'), ('S', 's', 'SEQUENCES'), ('f', 'f', 'ROUTINES'), ('T', 'T', 'TYPES'), ('n', 'n', 'SCHEMAS'))
          k (code, default_code, kind) ON code = defaclobjtype::text,
        LATERAL (SELECT grantee, privilege_type, bool_or(is_actual) AS is_added, bool_or(is_grantable) AS is_grantable FROM (
            SELECT *, true AS is_actual FROM aclexplode(nullif(defaclacl, '{}'))
            UNION ALL SELECT *, false FROM aclexplode(acldefault(default_code::"char", defaclrole)) WHERE defaclnamespace = 0) entry
          GROUP BY 1, 2 HAVING count(*) = 1) difference,
        concat('ALTER DEFAULT PRIVILEGES ', 'IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace) prefix,
        coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') role,
        format(' REVOKE %s ON %s FROM %s', privilege_type, kind, role) revoke_clause,
        format(' GRANT %s ON %s TO %s%s', privilege_type, kind, role, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END) grant_clause
      WHERE pg_get_userbyid(defaclrole) = current_user AND defaclnamespace::regnamespace::text IN ('-', 'rowship', 'rowship_shadow')
      """;

  private final Connection connection;
  private final List<Difference> differences;

  private record Difference(String removal, String restoration) {}

  private DefaultPrivileges(Connection connection, List<Difference> differences) {
    this.connection = connection;
    this.differences = differences;
  }

  public static DefaultPrivileges suspend(Connection connection) throws SQLException {
    List<Difference> differences =
        Sql.query(
            connection, DIFFERENCES, row -> new Difference(row.getString(1), row.getString(2)));
    for (Difference difference : differences) {
      Sql.execute(connection, difference.removal());
    }
    return new DefaultPrivileges(connection, differences);
  }

  @Override
  public void close() throws SQLException {
    for (Difference difference : differences) {
      Sql.execute(connection, difference.restoration());
    }
  }
}
