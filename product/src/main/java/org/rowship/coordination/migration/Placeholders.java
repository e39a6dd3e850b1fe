package org.rowship.coordination.migration;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Flyway's placeholders, which it replaces anywhere in a file, also in strings and comments. */
public final class Placeholders {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{([\\w.:-]+)}");

  private Placeholders() {}

  /** Inserts each value as it is, and refuses a placeholder that has none. */
  public static String replacePlaceholders(String script, Map<String, String> valuesByName) {
    return PLACEHOLDER
        .matcher(script)
        .replaceAll(
            match -> {
              String value = valuesByName.get(match.group(1));
              if (value == null) {
                throw new IllegalArgumentException(
                    "the placeholder %s has no value; pass --placeholder %s=VALUE, or --keep-placeholders if that text is meant"
                        .formatted(match.group(), match.group(1)));
              }
              return Matcher.quoteReplacement(value);
            });
  }
}
