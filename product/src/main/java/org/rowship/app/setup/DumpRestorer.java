package org.rowship.app.setup;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.coordination.enrolment.DumpScript;
import org.rowship.coordination.enrolment.SchemaDump;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** Creates a joining office's database, roles and schema from a {@link SchemaDump}. */
public final class DumpRestorer {
  private static final Pattern DATABASE_NAME = Pattern.compile("^(\\w+://[^/]*/)([^?]+)");

  /** The dump creates the application's event triggers, which may depend on its search path. */
  private static final String DISABLE_EVENT_TRIGGERS =
      "SET LOCAL session_replication_role = replica";

  /** The SQLSTATEs of an unknown name and of an invalid value. */
  private static final String UNKNOWN_SETTING = "42704|42602|22023";

  private DumpRestorer() {}

  /** Returns {@code database}, or the server's database {@code postgres} if it does not exist. */
  public static Database findReachableDatabase(Database database) throws SQLException {
    return isPresent(database)
        ? database
        : new Database(DATABASE_NAME.matcher(database.getUrl()).replaceFirst("$1postgres"));
  }

  public static boolean isDumpNeeded(Database database, SchemaTemplate template)
      throws SQLException {
    if (!isPresent(database)) {
      return true;
    }
    try (Connection connection = database.connect()) {
      return JoinTableSetup.lacksTables(connection, template);
    }
  }

  static void createMissingDatabase(Database database, SchemaDump dump, Consumer<String> notices)
      throws SQLException {
    Matcher url = DATABASE_NAME.matcher(database.getUrl());
    if (!isPresent(database) && url.find()) {
      String name = URLDecoder.decode(url.group(2), StandardCharsets.UTF_8);
      try (Connection connection = findReachableDatabase(database).connect()) {
        Sql.execute(
            connection,
            "CREATE DATABASE %s TEMPLATE template0 ENCODING 'UTF8' %s"
                .formatted(Sql.quoteIdentifier(name), dump.databaseOptions()));
      }
      notices.accept("Created the database " + name + ".");
    }
  }

  /** Runs inside the caller's transaction, after the schema {@code rowship} was created. */
  static void restoreSchema(Connection connection, SchemaDump dump, Consumer<String> notices)
      throws SQLException {
    OfficeRoles roles = new OfficeRoles(connection);
    createRoles(connection, roles, dump.roles(), notices);
    String script =
        DumpScript.replaceNames(dump.script(), connection.getCatalog(), roles::toLocalName);
    if (connection.getMetaData().getDatabaseMajorVersion() < 17) {
      script = DumpScript.removeMaintainPrivilege(script);
    }
    if (connection.getMetaData().getDatabaseMajorVersion() < 18) {
      script = DumpScript.validatePartitionedForeignKeys(script);
    }
    script =
        DumpScript.filterSettings(
            script,
            (statement, assignment) -> isKnownSetting(connection, statement, assignment, notices));
    Sql.execute(connection, DISABLE_EVENT_TRIGGERS);
    try {
      Sql.call(connection, "SELECT rowship.run_script(?)", script);
    } catch (SQLException e) {
      // The later lines of the message repeat the whole script.
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new SQLException("cannot create the network's schema: " + cause, e.getSQLState(), e);
    }
    Sql.execute(connection, "RESET ALL");
    Database.applySettings(connection);
    Sql.execute(connection, DISABLE_EVENT_TRIGGERS);
    Objects.requireNonNullElse(dump.notices(), List.<String>of()).forEach(notices);
  }

  /** Another PostgreSQL version, or another build, can lack a setting or one of its values. */
  private static boolean isKnownSetting(
      Connection connection, String statement, String assignment, Consumer<String> notices)
      throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      Sql.call(
          connection,
          "SELECT rowship.run_script(?)",
          "ALTER DATABASE %s SET %s"
              .formatted(Sql.quoteIdentifier(connection.getCatalog()), assignment));
      return true;
    } catch (SQLException e) {
      // Another time zone could change stored values.
      if (!SqlStates.hasState(e, UNKNOWN_SETTING) || assignment.startsWith("\"TimeZone\"")) {
        throw e;
      }
      notices.accept("Omitted a setting that this PostgreSQL server does not accept: " + statement);
      return false;
    } finally {
      connection.rollback(start);
      connection.releaseSavepoint(start);
    }
  }

  private static boolean isPresent(Database database) throws SQLException {
    try {
      database.connect().close();
      return true;
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, SqlStates.INVALID_CATALOG_NAME)) {
        throw e;
      }
      return false;
    }
  }

  /** A role that exists keeps its attributes, and its memberships in other roles that exist. */
  private static void createRoles(
      Connection connection,
      OfficeRoles officeRoles,
      List<SchemaDump.Role> roles,
      Consumer<String> notices)
      throws SQLException {
    List<String> createdNames = new ArrayList<>();
    for (SchemaDump.Role role : roles) {
      boolean canLogin = role.canLogin() && !OfficeRoles.NAME.matcher(role.name()).matches();
      if (officeRoles.createRole(
          officeRoles.toLocalName(role.name()), role.options() + (canLogin ? " LOGIN" : ""))) {
        createdNames.add(role.name());
        if (canLogin) {
          notices.accept(
              "Created the role %1$s without a password. Set one in psql: \\password %1$s"
                  .formatted(Sql.quoteIdentifier(role.name())));
        }
      }
    }
    boolean hasMembershipOptions = connection.getMetaData().getDatabaseMajorVersion() >= 16;
    for (SchemaDump.Role role : roles) {
      Map<String, String> optionsByGroup = new TreeMap<>();
      role.groups().forEach(group -> optionsByGroup.put(group, ""));
      for (var membership :
          Objects.requireNonNullElse(role.customMemberships(), List.<SchemaDump.Membership>of())) {
        optionsByGroup.put(
            membership.name(),
            " WITH INHERIT %s, SET %s".formatted(membership.inherits(), membership.canSet()));
      }
      optionsByGroup
          .keySet()
          .removeIf(group -> !createdNames.contains(role.name()) && !createdNames.contains(group));
      for (Map.Entry<String, String> group : optionsByGroup.entrySet()) {
        String grant =
            "GRANT %s TO %s%s"
                .formatted(
                    Sql.quoteIdentifier(officeRoles.toLocalName(group.getKey())),
                    Sql.quoteIdentifier(officeRoles.toLocalName(role.name())),
                    group.getValue());
        if (group.getValue().isEmpty() || hasMembershipOptions) {
          Sql.execute(connection, grant);
        } else {
          notices.accept("Omitted " + grant + ", because these options need PostgreSQL 16.");
        }
      }
    }
  }
}
