package org.rowship.core.promotion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rowship.core.token.AssumedAuthority;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.version.VersionVector;

/**
 * Decides when an office has all that the destroyed offices have shipped. It asks, in rounds, each
 * office that the {@link RecoveryScope} finds behind them. A majority would not do, because a
 * single hub can have the last grant.
 */
public final class FenceRounds {
  /** A destroyed office vouches for nothing, so the search follows all links that it ever had. */
  private static final RecoveryReport DESTROYED =
      new RecoveryReport(0, false, Set.of(), VersionVector.EMPTY);

  private final int officeId;
  private final Set<Integer> destroyedIds;
  private final Map<Integer, RecoveryReport> earlierReports = new HashMap<>();
  private Set<Integer> requiredIds = Set.of();

  /**
   * The result of one round.
   *
   * @param silentIds the required offices that were asked and have not answered
   * @param aheadIds those that have a change or a migration that this office must get first
   * @param isStable whether each required office has answered, in a session that an earlier round
   *     has seen. Otherwise a change could have passed to an office that had answered already, and
   *     then been lost at its sender. A link to a sender's earlier session can still hold such a
   *     change
   */
  public record Progress(List<Integer> silentIds, List<Integer> aheadIds, boolean isStable) {
    public boolean isComplete() {
      return isStable && aheadIds.isEmpty();
    }
  }

  public FenceRounds(int officeId, Set<Integer> destroyedIds) {
    this.officeId = officeId;
    this.destroyedIds = Set.copyOf(destroyedIds);
  }

  public Set<Integer> getDestroyedIds() {
    return destroyedIds;
  }

  /** Returns the offices to ask in the next round, including this one. */
  public Set<Integer> getRequiredIds() {
    Set<Integer> ids = new TreeSet<>(requiredIds);
    ids.add(officeId);
    return ids;
  }

  /**
   * Takes the answers to one round, whose requests followed the previous call.
   *
   * @param applied this office's changes, read before {@code scope}
   * @param migrationVersion this office's last migration
   */
  public Progress recordRound(
      Map<Integer, FenceReport> reports,
      VersionVector applied,
      int migrationVersion,
      RecoveryScope scope) {
    Set<Integer> askedIds = getRequiredIds();
    Map<Integer, RecoveryReport> recoveries = new HashMap<>();
    reports.forEach((id, report) -> recoveries.put(id, report.recovery()));
    destroyedIds.forEach(id -> recoveries.put(id, DESTROYED));
    requiredIds = new HashSet<>(scope.findRequiredIds(officeId, recoveries));
    requiredIds.removeAll(destroyedIds);
    Set<Integer> silentIds = new TreeSet<>();
    Set<Integer> aheadIds = new TreeSet<>();
    AssumedAuthority authority = new AssumedAuthority(officeId, scope.topology(), destroyedIds);
    boolean isStable = true;
    for (int id : getRequiredIds()) {
      FenceReport report = reports.get(id);
      if (report == null) {
        isStable = false;
        if (askedIds.contains(id)) {
          silentIds.add(id);
        }
        continue;
      }
      isStable &= isStable(id, report.recovery());
      VersionVector held = report.recovery().versionVector();
      if (id == officeId) {
        // Its applications keep committing.
        held = held.filterOffices(authorId -> authorId != officeId);
      }
      if (report.migrationVersion() > migrationVersion || !authority.isCurrent(held, applied)) {
        aheadIds.add(id);
      }
    }
    reports.forEach((id, report) -> earlierReports.put(id, report.recovery()));
    return new Progress(List.copyOf(silentIds), List.copyOf(aheadIds), isStable);
  }

  private boolean isStable(int reporterId, RecoveryReport report) {
    RecoveryReport earlier = earlierReports.get(reporterId);
    return earlier != null
        && earlier.sessionId() == report.sessionId()
        && earlierReports.entrySet().stream()
            .filter(peer -> requiredIds.contains(peer.getKey()) || peer.getKey() == officeId)
            .noneMatch(peer -> report.hasStaleLink(reporterId, peer.getKey(), peer.getValue()));
  }
}
