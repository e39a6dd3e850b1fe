package org.rowship.operations.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;

/**
 * One office and the link to its parent.
 *
 * @param depth 0 for the head office
 * @param reachable whether each link from the reporting office to this one is connected; if not,
 *     the values that this office measures are the last known ones
 * @param reportAgeSeconds the age of those values; null if there are none
 * @param link null for the head office
 * @param applyBacklogRows changes that the office has received but not applied
 * @param lagSeconds the age of the oldest change that waits on the link or for the apply
 * @param secondsToConverge at the present rates; null if the backlog is not shrinking
 * @param tokensSuspendedBy the offices that this one has not caught up with since its database
 *     started
 * @param tokenCalls the oldest calls that have waited for a token for at least a second
 * @param release the last known one, or null
 * @param antiEntropy null if it is unknown
 */
public record OfficeStatus(
    int id,
    String name,
    @Nullable String parent,
    int depth,
    boolean reachable,
    @Nullable Double reportAgeSeconds,
    @Nullable Boolean hasRows,
    @Nullable Link link,
    long applyBacklogRows,
    double applyLagSeconds,
    double lagSeconds,
    Bottleneck bottleneck,
    @Nullable Double secondsToConverge,
    @JsonProperty("state_transfers") List<SnapshotTransfer> snapshotTransfers,
    @JsonProperty("blocked_lanes") List<BlockedChannel> blockedChannels,
    List<String> tokensSuspendedBy,
    List<TokenCall> tokenCalls,
    @Nullable String release,
    @Nullable AntiEntropyStatus antiEntropy) {

  /** {@code UNKNOWN} if neither end of the link is reachable. */
  public enum LinkState {
    CONNECTED,
    DISCONNECTED,
    UNKNOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What delays the office's changes. */
  public enum Bottleneck {
    NONE,
    LINK_DOWN,
    NETWORK,
    APPLY,
    BLOCKED;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code lastContactSeconds} is null if there was none since the nearer agent started. */
  public record Link(
      LinkState state,
      @Nullable Double lastContactSeconds,
      @Nullable String lastError,
      Direction fromParent,
      Direction toParent) {}

  /** The changes that one end of a link has and the other has not acknowledged. */
  public record Direction(
      long backlogRows,
      long backlogBytes,
      double lagSeconds,
      long rowsPerSecond,
      long bytesPerSecond) {}

  /**
   * A snapshot transfer to this office.
   *
   * @param totalBytes 0 before the first part. The totals are estimates until the state is built
   * @param secondsLeft until the state is merged
   */
  public record SnapshotTransfer(
      String source,
      long totalBytes,
      long receivedBytes,
      long totalRows,
      long mergedRows,
      @Nullable Double secondsLeft) {}

  /** Why the changes of {@code origin} cannot be applied at this office. */
  public record BlockedChannel(String origin, double blockedSeconds, String cause) {}

  /** Returns the rows that wait on the link, in either direction, or for the apply. */
  public long countBacklogRows() {
    return applyBacklogRows
        + (link == null ? 0 : link.fromParent().backlogRows() + link.toParent().backlogRows());
  }
}
