package org.rowship.operations.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.token.TokenCall;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.shipping.LinkLoad;
import org.rowship.storage.log.TransactionProgress;

/**
 * What one office measured about itself. It holds durations and no points in time, so clocks need
 * not agree. An office of format version 1 omits the nullable components.
 *
 * @param suspendingIds the offices that this one must catch up with before it uses its tokens
 * @param tokenCalls the oldest waiting calls
 * @param apply the changes that are received but not yet visible
 * @param largeTransactions those that are being applied
 * @param route null from an office before format 4
 */
record OfficeReport(
    int officeId,
    boolean hasRows,
    List<Integer> suspendingIds,
    @Nullable List<TokenCall> tokenCalls,
    Backlog apply,
    @JsonProperty("blocked_lanes") List<BlockedChannel> blockedChannels,
    List<Link> links,
    @Nullable AntiEntropyStatus antiEntropy,
    @Nullable List<TransactionProgress> largeTransactions,
    @Nullable OfficeHealth health,
    @Nullable RouteStatus route) {

  /**
   * @param bytes their stored size; 0 for the apply backlog
   * @param lagMillis the age of the oldest change
   * @param drainRate rows a second by which the backlog shrinks; negative if it grows
   * @param doneRows the part of {@code rows} that unfinished large transactions have processed
   */
  record Backlog(long rows, long bytes, long lagMillis, long drainRate, long doneRows) {
    static final Backlog EMPTY = new Backlog(0, 0, 0, 0, 0);
  }

  record BlockedChannel(int officeId, long blockedMillis, String cause) {}

  /**
   * @param outgoing the changes that the peer has not acknowledged
   * @param rowRate rows sent a second
   * @param byteRate bytes sent a second
   * @param overload null unless the link is too slow for what this office has to send
   * @param transfer the snapshot transfer from the peer
   * @param largeTransactions those that are being sent
   * @param unansweredMillis for how long the peer has not answered a request for reports
   */
  record Link(
      int peerId,
      boolean connected,
      @Nullable Long idleMillis,
      @Nullable String lastError,
      Backlog outgoing,
      long rowRate,
      long byteRate,
      @JsonInclude(JsonInclude.Include.NON_NULL) LinkLoad.@Nullable Overload overload,
      OfficeStatus.@Nullable SnapshotTransfer transfer,
      @Nullable List<TransactionProgress> largeTransactions,
      long unansweredMillis) {
    /**
     * A paused agent or a cut would have closed the link by then, and an overloaded link delivers
     * messages. Only heartbeats arrive from an agent that waits for its database.
     */
    boolean deliversOnlyHeartbeats() {
      return hasOverdueResponse()
          && idleMillis != null
          && idleMillis
              >= ReportSet.MAX_RESPONSE_TIME
                  .plusSeconds(OfficeHealth.UNRESPONSIVE_SECONDS)
                  .toMillis();
    }

    /** A cut link stays connected for some seconds, while the reports behind it become stale. */
    boolean mayBeCut() {
      return hasOverdueResponse()
          || (idleMillis != null
              && Math.min(idleMillis, unansweredMillis)
                  >= OfficeHealth.UNRESPONSIVE_SECONDS * 1000);
    }

    boolean hasOverdueResponse() {
      return connected && unansweredMillis >= ReportSet.MAX_RESPONSE_TIME.toMillis();
    }
  }

  /** A report and the time since its office measured it. */
  record Aged(long ageMillis, OfficeReport report) {}

  /** The JSON root of several reports. */
  record Batch(List<Aged> reports) {}

  boolean hasUnresponsiveDatabase() {
    return health != null && health.queryWaitSeconds() >= OfficeHealth.UNRESPONSIVE_SECONDS;
  }

  @Nullable Link findLink(int peerId) {
    return links.stream().filter(link -> link.peerId() == peerId).findFirst().orElse(null);
  }
}
