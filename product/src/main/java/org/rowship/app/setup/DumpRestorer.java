package org.rowship.app.setup;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.coordination.enrolment.SchemaDump;
import org.rowship.coordination.enrolment.SchemaTemplate;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** Creates a joining office's database, roles and schema from a {@link SchemaDump}. */
public final class DumpRestorer {
  private static final Pattern DATABASE_NAME = Pattern.compile("^(\\w+://[^/]*/)([^?]+)");
  private static final Pattern QUOTED_OFFICE_ROLE =
      Pattern.compile("\"?" + OfficeRoles.NAME.pattern() + "\"?");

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
        QUOTED_OFFICE_ROLE
            .matcher(dump.script())
            .replaceAll(match -> Sql.quoteIdentifier(roles.getName(match.group(1))))
            .replace(SchemaDump.DATABASE_PLACEHOLDER, Sql.quoteIdentifier(connection.getCatalog()));
    try {
      Sql.call(connection, "SELECT rowship.run_script(?)", script);
    } catch (SQLException e) {
      // The later lines of the message repeat the whole script.
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw new SQLException("cannot create the network's schema: " + cause, e.getSQLState(), e);
    }
    Sql.execute(connection, "RESET ALL");
    Database.applySettings(connection);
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
    UnaryOperator<String> renameRole =
        name ->
            OfficeRoles.NAME.matcher(name).replaceAll(match -> officeRoles.getName(match.group(1)));
    List<String> createdNames = new ArrayList<>();
    for (SchemaDump.Role role : roles) {
      boolean canLogin = role.canLogin() && !OfficeRoles.NAME.matcher(role.name()).matches();
      if (officeRoles.createRole(
          renameRole.apply(role.name()), role.options() + (canLogin ? " LOGIN" : ""))) {
        createdNames.add(role.name());
        if (canLogin) {
          notices.accept(
              "Created the role %1$s without a password. Set one in psql: \\password %1$s"
                  .formatted(Sql.quoteIdentifier(role.name())));
        }
      }
    }
    for (SchemaDump.Role role : roles) {
      for (String group : role.groups()) {
        if (createdNames.contains(role.name()) || createdNames.contains(group)) {
          Sql.execute(
              connection,
              "GRANT %s TO %s"
                  .formatted(
                      Sql.quoteIdentifier(renameRole.apply(group)),
                      Sql.quoteIdentifier(renameRole.apply(role.name()))));
        }
      }
    }
  }
}
