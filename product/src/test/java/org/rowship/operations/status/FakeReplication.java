package org.rowship.operations.status;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.log.ChannelStatus;

/** Replication progress that a test sets by hand. */
public final class FakeReplication implements Replication {
  public volatile VersionVector uncaptured = VersionVector.EMPTY;
  public volatile VersionVector logged = VersionVector.EMPTY;
  public volatile VersionVector applied = VersionVector.EMPTY;
  public volatile Supplier<MigrationProgress> versionSupplier = () -> new MigrationProgress(0, 0);
  public volatile CompletableFuture<Void> flush = CompletableFuture.completedFuture(null);
  public volatile Instant lastContact = Instant.now();
  public volatile Duration backlogAge = Duration.ofSeconds(100);
  public volatile boolean hasRows = true;
  public volatile List<Integer> unmergedNeighborIds = List.of();
  public volatile List<ChannelStatus> blockedChannels = List.of();
  public final Map<Integer, Long> backlogRowsByPeer = new ConcurrentHashMap<>();
  public final Map<Integer, Long> sentRowsBySaturatedPeer = new ConcurrentHashMap<>();

  private final int officeId;
  private final Topology topology;
  private final InMemoryNetwork network;

  public FakeReplication(int officeId, Topology topology, InMemoryNetwork network) {
    this.officeId = officeId;
    this.topology = topology;
    this.network = network;
  }

  /** Returns the head office with ID 1, then the hubs, then the depots spread over them. */
  public static Topology createTree(int hubCount, int depotCount) {
    List<Office> offices = new ArrayList<>(List.of(new Office(1, "head", 0, null, false)));
    for (int index = 0; index < hubCount; index++) {
      offices.add(new Office(2 + index, "hub-" + (index + 1), 1, null, false));
    }
    for (int index = 0; index < depotCount; index++) {
      offices.add(
          new Office(
              2 + hubCount + index, "depot-" + (index + 1), 2 + index % hubCount, null, false));
    }
    return new Topology(offices);
  }

  public static VersionVector createChanges(int officeId, long count) {
    return VersionVector.of((long) officeId << 48, CounterSet.ofRange(1, count));
  }

  @Override
  public int getOfficeId() {
    return officeId;
  }

  @Override
  public long getOrigin() {
    return (long) officeId << 48;
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public VersionVector getLoggedVersionVector() {
    return logged;
  }

  @Override
  public VersionVector getAppliedVersionVector() {
    return applied;
  }

  @Override
  public CompletableFuture<MigrationProgress> captureCommitted() {
    MigrationProgress versions = versionSupplier.get();
    logged = logged.union(uncaptured);
    return CompletableFuture.completedFuture(versions);
  }

  @Override
  public CompletableFuture<Void> flushCommits() {
    return flush;
  }

  @Override
  public boolean hasRows() {
    return hasRows;
  }

  @Override
  public List<Integer> getUnmergedNeighborIds() {
    return unmergedNeighborIds;
  }

  @Override
  public List<Integer> getConnectedIds() {
    return getPeerStatuses().stream()
        .filter(PeerStatus::connected)
        .map(PeerStatus::peerId)
        .toList();
  }

  /** Each backlog has 40 bytes a row, and a sent row takes 25. */
  @Override
  public List<PeerStatus> getPeerStatuses() {
    List<PeerStatus> peers = new ArrayList<>();
    for (int peerId : topology.getNeighborIds(officeId)) {
      long rows = backlogRowsByPeer.getOrDefault(peerId, 0L);
      long sentRows = sentRowsBySaturatedPeer.getOrDefault(peerId, 0L);
      boolean connected = network.isReachable(officeId) && network.isReachable(peerId);
      Instant now = Instant.now();
      peers.add(
          new PeerStatus(
              peerId,
              connected,
              lastContact,
              "timeout",
              rows,
              rows * 40,
              now.minus(backlogAge),
              sentRows,
              sentRows * 25,
              0,
              0,
              sentRows > 0,
              null,
              List.of()));
    }
    return peers;
  }

  @Override
  public List<ChannelStatus> getBlockedChannels() {
    return blockedChannels;
  }

  @Override
  public void addApplyListener(Runnable listener) {
    throw new UnsupportedOperationException();
  }
}
