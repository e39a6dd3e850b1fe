package org.rowship.operations.status;

import java.util.List;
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
   */
  public record Neighbor(
      String name,
      boolean pending,
      @Nullable Long ageSeconds,
      long differingRows,
      List<String> differences,
      @Nullable String lastError) {}
}
