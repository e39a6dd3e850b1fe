package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.SegmentLog;

/**
 * Takes snapshot transfers from one neighbor at a time, since one usually makes the others small or
 * unnecessary. Neighbors repeat their offers, and the parent's is preferred.
 *
 * <p>Idle, then receiving once an offer is accepted, then also merging from the first header on,
 * then idle. A closed link ends the transfer, unless all chunks are in the log.
 */
public final class SnapshotReceiver {
  private static final Duration PARENT_PREFERENCE = Duration.ofMillis(1500);
  private static final double MAX_WRITER_IDLE_SECONDS = 30;

  private final SnapshotContext context;
  private final SnapshotSender sender;
  private final ChangeObservers observers;
  private final ExchangeMaintenance maintenance;
  private final SegmentLog log;
  private final AppliedVersionVector applied;
  private final IntSupplier parentId;
  private final LocalActivity activity = new LocalActivity();
  private final GuardRemoval guardRemoval = new GuardRemoval();

  private int activePeerId = Office.NONE;
  private long idleSinceNanos = System.nanoTime();
  private @Nullable IncomingSnapshot incoming;
  private @Nullable SnapshotMerger merger;
  private volatile boolean canExchange = true;

  public SnapshotReceiver(
      SnapshotContext context,
      SnapshotSender sender,
      ChangeObservers observers,
      ExchangeMaintenance maintenance,
      IntSupplier parentId) {
    this.maintenance = maintenance;
    this.observers = observers;
    this.sender = sender;
    this.context = context;
    this.parentId = parentId;
    log = context.log();
    applied = context.applied();
  }

  public ChangeObservers getObservers() {
    return observers;
  }

  /**
   * Returns what {@code peerId} must know to choose between replay and a snapshot for this office.
   */
  public Message.SnapshotPreference getPreference(int peerId) {
    return new Message.SnapshotPreference(
        observers.observesChangesFrom(peerId),
        canExchange,
        !canExchange && activity.getIdleSeconds() < MAX_WRITER_IDLE_SECONDS);
  }

  public void checkExchangeConditions(Connection connection) throws SQLException {
    canExchange = TableExchange.isPossible(connection);
  }

  /** Returns whether to request the snapshot that a peer offers. */
  public synchronized boolean acceptOffer(int peerId, VersionVector withheld) {
    boolean mayGoFirst =
        peerId == parentId.getAsInt()
            || parentId.getAsInt() == Office.NONE
            || System.nanoTime() - idleSinceNanos > PARENT_PREFERENCE.toNanos();
    if (activePeerId != Office.NONE
        || !mayGoFirst
        || (applied.hasRows() && log.getLogged().containsAll(withheld))) {
      return false;
    }
    activePeerId = peerId;
    return true;
  }

  /**
   * Records that the first {@code loggedChunkCount} chunks of a requested snapshot are in the log.
   */
  public synchronized void recordChunks(int peerId, SnapshotHeader header, int loggedChunkCount) {
    if (peerId != activePeerId || !applied.get().containsAll(header.since())) {
      return;
    }
    if (incoming != null) {
      incoming.recordChunks(header, loggedChunkCount);
      return;
    }
    IncomingSnapshot started = new IncomingSnapshot(header, loggedChunkCount);
    SnapshotMerger startedMerger = new SnapshotMerger(context, peerId, started, activity);
    incoming = started;
    merger = startedMerger;
    if (!applied.hasRows() && header.since().isEmpty() && context.getNeighborIds().size() > 1) {
      context.tasks().start("snapshot-relay", () -> sender.relayFirstCopy(started));
    }
    context
        .tasks()
        .start(
            "snapshot-merge",
            () ->
                maintenance.runMerge(
                    ChronoUnit.FOREVER.getDuration(), () -> runMerge(startedMerger)));
  }

  public synchronized void recordClosedLink(int peerId) {
    if (peerId == activePeerId && incoming == null) {
      reset();
    } else if (peerId == activePeerId && incoming != null) {
      incoming.recordClosedLink();
    }
  }

  public synchronized @Nullable TransferProgress getProgress(int peerId) {
    if (peerId != activePeerId) {
      return null;
    }
    return merger == null ? TransferProgress.REQUESTED : merger.getProgress();
  }

  /** Returns why the merge keeps failing, if it does. */
  public synchronized List<ChannelStatus> getFailures() {
    return Stream.ofNullable(merger == null ? null : merger.getFailure()).toList();
  }

  public void sampleActivity(Connection connection) throws SQLException {
    activity.sampleCounter(connection);
  }

  public void removeFirstCopyGuard(Connection connection) throws SQLException {
    guardRemoval.tryRemovePolicies(connection);
  }

  private List<String> runMerge(SnapshotMerger started) throws SQLException, InterruptedException {
    if (started.mergeSnapshot() && !applied.hasRows()) {
      for (int attempt = 0;
          attempt < 50 && !context.pool().call(guardRemoval::tryRemovePolicies);
          attempt++) {
        Thread.sleep(20);
      }
      applied.setHasRows();
    }
    reset();
    return started.getExchangedTables();
  }

  private synchronized void reset() {
    activePeerId = Office.NONE;
    idleSinceNanos = System.nanoTime();
    incoming = null;
    merger = null;
  }
}
