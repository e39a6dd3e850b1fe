package org.rowship.core.token;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * Decides when the head office may revoke the tokens of retired offices. A revocation outranks the
 * holder's edits, so the head office first applies those that any reachable office has. {@link
 * StaleRevocation} restores the edits that an unreachable office delivers later.
 */
public final class RevocationGate {
  /** An office without a link to the head office is unreachable after this much silence. */
  public static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  private static final long REQUEST_INTERVAL_NANOS = 1_000_000_000;

  private final AssumedAuthority authority;
  private final Set<Integer> retiredIds;
  private final List<Integer> reporterIds;
  private final Map<Integer, VersionVector> heldById = new HashMap<>();
  private final Map<Integer, Long> requestNanosById = new HashMap<>();

  /** The time of each office's first request since its last answer. */
  private final Map<Integer, Long> silenceStartNanosById = new HashMap<>();

  /** A further retirement needs a new gate, so that each answer follows it. */
  public RevocationGate(Topology topology, Set<Integer> retiredIds) {
    this.retiredIds = Set.copyOf(retiredIds);
    int headId = topology.getHead().id();
    authority = new AssumedAuthority(headId, topology);
    // A partial office states changes whose rows it cannot deliver.
    reporterIds =
        topology.getActiveOffices().stream()
            .filter(office -> office.id() != headId && !office.isPartial())
            .map(Office::id)
            .toList();
  }

  public Set<Integer> getRetiredIds() {
    return retiredIds;
  }

  /** Returns the offices to ask now. One that is ahead is asked again, since it can fail. */
  public List<Integer> takeDueIds(VersionVector applied, long nowNanos) {
    List<Integer> dueIds = new ArrayList<>();
    for (int id : reporterIds) {
      VersionVector held = heldById.get(id);
      Long requestNanos = requestNanosById.get(id);
      long intervalNanos =
          isSilent(id, nowNanos) ? ANSWER_TIMEOUT.toNanos() : REQUEST_INTERVAL_NANOS;
      if ((held == null || !authority.isCurrent(held, applied))
          && (requestNanos == null || nowNanos - requestNanos >= intervalNanos)) {
        requestNanosById.put(id, nowNanos);
        silenceStartNanosById.putIfAbsent(id, nowNanos);
        dueIds.add(id);
      }
    }
    return dueIds;
  }

  /** The first answer is sufficient, unless a later one shows that the office has lost changes. */
  public void recordAnswer(int officeId, VersionVector held) {
    silenceStartNanosById.remove(officeId);
    heldById.merge(officeId, held.filterOffices(retiredIds::contains), VersionVector::intersect);
  }

  /**
   * Returns the retired offices whose tokens may be revoked now.
   *
   * @param connectedIds the offices with an open link, which are reachable however slow it is
   * @param logged the head office's changes, read before {@code applied}
   */
  public Set<Integer> findRevocableIds(
      Collection<Integer> connectedIds,
      VersionVector logged,
      VersionVector applied,
      long nowNanos) {
    VersionVector missing = authority.findMissingChanges(logged, applied);
    for (int id : reporterIds) {
      VersionVector held = heldById.get(id);
      if (isSilent(id, nowNanos) && !connectedIds.contains(id)) {
        continue;
      } else if (held == null) {
        return Set.of();
      }
      missing = missing.union(authority.findMissingChanges(held, applied));
    }
    Set<Integer> revocableIds = new HashSet<>(retiredIds);
    revocableIds.removeAll(missing.countByOffice().keySet());
    return revocableIds;
  }

  private boolean isSilent(int officeId, long nowNanos) {
    Long startNanos = silenceStartNanosById.get(officeId);
    return startNanos != null && nowNanos - startNanos >= ANSWER_TIMEOUT.toNanos();
  }
}
