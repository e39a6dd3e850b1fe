package org.rowship.core.route;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Chooses one office's uplink among its candidates. Shipping is safe on any route, so a wrong
 * choice costs only a handshake. One thread uses it.
 *
 * <p>A candidate is usable if it is responsive, and its path omits this office and ends at a root
 * that ranks before it. So the offices that cannot reach the head office join below the first of
 * them, and no loop lasts. Without a usable candidate, the uplink is the parent. An office without
 * rows advertises no path, so it can take them from any root.
 */
public final class RouteSelector {
  /** How often each end of a connection states its flushed version vector. */
  public static final Duration STATEMENT_INTERVAL = Duration.ofSeconds(5);

  /** What a responsive candidate has last stated. */
  public record Offer(List<Integer> path, VersionVector flushed) {}

  private record Target(int uplinkId, int rootId) {}

  private final int officeId;
  private final RouteDelays delays;
  private final StatedVectors vectors = new StatedVectors();
  private final FailbackDamping damping = new FailbackDamping();
  private List<Integer> candidateIds = List.of();
  private int parentId = Office.NONE;
  private int uplinkId = Office.NONE;
  private long changeCount;
  private Map<Integer, Offer> usableOffers = Map.of();
  private boolean hasRows;
  private boolean isServing;
  private @Nullable Target target;
  private Duration targetTime = Duration.ZERO;
  private @Nullable Duration failbackTimeLeft;

  public RouteSelector(int officeId, RouteDelays delays) {
    this.officeId = officeId;
    this.delays = delays;
  }

  /**
   * Must be called several times a second, and whenever an offer changes.
   *
   * @param offers by the IDs of the candidates that are responsive in both directions
   * @param now from a monotonic clock
   */
  public void selectUplink(
      Topology topology, OfficeState state, Map<Integer, Offer> offers, Duration now) {
    updateCandidates(topology);
    hasRows = state.hasRows();
    isServing = state.hasRows() && state.isDatabaseResponsive();
    usableOffers =
        Map.copyOf(
            Maps.filterEntries(
                offers,
                entry ->
                    candidateIds.contains(entry.getKey())
                        && isUsable(entry.getValue().path(), topology)));
    vectors.recordVectors(Maps.transformValues(usableOffers, Offer::flushed), now);
    int bestId = findBestCandidate(topology, offers);
    Target next = new Target(bestId, findRootId(bestId));
    if (!next.equals(target)) {
      target = next;
      targetTime = now;
    }
    failbackTimeLeft = null;
    if (bestId != uplinkId) {
      switchIfDue(bestId, state.isTransferring(), now);
    }
  }

  /** Returns the offices to stay connected to, the parent first. */
  public List<Integer> getCandidateIds() {
    return candidateIds;
  }

  /** Returns {@link Office#NONE} at the head office. */
  public int getUplinkId() {
    return uplinkId;
  }

  public boolean hasUsableUplink() {
    return usableOffers.containsKey(uplinkId);
  }

  /** Returns the path for an {@link Advertisement}. */
  public List<Integer> getPath() {
    List<Integer> path = new ArrayList<>();
    if (isServing) {
      path.add(officeId);
      Offer offer = usableOffers.get(uplinkId);
      path.addAll(offer == null ? List.of() : offer.path());
    }
    return path;
  }

  /** Returns whether {@code candidateId} could take over without delaying any change. */
  public boolean isReady(int candidateId) {
    return vectors.isCurrent(candidateId);
  }

  public RouteStatus createStatus(List<RouteStatus.Candidate> candidates) {
    return new RouteStatus(
        uplinkId,
        findRootId(uplinkId),
        failbackTimeLeft == null ? null : failbackTimeLeft.toMillis() / 1000.0,
        changeCount,
        candidates);
  }

  /** An office follows a move at once. */
  private void updateCandidates(Topology topology) {
    candidateIds = topology.getCandidateIds(officeId);
    if (topology.getParentId(officeId) != parentId || !candidateIds.contains(uplinkId)) {
      parentId = topology.getParentId(officeId);
      uplinkId = parentId;
    }
  }

  private boolean isUsable(List<Integer> path, Topology topology) {
    return !path.isEmpty()
        && !path.contains(officeId)
        && (!hasRows || topology.getRank(path.get(path.size() - 1)) < topology.getRank(officeId));
  }

  /** Returns this office's ID if {@code candidateId} is unusable. */
  private int findRootId(int candidateId) {
    Offer offer = usableOffers.get(candidateId);
    return offer == null ? officeId : offer.path().get(offer.path().size() - 1);
  }

  private int findBestCandidate(Topology topology, Map<Integer, Offer> offers) {
    if (!hasRows && uplinkId == parentId && offers.containsKey(parentId)) {
      // Offices that start together would otherwise all copy from the first hub that has rows.
      return parentId;
    } else if (usableOffers.isEmpty()) {
      // A parent without rows needs its children's, and a fallback may need this office as its
      // uplink. A fallback that is only reconnecting keeps its turn.
      return offers.containsKey(parentId) || offers.containsKey(uplinkId) ? parentId : uplinkId;
    }
    int bestId =
        usableOffers.keySet().stream()
            .min(
                Comparator.<Integer>comparingInt(id -> topology.getRank(findRootId(id)))
                    .thenComparing(id -> !vectors.isCurrent(id))
                    .thenComparingInt(candidateIds::indexOf))
            .orElseThrow();
    // A backlog alone is no reason to leave: it would move the load to the office that sends it.
    boolean isFailback =
        vectors.isCurrent(bestId) && candidateIds.indexOf(bestId) < candidateIds.indexOf(uplinkId);
    return hasUsableUplink() && findRootId(bestId) == findRootId(uplinkId) && !isFailback
        ? uplinkId
        : bestId;
  }

  private void switchIfDue(int bestId, boolean isTransferring, Duration now) {
    boolean isFailback = hasUsableUplink() && findRootId(bestId) == findRootId(uplinkId);
    Duration delay;
    if (isFailback) {
      delay = delays.failback().multipliedBy(damping.getFactor());
    } else if (hasUsableUplink()) {
      delay = delays.getRootDelay();
    } else if (!hasRows && bestId != parentId) {
      // A switch starts the first copy again.
      delay = delays.failback();
    } else {
      delay = bestId == parentId && !usableOffers.isEmpty() ? Duration.ZERO : delays.failover();
    }
    Duration timeLeft = targetTime.plus(delay).minus(now);
    if (timeLeft.compareTo(Duration.ZERO) > 0 || (isFailback && isTransferring)) {
      failbackTimeLeft = !isFailback ? null : timeLeft.isNegative() ? Duration.ZERO : timeLeft;
      return;
    } else if (isFailback) {
      damping.recordFailback(now);
    } else {
      damping.recordFailover(now);
    }
    uplinkId = bestId;
    changeCount++;
  }
}
