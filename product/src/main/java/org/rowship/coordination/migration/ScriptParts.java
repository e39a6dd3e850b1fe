package org.rowship.coordination.migration;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.platform.config.UnreleasedFeature;
import org.rowship.platform.database.SqlTokens;

/**
 * Splits a script into migrations at each {@code CREATE INDEX CONCURRENTLY}, which PostgreSQL runs
 * in no transaction. Each part starts with the settings that precede it.
 */
final class ScriptParts {
  private static final int DIGEST_LENGTH = 8;

  private ScriptParts() {}

  /**
   * The last part has the description of {@code change}. Each other one has a digest of the text up
   * to its end, by which a repeated command recognizes it.
   */
  static List<SchemaChange> splitChange(SchemaChange change) {
    List<String> scripts = splitScript(change.script());
    List<SchemaChange> parts = new ArrayList<>();
    for (int count = 1; count < scripts.size(); count++) {
      String digest =
          Hashing.sha256()
              .hashString(String.join("", scripts.subList(0, count)), StandardCharsets.UTF_8)
              .toString();
      String description =
          "%s, part %d, %s"
              .formatted(change.description(), count, digest.substring(0, DIGEST_LENGTH));
      parts.add(SchemaChange.ofScript(description, scripts.get(count - 1), change.role()));
    }
    parts.add(change.withScript(scripts.get(scripts.size() - 1)));
    return parts;
  }

  /** Returns how many of {@code parts} an interrupted command has committed. */
  static int countIssuedParts(Connection connection, List<SchemaChange> parts) throws SQLException {
    List<String> descriptions = parts.stream().map(SchemaChange::description).toList();
    int count = 0;
    if (parts.size() > 1) {
      for (MigrationStore.Entry entry : MigrationStore.readEntries(connection)) {
        int index = descriptions.indexOf(entry.description());
        // The last part ends a run of the file.
        count = index < 0 ? count : (index + 1) % parts.size();
      }
    }
    return count;
  }

  private static List<String> splitScript(String script) {
    List<String> scripts = new ArrayList<>();
    StringBuilder settings = new StringBuilder();
    StringBuilder current = new StringBuilder();
    boolean hasStatements = false;
    for (String statement : SqlTokens.splitScript(script)) {
      SqlTokens tokens = new SqlTokens(statement);
      if (ConcurrentIndex.parseScript(statement) != null) {
        UnreleasedFeature.CONCURRENT_INDEXES.checkOption("CONCURRENTLY in a migration");
        if (hasStatements) {
          scripts.add(current.toString());
        }
        scripts.add(settings + statement);
        current = new StringBuilder(settings);
        hasStatements = false;
      } else if (ConcurrentIndex.isSetting(tokens)) {
        settings.append(statement);
        current.append(statement);
      } else {
        current.append(convertConcurrentDrop(statement, tokens));
        hasStatements |= tokens.size() > 0 && !tokens.matches(0, ";");
      }
    }
    if (hasStatements || scripts.isEmpty()) {
      scripts.add(current.toString());
    }
    return scripts;
  }

  /** A plain drop reads no rows, so it holds its lock as briefly as any migration. */
  private static String convertConcurrentDrop(String statement, SqlTokens tokens) {
    if (!tokens.matches(0, "drop", "index", "concurrently") || tokens.size() <= 3) {
      return statement;
    }
    UnreleasedFeature.CONCURRENT_INDEXES.checkOption("CONCURRENTLY in a migration");
    return statement.substring(0, tokens.getOffset(2)) + statement.substring(tokens.getOffset(3));
  }
}
