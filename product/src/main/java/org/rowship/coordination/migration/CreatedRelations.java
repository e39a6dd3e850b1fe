package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.Sql;

/** Tells a database that already has the result of the migrations from one that must run them. */
public final class CreatedRelations {
  private static final Pattern CREATION =
      Pattern.compile(
          "(?i)CREATE\\s+(?:UNIQUE\\s+|MATERIALIZED\\s+|UNLOGGED\\s+)?(?:TABLE|INDEX|VIEW|SEQUENCE)\\s+(?!IF\\s|ON\\s)(?:(\\w+)\\.)?(\\w+)[\\s(]");

  private CreatedRelations() {}

  /**
   * Returns whether a migration creates a relation that exists, and that no earlier statement
   * names.
   *
   * @param migrationRows the rows of {@code rowship.migration} as a JSON array
   */
  public static boolean hasCreatedRelation(Connection connection, String migrationRows)
      throws SQLException {
    Set<String> earlierNames = new HashSet<>();
    for (String script :
        Sql.query(
            connection,
            "SELECT encoded FROM json_to_recordset(?::json) m (version int, encoded bytea) ORDER BY version",
            row -> Json.decode(row.getBytes(1), Migration.class).change().script(),
            migrationRows)) {
      for (ScriptText.Statement statement : new ScriptText(script).getStatements()) {
        Matcher creation = CREATION.matcher(statement.code().toLowerCase(Locale.ROOT));
        if (creation.lookingAt()
            && !earlierNames.contains(creation.group(2))
            && Sql.hasRelation(
                connection,
                Sql.quoteIdentifier(Objects.requireNonNullElse(creation.group(1), "public"))
                    + "."
                    + Sql.quoteIdentifier(creation.group(2)))) {
          return true;
        }
        earlierNames.addAll(List.of(ScriptText.listNames(statement.text())));
      }
    }
    return false;
  }
}
