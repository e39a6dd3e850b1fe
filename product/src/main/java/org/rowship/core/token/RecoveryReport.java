package org.rowship.core.token;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * An office's answer to a suspended office.
 *
 * @param sessionId changes whenever the office may have lost changes, also by a crash that keeps
 *     its origin
 * @param isResumed whether the office has recovered all that it had before such a loss
 * @param settledMoveIds the moves and the replaced rows of fallbacks whose ended links carried
 *     nothing that its disk lacks
 * @param links as of before {@code versionVector}; null from format 3, which has no fallbacks
 * @param hasHeadChanges whether it has at least recovered the head office's and the retired
 *     offices' changes; false from format 4
 */
public record RecoveryReport(
    long sessionId,
    boolean isResumed,
    Set<Long> settledMoveIds,
    @JsonProperty("knowledge") VersionVector versionVector,
    @Nullable LinkPeers links,
    boolean hasHeadChanges) {
  public RecoveryReport {
    hasHeadChanges |= isResumed;
  }

  public RecoveryReport(
      long sessionId,
      boolean isResumed,
      Set<Long> settledMoveIds,
      VersionVector versionVector,
      @Nullable LinkPeers links) {
    this(sessionId, isResumed, settledMoveIds, versionVector, links, false);
  }

  public RecoveryReport(
      long sessionId, boolean isResumed, Set<Long> settledMoveIds, VersionVector versionVector) {
    this(sessionId, isResumed, settledMoveIds, versionVector, null);
  }

  /**
   * Returns whether the office {@code officeId} of this report can still read changes from a link
   * to an earlier session of {@code peerId}, which has since lost them. A request that takes
   * another route can pass them in the socket.
   *
   * @param peerReport one that precedes this report
   */
  public boolean hasStaleLink(int officeId, int peerId, RecoveryReport peerReport) {
    return !peerReport.isResumed
        && links != null
        && peerReport.links != null
        && links.openIds().contains(peerId)
        && !peerReport.links.handshakeIds().contains(officeId);
  }
}
