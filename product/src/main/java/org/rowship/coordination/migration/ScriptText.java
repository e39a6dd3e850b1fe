package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rowship.platform.database.Sql;

/** Finds the objects that an SQL script may use, by their names. */
final class ScriptText {
  private static final Pattern IDENTIFIER = Pattern.compile("(?U)[\\w$]+");

  /** PostgreSQL records no dependencies for a body that is a string, so calls are found by name. */
  static final String CALLED_NAMES =
      """
      WITH RECURSIVE called (name) AS (
        SELECT unnest(?::name[])
        UNION
        SELECT callee FROM called JOIN pg_proc p ON proname = name,
          regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), prosrc), '(\\w+)"{0,1}\\s*\\(', 'g') call,
          unnest(ARRAY[call[1], lower(call[1])]::name[]) callee
        WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace))
      """;

  private static final String CALLED_FUNCTIONS =
      CALLED_NAMES
          + """
      SELECT coalesce(pg_get_function_sqlbody(p.oid), prosrc) FROM called JOIN pg_proc p ON proname = name
      WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace)
      """;

  private ScriptText() {}

  /** Returns {@code script} and the body of each application function that it may call. */
  static List<String> readSources(Connection connection, String script) throws SQLException {
    List<String> sources = new ArrayList<>(List.of(script));
    sources.addAll(Sql.queryStrings(connection, CALLED_FUNCTIONS, (Object) listNames(script)));
    return sources;
  }

  /** Returns each word of {@code script}, as written and in lower case. */
  static String[] listNames(String script) {
    return IDENTIFIER
        .matcher(script)
        .results()
        .flatMap(match -> Stream.of(match.group(), match.group().toLowerCase(Locale.ROOT)))
        .distinct()
        .toArray(String[]::new);
  }
}
