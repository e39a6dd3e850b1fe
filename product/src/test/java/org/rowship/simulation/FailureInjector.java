package org.rowship.simulation;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rowship.core.segment.Mark;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Cuts links, restarts agents, crashes databases, replaces disks, deletes segments and moves
 * offices.
 */
final class FailureInjector {
  private final Environment environment;
  private final Network network;
  private final Map<Integer, Disk> backups = new HashMap<>();
  private Disk previousHeadDisk = new Disk();

  /** The saved changes that some disk held just after the last loss of data. */
  private Set<ChangeId> survivingIds = Set.of();

  FailureInjector(Environment environment, Network network) {
    this.environment = environment;
    this.network = network;
  }

  Set<ChangeId> getSurvivingIds() {
    return survivingIds;
  }

  void injectFailure(Agent agent) throws SQLException {
    int officeId = agent.getOfficeId();
    FakeDatabase database = agent.server.database;
    switch (environment.random().nextInt(13)) {
      case 0, 1, 2 -> crashDatabase(agent);
      case 3, 4 -> backups.put(officeId, database.recoverDisk(database.getUnflushedCount()));
      case 5 -> tryRestoreBackup(agent, backups.getOrDefault(officeId, database.durable));
      case 6 ->
          tryReplaceDisk(agent, environment.isOneIn(2) ? new Disk() : database.durable, false);
      default -> injectLosslessFailure(agent);
    }
  }

  void injectLosslessFailure(Agent agent) throws SQLException {
    int officeId = agent.getOfficeId();
    switch (environment.random().nextInt(6)) {
      case 0, 1 ->
          network.getLinkEnds(officeId).stream()
              .filter(end -> environment.isOneIn(2))
              .forEach(end -> end.close("the link is cut"));
      case 2 -> network.startAgent(agent.server, new ContinuityProof());
      case 3 -> agent.retention.deleteSegments(agent.getTopology().getNeighborIds(officeId));
      case 4 -> agent.retention.deleteSegments(List.of());
      default -> moveOffice(officeId);
    }
  }

  /** Restores the head office to its disk at the previous call, and delays one of its channels. */
  void revertHeadOffice() throws SQLException {
    Agent head = network.getAgent(Membership.HEAD_ID);
    Disk current = head.server.database.durable.copy();
    if (tryRestoreBackup(head, previousHeadDisk)) {
      network
          .getAgent(Membership.HEAD_ID)
          .applier
          .blockChannel(environment.pickItem(network.getAgents()).getOfficeId());
    }
    previousHeadDisk = current;
  }

  private boolean tryRestoreBackup(Agent agent, Disk backup) throws SQLException {
    if (!tryReplaceDisk(agent, backup, false)) {
      return false;
    }
    int officeId = agent.getOfficeId();
    VersionVector own = backup.getVisibleVersionVector().filterOffice(officeId);
    for (int neighborId : network.getAgent(officeId).getNeighborIds()) {
      environment
          .history()
          .recordAmbiguousChanges(
              own.subtract(backup.marks.getOrDefault(neighborId, Mark.START).versionVector()));
    }
    return true;
  }

  void moveOffice(int officeId) {
    if (officeId != Membership.HEAD_ID
        && environment
            .membership()
            .moveOffice(
                network.getAgent(Membership.HEAD_ID).server,
                officeId,
                environment.membership().pickParentId(officeId, environment.random()))) {
      environment.trace().recordEvent(Trace.Event.OFFICE_MOVED);
    }
  }

  /** The crash of a backend keeps the origin, and that of the whole server does not. */
  private void crashDatabase(Agent agent) throws SQLException {
    FakeDatabase database = agent.server.database;
    int unflushedCount = database.getUnflushedCount();
    int survivingCount = environment.random().nextInt(unflushedCount + 1);
    if (tryReplaceDisk(agent, database.recoverDisk(survivingCount), environment.isOneIn(2))
        && survivingCount < unflushedCount) {
      environment.trace().recordEvent(Trace.Event.UNFLUSHED_WRITE_LOST);
    }
  }

  /** A first copy never comes from a partial office. */
  private boolean lacksFullCopy(int officeId, Disk disk) {
    return environment.membership().hasPartialOffices()
        && network.getAgents().stream()
            .filter(other -> !other.server.getDisk().subscription.isPartial())
            .noneMatch(
                other ->
                    (other.getOfficeId() == officeId ? disk : other.server.database.durable)
                        .hasRows);
  }

  /**
   * Returns false if that would destroy the last copy of a change on which a surviving one builds.
   */
  private boolean tryReplaceDisk(Agent agent, Disk disk, boolean keepsOrigin) throws SQLException {
    int officeId = agent.getOfficeId();
    network.closeLinks(officeId);
    disk.subscription = environment.membership().getSubscription(officeId);
    List<Disk> disks = new ArrayList<>(List.of(disk));
    for (Agent other : network.getAgents()) {
      if (other.getOfficeId() != officeId) {
        other.commitLog();
        disks.addAll(List.of(other.server.getDisk(), other.server.database.durable));
      }
    }
    History history = environment.history();
    Set<ChangeId> remainingIds = history.collectHeldIds(disks);
    // A snapshot whose chunks are stored may or may not be merged later.
    if (remainingIds.isEmpty()
        || lacksFullCopy(officeId, disk)
        || !history.isClosed(remainingIds)
        || !disks.stream()
            .flatMap(other -> other.chunks.keySet().stream())
            .map(history::getSnapshotIds)
            .allMatch(
                ids ->
                    remainingIds.containsAll(ids)
                        || history.isClosed(Sets.union(remainingIds, ids)))) {
      return false;
    }
    survivingIds = remainingIds;
    history.recordRestore(
        disk,
        Stream.concat(network.getDisks().stream(), Stream.of(agent.server.database.durable))
            .toList());
    if (remainingIds.stream()
        .anyMatch(id -> id.getOfficeId() == officeId && !disk.visibleIds.contains(id))) {
      environment.trace().recordEvent(Trace.Event.OWN_CHANGE_LOST);
    }
    ContinuityProof continuity = environment.isOneIn(2) ? agent.continuity : new ContinuityProof();
    if (keepsOrigin) {
      network.startAgent(new Server(agent.getOrigin(), disk, environment), continuity);
    } else {
      network.startIncarnation(officeId, disk, continuity);
    }
    history.recordLostChanges(
        officeId,
        agent.getSeenVersionVector().subtract(network.getAgent(officeId).getLoggedVersionVector()));
    return true;
  }
}
