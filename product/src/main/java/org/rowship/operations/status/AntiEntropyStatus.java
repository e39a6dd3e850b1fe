package org.rowship.operations.status;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What one office's background comparisons with its neighbors have found.
 *
 * @param repairedRows the rows that they have changed at this office since its installation
 */
public record AntiEntropyStatus(long repairedRows, List<Neighbor> neighbors) {
  /**
   * The last complete comparison with one neighbor.
   *
   * @param pending whether another one is due or running
   * @param ageSeconds the time since it ended; null if there was none
   * @param differingRows the rows that it could not repair
   * @param differences one sentence for each table with such rows, and for each schema difference
   * @param lastError why the last step of the pending comparison failed
   * @param comparedRows the progress of a pending comparison that {@code rowship wait} waits for;
   *     otherwise null, and before format 5
   */
  public record Neighbor(
      String name,
      boolean pending,
      @Nullable Long ageSeconds,
      long differingRows,
      List<String> differences,
      @Nullable String lastError,
      @Nullable Long comparedRows) {}

  /** Describes the progress of each comparison that {@code rowship wait} waits for. */
  public List<String> describeUrgentComparisons() {
    return neighbors.stream()
        .filter(neighbor -> neighbor.comparedRows() != null)
        .sorted(Comparator.comparing(Neighbor::name))
        .map(
            neighbor ->
                String.format(
                        Locale.ROOT,
                        "%s: %,d rows so far",
                        neighbor.name(),
                        neighbor.comparedRows())
                    + (neighbor.lastError() == null ? "" : " (" + neighbor.lastError() + ")"))
        .toList();
  }
}
