package org.rowship.operations.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.shipping.LinkLoad;
import org.rowship.core.subset.Subscription;

/**
 * One office and the link to its uplink, which is its parent unless it uses a fallback.
 *
 * @param routeRoot the office at which its chain of working uplinks ends
 * @param failbackInSeconds the time until it returns to a preferred uplink, if that is pending
 * @param uplinkChanges since its agent connected to its database
 * @param parentError why it has no connection to its parent while it uses a fallback
 * @param depth 0 for the head office
 * @param reachable whether each link from the reporting office to this one is connected
 * @param current whether it has a recent report. If not, what only this office can measure is null
 *     or empty
 * @param reportAgeSeconds the age of its last report; null if there is none
 * @param hasRows by its last report
 * @param link null for the head office
 * @param applyBacklogRows changes that the office has received but not applied
 * @param lagSeconds the age of the oldest change that waits on the link or for the apply. If a part
 *     is unknown, it is a lower bound above 0, or null
 * @param secondsToConverge at the present rates; null if the backlog is not shrinking
 * @param tokensSuspendedBy the offices that this one has not caught up with since its database
 *     started
 * @param tokenCalls the oldest calls that have waited for a token for at least a second
 * @param release the last known one, or null
 * @param antiEntropy null if it is unknown
 * @param subscription null for a full office
 */
public record OfficeStatus(
    int id,
    String name,
    @Nullable String parent,
    @Nullable String uplink,
    @Nullable String routeRoot,
    @Nullable Double failbackInSeconds,
    @Nullable Long uplinkChanges,
    @Nullable String parentError,
    List<Fallback> fallbacks,
    int depth,
    boolean reachable,
    boolean current,
    DatabaseState database,
    @Nullable Double reportAgeSeconds,
    @Nullable Boolean hasRows,
    @Nullable Link link,
    @Nullable Long applyBacklogRows,
    @Nullable Double applyLagSeconds,
    @Nullable Double lagSeconds,
    Bottleneck bottleneck,
    @Nullable Double secondsToConverge,
    @JsonProperty("state_transfers") List<SnapshotTransfer> snapshotTransfers,
    @JsonProperty("blocked_lanes") List<BlockedChannel> blockedChannels,
    List<String> tokensSuspendedBy,
    List<TokenCall> tokenCalls,
    @Nullable String release,
    @Nullable AntiEntropyStatus antiEntropy,
    List<LargeTransaction> largeTransactions,
    @Nullable OfficeHealth health,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Subscription subscription) {
  public OfficeStatus {
    // An agent of format version 1 omits the newer components, and sends last known values.
    if (database == null) {
      database = DatabaseState.UNKNOWN;
      current = reachable && reportAgeSeconds != null;
      tokenCalls = List.of();
      largeTransactions = List.of();
    }
    // An agent before format 4 omits the route.
    if (fallbacks == null) {
      uplink = parent;
      fallbacks = List.of();
    }
  }

  boolean usesFallback() {
    return !Objects.equals(uplink, parent);
  }

  /** An enum that JSON and text show in lower case. */
  public interface LowerCaseName {
    String name();

    @JsonValue
    default String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code DOWN} if the office's agent has closed its links for that reason. */
  public enum DatabaseState implements LowerCaseName {
    UP,
    UNRESPONSIVE,
    DOWN,
    UNKNOWN
  }

  /** {@code UNKNOWN} if neither end of the link is reachable. */
  public enum LinkState implements LowerCaseName {
    CONNECTED,
    DISCONNECTED,
    UNKNOWN
  }

  /** {@code BEHIND} if the fallback answers but lacks changes, or its database does not respond. */
  public enum FallbackState implements LowerCaseName {
    READY,
    BEHIND,
    UNREACHABLE,
    REFUSED,
    UNKNOWN;

    public boolean isDisconnected() {
      return this == UNREACHABLE || this == REFUSED;
    }
  }

  /** The office's connection to one of its fallbacks. */
  public record Fallback(String name, FallbackState state, @Nullable String lastError) {}

  /** What delays the office's changes. */
  public enum Bottleneck implements LowerCaseName {
    NONE,
    LINK_DOWN,
    NETWORK,
    APPLY,
    BLOCKED,
    DATABASE,
    NO_RESPONSE,
    UNKNOWN
  }

  /** {@code lastContactSeconds} is null if it is unknown. */
  public record Link(
      LinkState state,
      @Nullable Double lastContactSeconds,
      @Nullable String lastError,
      Direction fromParent,
      Direction toParent) {}

  /**
   * The changes that one end of a link has and the other has not acknowledged.
   *
   * @param overload null unless the link is known to be too slow for the current edit rate
   */
  public record Direction(
      @Nullable Long backlogRows,
      @Nullable Long backlogBytes,
      @Nullable Double lagSeconds,
      @Nullable Long rowsPerSecond,
      @Nullable Long bytesPerSecond,
      LinkLoad.@Nullable Overload overload) {
    static final Direction UNKNOWN = new Direction(null, null, null, null, null, null);
  }

  /**
   * A snapshot transfer to this office.
   *
   * @param totalBytes 0 before the first chunk. The totals are estimates until the snapshot is
   *     built
   * @param secondsLeft until the snapshot is merged
   * @param phase null if the office has format version 1
   * @param inPlaceReason why the tables are not exchanged
   * @param waitingFor what delays the table exchange
   */
  public record SnapshotTransfer(
      String source,
      long totalBytes,
      long receivedBytes,
      long totalRows,
      long mergedRows,
      @Nullable Double secondsLeft,
      @Nullable String phase,
      @Nullable String inPlaceReason,
      @Nullable String waitingFor) {}

  /**
   * {@code phase} is {@code receiving} from the parent, {@code sending} to it, or {@code applying}.
   */
  public record LargeTransaction(String origin, String phase, long totalRows, long doneRows) {}

  /** Why the changes of {@code origin} cannot be applied at this office. */
  public record BlockedChannel(String origin, double blockedSeconds, String cause) {}

  /** Returns whether the backlogs of the apply and of both directions of the link are known. */
  boolean hasKnownBacklog() {
    return streamBacklogRows().allMatch(Objects::nonNull);
  }

  long countKnownBacklogRows() {
    return streamBacklogRows().mapToLong(rows -> rows == null ? 0 : rows).sum();
  }

  private Stream<@Nullable Long> streamBacklogRows() {
    return Arrays.stream(
        link == null
            ? new @Nullable Long[] {applyBacklogRows}
            : new @Nullable Long[] {
              applyBacklogRows, link.fromParent().backlogRows(), link.toParent().backlogRows()
            });
  }
}
