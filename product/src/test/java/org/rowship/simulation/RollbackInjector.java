package org.rowship.simulation;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rowship.coordination.recovery.DiscardedHistory;
import org.rowship.coordination.recovery.Halt;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.version.VersionVector;

/** Resumes one office's memory snapshot, and may restore or rebuild other offices meanwhile. */
final class RollbackInjector {
  private final Environment environment;
  private final Network network;
  private final Map<Integer, Disk> backups = new TreeMap<>();
  private Server snapshotServer;

  RollbackInjector(Environment environment, Network network) {
    this.environment = environment;
    this.network = network;
  }

  /** Takes the memory snapshot, and a backup of each other office. */
  void takeSnapshots() {
    for (Agent agent : network.getAgents()) {
      FakeDatabase database = agent.server.database;
      backups.put(agent.getOfficeId(), database.recoverDisk(database.getUnflushedCount()));
    }
    snapshotServer = environment.pickItem(network.getAgents()).server;
  }

  /** Leaves an office without the samples and marks that it had. Needs a converged network. */
  void rebuildOtherOffice() throws SQLException {
    int officeId = environment.pickItem(network.getAgents()).getOfficeId();
    if (officeId != snapshotServer.getOfficeId()) {
      network.startIncarnation(officeId, new Disk(), new ContinuityProof());
    }
  }

  /** Returns the rolled-back office's agent. All offices are offline afterwards. */
  Agent resumeSnapshot() throws SQLException {
    int rolledBackId = snapshotServer.getOfficeId();
    boolean restoresSeveral = environment.isOneIn(2) && !environment.membership().hasOutdatedOffice;
    int restoredId =
        environment.isOneIn(2)
            ? environment.pickItem(network.getAgent(rolledBackId).getNeighborIds())
            : environment.pickItem(network.getAgents()).getOfficeId();
    for (Agent agent : network.getAgents()) {
      int officeId = agent.getOfficeId();
      network.setOffline(officeId, true);
      if (officeId == rolledBackId) {
        network.startAgent(
            new Server(snapshotServer.origin, backups.get(officeId), environment),
            new ContinuityProof());
      } else if (officeId == restoredId || (restoresSeveral && environment.isOneIn(2))) {
        network.startIncarnation(
            officeId,
            officeId == restoredId && environment.isOneIn(4) ? new Disk() : backups.get(officeId),
            new ContinuityProof());
      }
    }
    environment.history().edits.recordRollback(network.getDisks());
    environment
        .history()
        .edits
        .recordDestroyedBases(
            snapshotServer.origin,
            network.getAgents().stream()
                .map(
                    agent ->
                        agent
                            .getLoggedVersionVector()
                            .union(agent.server.getDisk().getVisibleVersionVector()))
                .reduce(VersionVector.EMPTY, VersionVector::union));
    return network.getAgent(rolledBackId);
  }

  /** Restarts the database, which loses nothing. */
  void restartDatabase(Agent agent) throws SQLException {
    agent.server.database.flushCommits();
    network.startIncarnation(
        agent.getOfficeId(), agent.server.database.durable, new ContinuityProof());
  }

  /** Models {@code office recover} and {@code office adopt} at an office that has halted. */
  void recoverOffice(Agent agent) throws SQLException {
    while (agent.server.publishCommit()) {}
    Disk disk = agent.server.getDisk();
    Halt halt = disk.halt;
    EditHistory edits = environment.history().edits;
    VersionVector unapplied =
        agent.getLoggedVersionVector().subtract(disk.getVisibleVersionVector());
    Stream.concat(
            disk.rows.values().stream().flatMap(row -> row.toHeads().getHeads().stream()),
            new FakeLogStorage(agent.server.database).readLoggedChanges(unapplied).stream())
        .filter(change -> !halt.delivered().contains(change.id()))
        .forEach(edits::recordConflict);
    disk.requests.values().forEach(request -> request.stagedRows().forEach(edits::recordConflict));

    if (!environment.hasFault(Fault.FORGET_DISCARDED_HISTORY)) {
      DiscardedHistory.recordAmbiguousChanges(
          agent.historyStore,
          halt,
          agent.getOfficeId(),
          disk.getVisibleVersionVector(),
          List.copyOf(disk.marks.keySet()));
    }
    Disk recovered = new Disk();
    recovered.recoveredTopology = agent.getTopology();
    recovered.markers.addAll(disk.markers);
    recovered.requests.putAll(disk.requests);
    network.startIncarnation(agent.getOfficeId(), recovered, new ContinuityProof());
    environment.trace().recordEvent(Trace.Event.OFFICE_HALTED);
  }
}
