package org.rowship.operations.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.operations.merge.MergeStatus;

/**
 * What an office measures in its database and its files. A value that is unknown is null.
 *
 * @param sessionSeconds the time since the agent connected to its database
 * @param queryWaitSeconds for how long the database has not answered a short query
 * @param certificateSecondsLeft until the office's certificate expires
 * @param authoritySecondsLeft until the authority's certificate expires
 * @param merge null except at the head office
 * @param hasUnadoptedRows whether rows are set aside and wait for {@code rowship office adopt}
 * @param waitObstacles why {@code rowship wait} cannot pass here, whatever has been delivered
 * @param warnings sentences, which an office before format 4 omits
 */
public record OfficeHealth(
    long sessionSeconds,
    long queryWaitSeconds,
    @Nullable Long retainedWalBytes,
    @Nullable Long certificateSecondsLeft,
    @Nullable Long authoritySecondsLeft,
    @Nullable MergeStatus merge,
    List<Wait> waits,
    boolean hasUnadoptedRows,
    @Nullable List<String> waitObstacles,
    @Nullable List<String> warnings) {
  /** A report of format 3 has no {@code waitObstacles}. */
  public List<String> listWaitObstacles() {
    return waitObstacles == null ? List.of() : waitObstacles;
  }

  static final int UNRESPONSIVE_SECONDS = 5;

  /** Work that does not proceed. {@code cause} is a sentence. */
  public record Wait(long seconds, String cause) {}
}
