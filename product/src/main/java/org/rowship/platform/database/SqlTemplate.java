package org.rowship.platform.database;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Substitutes {@code ${name}} variables in an SQL script. */
public final class SqlTemplate {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");
  private static final String BODY_DELIMITER = "$rowship$";

  private SqlTemplate() {}

  /** Returns the script {@code name}. The values are SQL, so the caller quotes users' text. */
  public static String render(String name, Map<String, ?> variables) {
    return VARIABLE
        .matcher(Sql.readScript(name))
        .replaceAll(
            match -> {
              checkArgument(
                  variables.containsKey(match.group(1)),
                  "%s needs the variable %s",
                  name,
                  match.group(1));
              String value = String.valueOf(variables.get(match.group(1)));
              checkArgument(
                  !value.contains(BODY_DELIMITER),
                  "a name or condition must not contain %s: %s",
                  BODY_DELIMITER,
                  value);
              return Matcher.quoteReplacement(value);
            });
  }
}
