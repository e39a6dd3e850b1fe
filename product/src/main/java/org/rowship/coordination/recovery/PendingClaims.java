package org.rowship.coordination.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.VersionVector;

/**
 * Tracks the changes of a neighbor that this office has lost, and that another neighbor claims. The
 * first neighbor learns of those claims, and checks them like the ones in this office's hello. If
 * it cannot prove them, only one link at a time may deliver those IDs. It is thread-safe.
 */
final class PendingClaims {
  /** A snapshot's merge can itself be waiting for a migration that the refused link would bring. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofMinutes(5);

  /** What a neighbor's last hello claims, and its own origins with unproven changes. */
  private record Claims(VersionVector logged, Set<Long> disputedOrigins) {}

  private final HistoryContext context;
  private final LinkBaselines baselines;
  private final Map<Integer, Claims> claimsByPeerId = new TreeMap<>();

  /** The claims that this office's hello has stated on each open link. */
  private final Map<Integer, VersionVector> statedByPeerId = new TreeMap<>();

  private final Map<Integer, Long> refusedAtNanosByPeerId = new TreeMap<>();
  private final Set<Integer> admittedPeerIds = new TreeSet<>();
  private final Set<Integer> outdatedPeerIds = ConcurrentHashMap.newKeySet();

  /**
   * The disputed IDs that a partial office claims and another one delivers. The first delivers only
   * its own changes, so its link stays open until the log has some of these IDs to compare.
   */
  private final Map<Integer, VersionVector> deferredByPeerId = new ConcurrentHashMap<>();

  PendingClaims(HistoryContext context, LinkBaselines baselines) {
    this.context = context;
    this.baselines = baselines;
  }

  /** Returns the claims for a new link's hello. */
  synchronized VersionVector stateClaims(int peerId) {
    VersionVector claims = collectClaims(peerId);
    statedByPeerId.put(peerId, claims);
    outdatedPeerIds.remove(peerId);
    return claims;
  }

  /** Returns whether another open link has yet to learn of the claims in {@code hello}. */
  synchronized boolean recordClaims(int peerId, Message.Hello hello) {
    Set<Long> disputedOrigins =
        hello.history().samples().stream()
            .filter(sample -> !sample.hasEditTime() && sample.id().getOfficeId() == peerId)
            .map(sample -> sample.id().origin())
            .collect(Collectors.toSet());
    claimsByPeerId.put(peerId, new Claims(hello.logged(), disputedOrigins));
    statedByPeerId.forEach(
        (otherId, stated) -> {
          if (otherId != peerId && !stated.containsAll(collectClaims(otherId))) {
            outdatedPeerIds.add(otherId);
          }
        });
    return outdatedPeerIds.stream().anyMatch(id -> id != peerId);
  }

  synchronized void deleteClaims(int peerId) {
    claimsByPeerId.remove(peerId);
  }

  /**
   * Returns false while an open link or a received snapshot is delivering disputed IDs that {@code
   * peerId} claims too. A later handshake compares them with what this office then has.
   */
  synchronized boolean tryAdmitLink(int peerId) {
    long nowNanos = context.ticker().read();
    if (hasDisputedDelivery(peerId)
        && nowNanos - refusedAtNanosByPeerId.computeIfAbsent(peerId, id -> nowNanos)
            < ADMISSION_TIMEOUT.toNanos()) {
      return false;
    }
    refusedAtNanosByPeerId.remove(peerId);
    for (int otherId : Sets.filter(admittedPeerIds, this::isPartial)) {
      VersionVector disputed = findDisputedIds(peerId, otherId);
      if (isPartial(peerId)) {
        deferredByPeerId.merge(peerId, disputed.filterOffice(otherId), VersionVector::union);
        deferredByPeerId.merge(otherId, disputed.filterOffice(peerId), VersionVector::union);
      } else if (!disputed.isEmpty()) {
        // A full office does not wait for a partial one, whose snapshot can wait for its changes.
        outdatedPeerIds.add(otherId);
      }
    }
    admittedPeerIds.add(peerId);
    return true;
  }

  boolean isOutdated(int peerId) {
    VersionVector deferred = deferredByPeerId.get(peerId);
    return outdatedPeerIds.contains(peerId)
        || (deferred != null && !deferred.intersect(context.log().getLogged()).isEmpty());
  }

  synchronized void recordClosedLink(int peerId) {
    statedByPeerId.remove(peerId);
    admittedPeerIds.remove(peerId);
    deferredByPeerId.remove(peerId);
    outdatedPeerIds.remove(peerId);
  }

  private boolean hasDisputedDelivery(int peerId) {
    Claims claims = claimsByPeerId.get(peerId);
    if (claims == null) {
      return false;
    }
    VersionVector missing = subtractKnown(claims.logged());
    VersionVector unmerged =
        missing
            .intersect(context.office().getSnapshotVersionVector())
            .subtract(baselines.getBaseline(peerId));
    return !unmerged.filterOffices(id -> id != peerId && claimsByPeerId.containsKey(id)).isEmpty()
        || admittedPeerIds.stream()
            .anyMatch(
                otherId -> !isPartial(otherId) && !findDisputedIds(peerId, otherId).isEmpty());
  }

  /**
   * Returns the IDs that this office lacks, that both neighbors claim and that one has not proved.
   */
  private VersionVector findDisputedIds(int peerId, int otherId) {
    Claims claims = claimsByPeerId.get(peerId);
    Claims other = claimsByPeerId.get(otherId);
    return claims == null || other == null
        ? VersionVector.EMPTY
        : subtractKnown(claims.logged())
            .intersect(other.logged())
            .filterOrigins(Sets.union(claims.disputedOrigins(), other.disputedOrigins())::contains);
  }

  private boolean isPartial(int peerId) {
    return context.office().getTopology().isPartial(peerId);
  }

  private VersionVector collectClaims(int peerId) {
    return Maps.filterKeys(claimsByPeerId, id -> id != peerId).values().stream()
        .map(claims -> subtractKnown(claims.logged().filterOffice(peerId)))
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  /** What this office had acknowledged before it lost it needs no second check. */
  private VersionVector subtractKnown(VersionVector changes) {
    return changes.subtract(context.log().getLogged()).subtract(baselines.getRedeliveredChanges());
  }
}
