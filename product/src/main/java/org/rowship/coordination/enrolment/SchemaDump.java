package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/**
 * The SQL that creates an office's database on an empty server. It has no rows and no passwords.
 *
 * @param databaseOptions the locale clauses of {@code CREATE DATABASE}
 * @param script names the database {@link #DATABASE_PLACEHOLDER}
 */
public record SchemaDump(List<Role> roles, String databaseOptions, String script) {
  public static final String DATABASE_PLACEHOLDER = "rowship_database_placeholder";

  /** The roles that the database names, their members, and the roles that those belong to. */
  private static final String ROLES =
      """
      WITH RECURSIVE used (oid) AS (
        SELECT refobjid FROM pg_shdepend, pg_database d
        WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass AND (dbid = d.oid OR classid = d.tableoid AND objid = d.oid)
        UNION SELECT 10::oid
        UNION SELECT member FROM used JOIN pg_auth_members ON roleid = used.oid),
      needed (oid) AS (TABLE used UNION SELECT roleid FROM needed JOIN pg_auth_members ON member = needed.oid)
      SELECT rolname, rolcanlogin,
        concat_ws(' ', CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END),
        ARRAY(SELECT DISTINCT g.rolname::text FROM pg_auth_members JOIN pg_roles g ON g.oid = roleid
          WHERE member = r.oid AND NOT g.rolsuper AND g.rolname !~ '^pg_.*_server_')
      FROM needed JOIN pg_roles r USING (oid) WHERE rolname !~ '^pg_' ORDER BY 1
      """;

  /** The locale's column has another name from PostgreSQL 17. */
  private static final String DATABASE_OPTIONS =
      """
      SELECT format('LC_COLLATE %L LC_CTYPE %L LOCALE_PROVIDER ', datcollate, datctype) || CASE datlocprovider
        WHEN 'i' THEN format('icu ICU_LOCALE %L', locale) WHEN 'b' THEN format('builtin BUILTIN_LOCALE %L', locale) ELSE 'libc' END
      FROM pg_database d, coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale') locale WHERE datname = current_database()
      """;

  /** A role's settings for all databases come first, so that those for this one replace them. */
  private static final String DATABASE_PROPERTIES =
      """
      WITH d AS (SELECT *, ?::text AS target FROM pg_database WHERE datname = current_database())
      SELECT format('ALTER DATABASE %s OWNER TO %s; REVOKE ALL ON DATABASE %1$s FROM PUBLIC;', target, datdba::regrole), 0 FROM d
      UNION ALL
      SELECT format('GRANT %s ON DATABASE %s TO %s;', privilege_type, target, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), 1
      FROM d, aclexplode(coalesce(datacl, acldefault('d', datdba)))
      UNION ALL
      SELECT format('ALTER %sDATABASE %s SET %I = %s;', 'ROLE ' || nullif(setrole, 0)::regrole || ' IN ', target, part[1],
        CASE WHEN part[1] = 'search_path' AND part[2] <> '""' THEN part[2] ELSE quote_literal(part[2]) END), 2 + (setdatabase <> 0)::int
      FROM d JOIN pg_db_role_setting ON setdatabase IN (0, d.oid), unnest(setconfig) entry, regexp_match(entry, '^([^=]*)=(.*)') part
      WHERE (setrole = 0 OR pg_get_userbyid(setrole) = ANY (?)) AND part[1] !~ 'tablespace|_libraries$'
      ORDER BY 2
      """;

  /** A role that is created if it is missing, never as a superuser. */
  public record Role(String name, boolean canLogin, String options, List<String> groups) {}

  static SchemaDump read(Database database, Connection connection)
      throws SQLException, IOException {
    List<Role> roles =
        Sql.query(
            connection,
            ROLES,
            row ->
                new Role(
                    row.getString(1), row.getBoolean(2), row.getString(3), Sql.getStrings(row, 4)));
    List<String> properties =
        Sql.queryStrings(
            connection,
            DATABASE_PROPERTIES,
            DATABASE_PLACEHOLDER,
            roles.stream().map(Role::name).toArray(String[]::new));
    return new SchemaDump(
        roles,
        Sql.queryString(connection, DATABASE_OPTIONS),
        String.join("\n", properties) + "\n" + new PgDump(database, connection).dumpSchema());
  }
}
