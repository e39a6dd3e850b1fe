package org.rowship.operations.convergence;

import com.google.common.collect.ImmutableSet;
import java.net.HttpURLConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.PartialVersionVector;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.catalog.MigrationProgress;

/** Answers each {@link Probe} for this office and the offices behind it. */
public final class ProbeService {
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Replication replication;
  private final Rpc rpc;
  private final Supplier<CompletableFuture<VersionVector>> mergeDrains;
  private final Supplier<CompletableFuture<Boolean>> lossChecks;
  private final RepairCheck repairCheck;
  private final AdoptionCheck adoptionCheck;
  private final StaleTableCheck staleTableCheck;
  private final ForeignKeyReader foreignKeyReader;
  private final MemberReader memberReader;
  private final Supplier<CompletableFuture<Void>> serverChecks;
  private final Supplier<Set<Integer>> unknownDialerIds;
  private volatile boolean closed;

  /** Tells whether anti-entropy is likely to change this office's rows or a neighbor's. */
  @FunctionalInterface
  public interface RepairCheck {
    boolean isRepairPending() throws SQLException;
  }

  /** Tells whether rows wait for {@code rowship office adopt}. */
  @FunctionalInterface
  public interface AdoptionCheck {
    /** Counts the rows of all tables if {@code tableNames} is null. */
    boolean hasUnadoptedRows(@Nullable List<String> tableNames) throws SQLException;
  }

  /** Describes the removed tables that lack changes from before their removal. */
  @FunctionalInterface
  public interface StaleTableCheck {
    List<String> describeStaleTables() throws SQLException;
  }

  /** Reads the foreign keys that the restore of a dump can omit. */
  @FunctionalInterface
  public interface ForeignKeyReader {
    PartitionedForeignKeys readKeys() throws SQLException;
  }

  /** Reads the active offices, including those that the cached topology still lacks. */
  @FunctionalInterface
  public interface MemberReader {
    List<Office> readActiveOffices() throws SQLException;
  }

  /**
   * {@code lossChecks} is {@link LossDetector#requestCheck}, and {@code mergeDrains} is {@link
   * Merger#requestDrain}. A result of {@code serverChecks} completes once the database URL leads to
   * the agent's own server, and the tree is confirmed.
   */
  public ProbeService(
      Replication replication,
      Rpc rpc,
      Supplier<CompletableFuture<Boolean>> lossChecks,
      Supplier<CompletableFuture<VersionVector>> mergeDrains,
      RepairCheck repairCheck,
      AdoptionCheck adoptionCheck,
      StaleTableCheck staleTableCheck,
      ForeignKeyReader foreignKeyReader,
      MemberReader memberReader,
      Supplier<CompletableFuture<Void>> serverChecks,
      Supplier<Set<Integer>> unknownDialerIds,
      TaskGroup tasks) {
    this.unknownDialerIds = unknownDialerIds;
    this.adoptionCheck = adoptionCheck;
    this.staleTableCheck = staleTableCheck;
    this.foreignKeyReader = foreignKeyReader;
    this.memberReader = memberReader;
    this.serverChecks = serverChecks;
    this.mergeDrains = mergeDrains;
    this.repairCheck = repairCheck;
    this.lossChecks = lossChecks;
    this.replication = replication;
    this.rpc = rpc;
    tasks.<AutoCloseable>register(() -> closed = true);
    rpc.register(Probe.ENDPOINT, (senderId, probe) -> runProbe(probe));
  }

  /** Serves {@link Convergence} until the result is closed. */
  public AutoCloseable registerEndpoint(
      AdminServer admin,
      Supplier<Map<Integer, OfficeRelease>> releases,
      BooleanSupplier isRetired) {
    return admin.register(
        Probe.ENDPOINT,
        probe -> {
          requireActive(isRetired);
          Probe.Result result = runCheckedProbe(probe, releases.get());
          requireActive(isRetired);
          return result;
        });
  }

  /** No office answers a retired one, so the result would blame them. */
  private void requireActive(BooleanSupplier isRetired) throws AdminException {
    if (isRetired.getAsBoolean()) {
      throw new AdminException(
          HttpURLConnection.HTTP_CONFLICT,
          replication.getTopology().getName(replication.getOfficeId())
              + " is retired, so it gets no changes and cannot wait for the other offices; run this command at an active office");
    }
  }

  /**
   * An office of release 0.3.0 forwards the answers of older ones, which omit their rows that are
   * set aside. The caller repeats a refused probe, so an outdated entry in {@code releases} only
   * delays it.
   */
  private Probe.Result runCheckedProbe(Probe probe, Map<Integer, OfficeRelease> releases)
      throws InterruptedException, AdminException {
    Probe.Result result = runProbe(probe);
    for (int officeId : result.doneIds()) {
      OfficeRelease release = releases.get(officeId);
      if (release != null && release.formatVersion() < FormatVersion.OLDEST_PEER) {
        throw AdminException.createUnavailable(
            FormatVersion.describeUnsupportedPeer(replication.getTopology().getName(officeId)));
      }
    }
    return result;
  }

  /** Returns whether a pending promotion has declared {@code officeId} destroyed. */
  boolean isFenced(int officeId) {
    return replication.getPromotions().findFence(officeId) != null;
  }

  Probe.Result runProbe(Probe probe) throws InterruptedException, AdminException {
    Visit visit = new Visit(probe);
    // Both steps run in each iteration, so that the neighbors work while this office does.
    while (true) {
      boolean neighborsDone = visit.pollNeighbors();
      boolean ownStepDone = visit.pollOwnStep();
      if (closed) {
        throw AdminException.createUnavailable("the agent's database session has ended");
      } else if ((neighborsDone && ownStepDone) || visit.getRemainingMillis() <= 0) {
        return visit.getResult();
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** The state of one probe at this office. */
  private final class Visit {
    private final Probe probe;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<MigrationProgress> capture;
    private final Map<Integer, Call> calls = new HashMap<>();
    private final Set<Integer> answeredIds = new HashSet<>();
    private final VersionVector.Builder captured = new VersionVector.Builder();
    private final VersionVector.Builder claimed = new VersionVector.Builder();
    private final Set<Integer> activeIds = new HashSet<>();
    private final Set<Integer> doneIds = new HashSet<>();
    private final Set<Integer> repairingIds = new HashSet<>();
    private final Set<Integer> unadoptedIds = new HashSet<>();
    private final Map<Integer, String> staleTables = new HashMap<>();
    private final Map<Integer, PartitionedForeignKeys> foreignKeys = new HashMap<>();
    private MigrationProgress versions = MigrationProgress.EMPTY;
    private @Nullable CompletableFuture<Boolean> lossCheck;
    private @Nullable CompletableFuture<VersionVector> merges;
    private @Nullable CompletableFuture<Void> flush;

    private record Call(long startNanos, CompletableFuture<Probe.Result> result) {}

    Visit(Probe probe) {
      this.probe = probe;
      capture =
          probe.target() == null
              ? replication
                  .captureCommitted()
                  .thenCombine(serverChecks.get(), (progress, unused) -> progress)
              : CompletableFuture.completedFuture(MigrationProgress.EMPTY);
      answeredIds.addAll(probe.visitedIds());
    }

    long getRemainingMillis() {
      return probe.timeoutMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    boolean pollOwnStep() throws AdminException {
      VersionVector target = probe.target();
      if (doneIds.contains(replication.getOfficeId())) {
        return true;
      } else if (!capture.isDone()
          || capture.isCompletedExceptionally()
          || !replication.hasRows()) {
        return false;
      } else if (target == null) {

        versions = versions.merge(capture.join());
      } else if (!replication.getCheckedVersionVector().containsAll(target)) {
        replication.requestConstraintCheck(target);
        return false;
      } else if (!replication.getUnmergedNeighborIds().isEmpty()
          || !pollLossCheck()
          || !pollMerges()
          || !pollFlush()) {
        return false;
      }
      try {
        if (repairCheck.isRepairPending()) {
          repairingIds.add(replication.getOfficeId());
        } else if (adoptionCheck.hasUnadoptedRows(probe.removedTables())) {
          unadoptedIds.add(replication.getOfficeId());
        }
        staleTableCheck
            .describeStaleTables()
            .forEach(cause -> staleTables.putIfAbsent(replication.getOfficeId(), cause));
        if (target != null) {
          foreignKeys.put(replication.getOfficeId(), foreignKeyReader.readKeys());
        }
        if (probe.visitedIds().isEmpty()) {
          memberReader.readActiveOffices().forEach(office -> activeIds.add(office.id()));
        }
      } catch (SQLException e) {
        throw AdminException.createUnavailable(String.valueOf(e.getMessage()));
      }
      if (target == null && replication.getTopology().isPartial(replication.getOfficeId())) {
        PartialVersionVector logged =
            new PartialVersionVector(
                replication.getOfficeId(), replication.getLoggedVersionVector());
        captured.add(logged.getOwnChanges());
        claimed.add(logged.claimed());
      } else if (target == null) {
        // All of it: this office may hold the only copy of a retired or restored office's changes.
        captured.add(replication.getLoggedVersionVector());
      }
      doneIds.add(replication.getOfficeId());
      return true;
    }

    /** Converged offices show the same conflicts, also those that wait for destroyed changes. */
    private boolean pollLossCheck() {
      if (lossCheck == null) {
        lossCheck = lossChecks.get();
      }
      return lossCheck.getNow(false);
    }

    /** The merges are new changes, so the result names them. */
    private boolean pollMerges() {
      if (merges == null) {
        merges = mergeDrains.get();
      }
      boolean isDone = merges.isDone();
      if (isDone) {
        captured.add(merges.join());
      }
      return isDone;
    }

    /** Apply and the constraint checks commit asynchronously, so a crash could still undo them. */
    private boolean pollFlush() {
      if (flush == null) {
        flush = replication.flushCommits();
      }
      return flush.isDone();
    }

    boolean pollNeighbors() {
      for (PeerStatus peer : replication.getPeerStatuses()) {
        if (!answeredIds.contains(peer.peerId())) {
          pollNeighbor(peer);
        }
      }
      return answeredIds.containsAll(replication.getRoute().getNeighborIds());
    }

    /** Sends the probe again after a reconnection, which may have dropped it or its result. */
    private void pollNeighbor(PeerStatus peer) {
      Call call = calls.get(peer.peerId());
      if (call != null && call.result().isDone() && !call.result().isCompletedExceptionally()) {
        Probe.Result result = call.result().join();
        captured.add(result.captured());
        claimed.add(result.collectClaimedChanges());
        versions = versions.merge(result.versions());
        activeIds.addAll(result.activeIds());
        doneIds.addAll(result.doneIds());
        repairingIds.addAll(result.repairingIds());
        unadoptedIds.addAll(result.unadoptedIds());
        staleTables.putAll(result.listStaleTables());
        foreignKeys.putAll(result.listForeignKeys());
        answeredIds.add(peer.peerId());
      } else if (!peer.connected()) {
        calls.remove(peer.peerId());
      } else if (call == null
          || (call.result().isDone()
              && System.nanoTime() - call.startNanos() > RETRY_DELAY.toNanos())) {
        calls.put(peer.peerId(), forwardProbe(peer.peerId()));
      }
    }

    /** The neighbor's timeout is shorter, so that its partial result arrives in time. */
    private Call forwardProbe(int neighborId) {
      long remainingMillis = Math.max(0, getRemainingMillis());
      Set<Integer> visitedIds =
          ImmutableSet.<Integer>builder()
              .addAll(probe.visitedIds())
              .add(replication.getOfficeId())
              .build();
      Probe forwarded =
          new Probe(probe.target(), remainingMillis * 7 / 8, visitedIds, probe.removedTables());
      return new Call(
          System.nanoTime(),
          rpc.callAsync(neighborId, Probe.ENDPOINT, forwarded, Duration.ofMillis(remainingMillis)));
    }

    Probe.Result getResult() {
      if (merges != null) {
        merges.cancel(false);
      }
      activeIds.add(replication.getOfficeId());
      activeIds.addAll(replication.getRoute().getNeighborIds());
      activeIds.addAll(unknownDialerIds.get());
      if (probe.visitedIds().isEmpty()) {
        replication.getTopology().getActiveOffices().forEach(office -> activeIds.add(office.id()));
      }
      return new Probe.Result(
          captured.build(),
          claimed.build().subtract(captured.build()),
          versions,
          activeIds,
          doneIds,
          repairingIds,
          unadoptedIds,
          staleTables,
          foreignKeys);
    }
  }
}
