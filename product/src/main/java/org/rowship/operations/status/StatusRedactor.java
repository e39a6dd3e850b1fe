package org.rowship.operations.status;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Removes the parts of messages that can quote a row, because each role can read the status views.
 * It works on text, since offices of earlier releases report their problems as text too.
 */
final class StatusRedactor {
  private static final Pattern JSON_STRING = Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"");

  /** The fields that follow a server error's primary message. */
  private static final Pattern ERROR_FIELDS = Pattern.compile("(?s) (?:Detail|Hint|Where): .*");

  /** A migration's error has its detail in parentheses. */
  private static final Pattern MIGRATION_DETAIL =
      Pattern.compile("(?s)( fails and will be retried: .*?) \\(.*");

  private static final Pattern DIFFERING_KEYS =
      Pattern.compile("(?s), such as \\{(?:.*}(?=; )|.*)");

  private static final String REFERRAL = "; run 'rowship status' for details";

  private StatusRedactor() {}

  static String redactJson(String json) {
    return JSON_STRING
        .matcher(json)
        .replaceAll(match -> Matcher.quoteReplacement('"' + redactText(match.group(1)) + '"'));
  }

  private static String redactText(String text) {
    // Each pattern has a space, which most of a large network's names and values lack.
    if (text.indexOf(' ') < 0) {
      return text;
    }
    String withoutKeys = DIFFERING_KEYS.matcher(text).replaceFirst("");
    String withoutFields = ERROR_FIELDS.matcher(withoutKeys).replaceFirst(REFERRAL);
    return MIGRATION_DETAIL.matcher(withoutFields).replaceFirst("$1" + REFERRAL);
  }
}
