package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.migration.SeededTables;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/**
 * The SQL that creates an office's database on an empty server. It has no rows and no passwords.
 *
 * @param databaseOptions the locale clauses of {@code CREATE DATABASE}
 * @param script names the database {@link #DATABASE_PLACEHOLDER}
 * @param notices what the script creates differently; null in a file that release 0.2.0 exported
 */
public record SchemaDump(
    List<Role> roles, String databaseOptions, String script, @Nullable List<String> notices) {
  public static final String DATABASE_PLACEHOLDER = "rowship_database_placeholder";

  /** The roles that the database names, their members, and the roles that those belong to. */
  private static final String ROLES =
      """
      WITH RECURSIVE used (oid) AS (
        SELECT refobjid FROM pg_shdepend, pg_database d
        WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass AND (dbid = d.oid OR classid = d.tableoid AND objid = d.oid)
        UNION SELECT 10::oid
        UNION SELECT member FROM used JOIN pg_auth_members ON roleid = used.oid),
      needed (oid) AS (TABLE used UNION SELECT roleid FROM needed JOIN pg_auth_members ON member = needed.oid),
      -- Before PostgreSQL 16, a membership has no options of its own.
      membership AS (
        SELECT member, g.rolname::text AS name, bool_or(coalesce((to_jsonb(m) -> 'inherit_option')::bool, r.rolinherit)) AS inherits,
          bool_or(coalesce((to_jsonb(m) -> 'set_option')::bool, true)) AS can_set
        FROM pg_auth_members m JOIN pg_roles g ON g.oid = roleid JOIN pg_roles r ON r.oid = member
        WHERE NOT g.rolsuper AND g.rolname !~ '^pg_.*_server_' GROUP BY 1, 2)
      SELECT rolname, rolcanlogin,
        concat_ws(' ', CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END),
        ARRAY(SELECT name FROM membership WHERE member = r.oid AND can_set AND inherits = rolinherit ORDER BY 1),
        (SELECT coalesce(json_agg(m ORDER BY name), '[]') FROM (SELECT name, inherits, can_set FROM membership
          WHERE member = r.oid AND (inherits OR can_set) AND NOT (can_set AND inherits = rolinherit)) m)
      FROM needed JOIN pg_roles r USING (oid) WHERE rolname !~ '^pg_' ORDER BY 1
      """;

  /** The locale's column has another name from PostgreSQL 17. */
  private static final String DATABASE_OPTIONS =
      """
      SELECT format('LC_COLLATE %L LC_CTYPE %L LOCALE_PROVIDER ', datcollate, datctype) || CASE datlocprovider
        WHEN 'i' THEN format('icu ICU_LOCALE %L', locale) WHEN 'b' THEN format('builtin BUILTIN_LOCALE %L', locale) ELSE 'libc' END
      FROM pg_database d, coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale') locale WHERE datname = current_database()
      """;

  /**
   * A role's settings for all databases come first, so that those for this one replace them. A
   * literal in SET would make a search path one schema's name.
   */
  private static final String DATABASE_PROPERTIES =
      """
      WITH d AS (SELECT *, ?::text AS target FROM pg_database WHERE datname = current_database())
      SELECT format('ALTER DATABASE %s OWNER TO %s; REVOKE ALL ON DATABASE %1$s FROM PUBLIC;', target, datdba::regrole), 0 FROM d
      UNION ALL
      SELECT format('GRANT %s ON DATABASE %s TO %s;', privilege_type, target, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), 1
      FROM d, aclexplode(coalesce(datacl, acldefault('d', datdba)))
      UNION ALL
      SELECT format(CASE part[1] WHEN 'search_path'
          THEN 'SELECT pg_catalog.set_config(%3$L, %4$L, false); ALTER %1$sDATABASE %2$s SET %3$I FROM CURRENT; SET search_path = pg_catalog, pg_temp;'
          ELSE 'ALTER %sDATABASE %s SET %I = %L;' END,
        'ROLE ' || nullif(setrole, 0)::regrole || ' IN ', target, part[1], part[2]), 2 + (setdatabase <> 0)::int
      FROM d JOIN pg_db_role_setting ON setdatabase IN (0, d.oid), unnest(setconfig) entry, regexp_match(entry, '^([^=]*)=(.*)') part
      WHERE (setrole = 0 OR pg_get_userbyid(setrole) = ANY (?)) AND part[1] !~ 'tablespace|_libraries$'
      ORDER BY 2
      """;

  /**
   * A role that is created if it is missing, never as a superuser.
   *
   * @param groups the memberships with default options
   * @param customMemberships the others; null in a file that release 0.2.0 exported
   */
  public record Role(
      String name,
      boolean canLogin,
      String options,
      List<String> groups,
      @Nullable List<Membership> customMemberships) {}

  /** A membership in the role {@code name}, with its options INHERIT and SET. */
  public record Membership(String name, boolean inherits, boolean canSet) {}

  static SchemaDump read(Database database, Connection connection)
      throws SQLException, IOException {
    List<Role> roles =
        Sql.query(
            connection,
            ROLES,
            row ->
                new Role(
                    row.getString(1),
                    row.getBoolean(2),
                    row.getString(3),
                    Sql.getStrings(row, 4),
                    List.of(Json.decode(row.getBytes(5), Membership[].class))));
    List<String> properties =
        Sql.queryStrings(
            connection,
            DATABASE_PROPERTIES,
            DATABASE_PLACEHOLDER,
            roles.stream().map(Role::name).toArray(String[]::new));
    PgDump dump = new PgDump(database, connection);
    List<PgDump.SubstitutePolicy> policies = dump.readSubstitutePolicies();
    return new SchemaDump(
        roles,
        Sql.queryString(connection, DATABASE_OPTIONS),
        String.join("\n", properties)
            + "\n"
            + dump.dumpSchema()
            + policies.stream()
                .map(PgDump.SubstitutePolicy::statement)
                .collect(Collectors.joining("\n")),
        Stream.concat(
                policies.stream().map(PgDump.SubstitutePolicy::notice),
                SeededTables.describeTables(connection).stream())
            .toList());
  }
}
