package org.rowship.operations.verify;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.comparison.RowDifference.Copy;
import org.rowship.operations.comparison.SnapshotSet.Problem;
import org.rowship.platform.text.TextTable;
import org.rowship.platform.text.Units;

/**
 * The result of a verification.
 *
 * @param identical whether each office was compared and no row or schema differs
 * @param offices the offices that were compared
 * @param differences the first of the differing rows
 * @param repairedCopyCount the rows that were or would be replaced, counted once for each office
 * @param problems why the other offices were not compared
 * @param schemaDifferences one sentence for each column, type, constraint or function that differs
 */
public record VerifyReport(
    boolean identical,
    double elapsedSeconds,
    List<String> offices,
    List<TableResult> tables,
    List<Difference> differences,
    long repairedCopyCount,
    boolean dryRun,
    List<Problem> problems,
    List<String> schemaDifferences) {
  /**
   * The counts of one table.
   *
   * @param inTransitRowCount rows that were compared only between offices with the same changes
   * @param undecidedRowCount rows whose losers differ while too many changes are in transit to tell
   *     whether that is a fault
   * @param complete false if there may be more than {@code differingRowCount} differing rows
   */
  public record TableResult(
      String table,
      long rowCount,
      long inTransitRowCount,
      long differingRowCount,
      long undecidedRowCount,
      boolean complete) {
    /** Adds what the comparison of a partial office has found. */
    TableResult addDifferences(TableResult other) {
      return new TableResult(
          table,
          rowCount,
          Math.max(inTransitRowCount, other.inTransitRowCount),
          differingRowCount + other.differingRowCount,
          undecidedRowCount + other.undecidedRowCount,
          complete && other.complete);
    }
  }

  /**
   * A row that differs.
   *
   * @param repair what the repair did or would do, if one was requested
   */
  public record Difference(
      String table, JsonNode key, List<Copy> copies, @Nullable String repair) {}

  public String formatText() {
    StringBuilder text = new StringBuilder();
    TextTable table = new TextTable("TABLE", "ROWS", "IN TRANSIT", "DIFFERING");
    for (TableResult result : tables) {
      if (!result.table().startsWith("rowship.") || result.differingRowCount() > 0) {
        table.addRow(
            result.table(),
            Units.formatCount(result.rowCount()),
            Units.formatCount(result.inTransitRowCount()),
            (result.complete() ? "" : "at least ") + Units.formatCount(result.differingRowCount()));
      }
    }
    text.append(table.toString().stripTrailing()).append("\n\n");
    for (Difference difference : differences) {
      appendLine(text, difference.table() + " " + difference.key());
      difference
          .copies()
          .forEach(
              copy ->
                  appendLine(
                      text, "  " + String.join(", ", copy.offices()) + ": " + copy.content()));
      if (difference.repair() != null) {
        appendLine(text, "  " + difference.repair());
      }
    }
    schemaDifferences.forEach(difference -> appendLine(text, difference));
    problems.forEach(
        problem -> appendLine(text, problem.office() + " was not compared: " + problem.cause()));

    if (repairedCopyCount > 0) {
      appendLine(
          text,
          "Copies of rows that %s replaced: %s. The conflict log keeps their values with the kind 'repair'."
              .formatted(dryRun ? "would be" : "were", Units.formatCount(repairedCopyCount)));
    }
    return text.append(formatSummary()).toString();
  }

  public String formatSummary() {
    if (identical) {
      return "All %s copies are identical (%s)."
          .formatted(offices.size(), Units.formatSeconds(elapsedSeconds));
    }
    return "Differing rows: %s%s. Offices not compared: %s.%s%s"
        .formatted(
            tables.stream().allMatch(TableResult::complete) ? "" : "at least ",
            Units.formatCount(tables.stream().mapToLong(TableResult::differingRowCount).sum()),
            problems.isEmpty()
                ? "none"
                : String.join(", ", problems.stream().map(Problem::office).toList()),
            schemaDifferences.isEmpty()
                ? ""
                : " Schema differences: " + schemaDifferences.size() + ".",
            countUndecidedRows(tables) == 0
                ? ""
                : " Undecided rows: "
                    + Units.formatCount(countUndecidedRows(tables))
                    + ". Too many changes are in transit to compare their losers; run 'rowship wait' and repeat the command.");
  }

  static long countUndecidedRows(List<TableResult> tables) {
    return tables.stream().mapToLong(TableResult::undecidedRowCount).sum();
  }

  private static void appendLine(StringBuilder text, String line) {
    text.append(TextTable.escapeControls(line)).append('\n');
  }
}
