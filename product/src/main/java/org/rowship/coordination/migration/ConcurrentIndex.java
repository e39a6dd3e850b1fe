package org.rowship.coordination.migration;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/**
 * A script that consists of settings and one {@code CREATE INDEX CONCURRENTLY}. A migration stores
 * it with a comment instead of that keyword, so it also runs as an ordinary script, as at an office
 * without rows or with release 0.3.0.
 *
 * @param settings the {@code SET} statements before it
 * @param name without quotes; null if PostgreSQL chooses it
 * @param tableSql the table's name, as the script has it
 * @param definitionSql the text that follows the table's name
 */
record ConcurrentIndex(
    String settings,
    boolean isUnique,
    boolean skipsExisting,
    @Nullable String name,
    String tableSql,
    String definitionSql) {
  private static final String MARKER = "/* rowship: CONCURRENTLY */";

  /** Returns null for any other script. */
  static @Nullable ConcurrentIndex parseScript(String script) {
    List<String> statements =
        SqlTokens.splitScript(script).stream()
            .filter(statement -> new SqlTokens(statement).size() > 0)
            .toList();
    if (statements.isEmpty()) {
      return null;
    }
    List<String> settings = statements.subList(0, statements.size() - 1);
    return settings.stream().allMatch(statement -> isSetting(new SqlTokens(statement)))
        ? parseStatement(String.join("", settings), statements.get(statements.size() - 1))
        : null;
  }

  /** Returns whether {@code script} is a result of {@link #formatScript}. */
  static boolean isStoredScript(String script) {
    return script.contains(MARKER) && parseScript(script) != null;
  }

  static boolean isSetting(SqlTokens statement) {
    return statement.matches(0, "set|reset") && !statement.matches(1, "constraints|transaction");
  }

  private static @Nullable ConcurrentIndex parseStatement(String settings, String statement) {
    SqlTokens tokens = new SqlTokens(statement);
    boolean isUnique = tokens.matches(1, "unique");
    int index = isUnique ? 3 : 2;
    if (!tokens.matches(0, "create") || !tokens.matches(index - 1, "index")) {
      return null;
    } else if (tokens.matches(index, "concurrently")) {
      index++;
    } else if (!statement.startsWith("INDEX " + MARKER, tokens.getOffset(index - 1))) {
      return null;
    }
    boolean skipsExisting = tokens.matches(index, "if", "not", "exists");
    index += skipsExisting ? 3 : 0;
    String name =
        tokens.isName(index) && !tokens.matches(index, "on") ? tokens.getValue(index++) : null;
    int tableIndex = index + (tokens.matches(index + 1, "only") ? 2 : 1);
    int definitionIndex = tableIndex + (tokens.matches(tableIndex + 1, ".") ? 3 : 1);
    if (!tokens.matches(index, "on")
        || !tokens.isName(definitionIndex - 1)
        || !tokens.matches(definitionIndex, "(|using")) {
      throw new IllegalArgumentException(
          ScriptChecks.abbreviateStatement(tokens)
              + " must have the form CREATE [UNIQUE] INDEX CONCURRENTLY [IF NOT EXISTS] [name] ON [schema.]table (columns)");
    }
    return new ConcurrentIndex(
        settings,
        isUnique,
        skipsExisting,
        name,
        tokens.slice(tableIndex, definitionIndex).getText(),
        tokens.slice(definitionIndex, tokens.findUnnested(definitionIndex, ";")).getText());
  }

  ConcurrentIndex withName(String newName) {
    return new ConcurrentIndex(settings, isUnique, skipsExisting, newName, tableSql, definitionSql);
  }

  /** Returns the script that a migration stores. */
  String formatScript(boolean isConcurrent) {
    String options = (isConcurrent ? MARKER : "") + (skipsExisting ? " IF NOT EXISTS " : " ");
    return settings + "\n" + formatStatement(options + formatName(), tableSql) + ";";
  }

  String formatName() {
    return name == null ? "" : Sql.quoteIdentifier(name);
  }

  /** {@code options} is the text between {@code INDEX} and {@code ON}. */
  String formatStatement(String options, String targetSql) {
    return "CREATE %sINDEX %s ON %s %s"
        .formatted(isUnique ? "UNIQUE " : "", options, targetSql, definitionSql);
  }

  /** Returns the keywords and identifiers of the index's statement. */
  List<String> listWords() {
    return listWords(formatStatement(formatName(), tableSql));
  }

  /** Also splits strings and quoted names, since a cast or a function body can name an object. */
  static List<String> listWords(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    List<String> words =
        new ArrayList<>(List.of(ScriptText.listNames(String.join(" ", tokens.listValues()))));
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isName(index)) {
        words.add(tokens.getValue(index));
      }
    }
    return words;
  }
}
