package org.rowship.platform.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Aligns columns for a terminal. */
public final class TextTable {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    addRow(headings);
  }

  /** Escapes control characters, so that stored text cannot command the terminal. */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted(match.group().codePointAt(0)));
  }

  public void addRow(String... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::escapeControls).toList());
  }

  @Override
  public String toString() {
    int[] widths = new int[rows.get(0).size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, index -> Math.max(widths[index], row.get(index).length()));
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int index = 0; index < widths.length; index++) {
        line.append(row.get(index)).append(" ".repeat(widths[index] - row.get(index).length() + 2));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
