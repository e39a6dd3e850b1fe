package org.rowship.simulation;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.RecoveredChanges;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.TransferProgress;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.IncomingSnapshot;
import org.rowship.replication.snapshot.SnapshotSamples;
import org.rowship.replication.snapshot.SnapshotTarget;
import org.rowship.replication.snapshot.TransferContext;
import org.rowship.storage.log.ChannelStatus;
import org.rowship.storage.log.ChunkReader;

/** Models the merge that the production {@code SnapshotReceiver} starts. */
final class FakeSnapshotTarget implements SnapshotTarget, SnapshotTarget.RunningMerge {
  private final Server server;
  private final TransferContext context;
  private final FakeLogStorage storage;
  private final FakeHistoryStore historyStore;
  private final Message.SnapshotPreference preference;
  private IncomingSnapshot incoming;
  private int senderId;
  private Runnable endAction;

  /** Set from the merge's commit until the log in memory has learned of it. */
  private VersionVector logStartAddition;

  FakeSnapshotTarget(
      Server server,
      TransferContext context,
      FakeLogStorage storage,
      FakeHistoryStore historyStore) {
    this.server = server;
    this.context = context;
    this.storage = storage;
    this.historyStore = historyStore;
    preference =
        new Message.SnapshotPreference(
            server.environment.isOneIn(4), server.environment.isOneIn(2), false);
  }

  boolean isAwaitingChunks() {
    return incoming != null && !incoming.hasAllChunks() && !incoming.isInterrupted();
  }

  /** Returns whether a merge waits for the running apply batches to end. */
  boolean isMergeQueued() {
    return incoming != null && incoming.hasAllChunks() && logStartAddition == null;
  }

  /** Runs the merge's next step, and returns whether a merge was running. */
  boolean advanceMerge(boolean isApplierIdle) throws SQLException {
    if (incoming == null) {
      return false;
    }
    if (logStartAddition != null) {
      context.log().raiseLogStart(logStartAddition);
      context.applied().setHasRows();
      incoming.recordMerge();
      endMerge(Trace.Event.SNAPSHOT_MERGED);
    } else if ((incoming.isInterrupted() && server.environment.isOneIn(8)) || hasLostChunks()) {
      incoming.abandon();
      endMerge(Trace.Event.SNAPSHOT_ABANDONED);
    } else if (isMergeQueued() && isApplierIdle) {
      tryCommitSnapshot(incoming.getHeader());
    }
    return true;
  }

  private boolean hasLostChunks() {
    ChunkedPayload payload = incoming.getHeader().chunkedPayload();
    return incoming.hasAllChunks()
        && payload.chunkCount() > 0
        && storage.readChunk(payload.id(), 0).isEmpty();
  }

  private void endMerge(Trace.Event event) {
    server.environment.trace().recordEvent(event);
    incoming = null;
    logStartAddition = null;
    endAction.run();
  }

  /** Does nothing if a local transaction has locked one of the rows. */
  private void tryCommitSnapshot(SnapshotHeader header) throws SQLException {
    VersionVector covered = header.covered();
    Map<RowKey, List<Change>> rows = new LinkedHashMap<>();
    List<Change> supersededLosers = new ArrayList<>();
    for (ChunkReader reader = new ChunkReader(storage, header.chunkedPayload());
        reader.hasNextBlock(); ) {
      for (Change change : reader.readBlock()) {
        if (SnapshotRole.of(change) == SnapshotRole.SUPERSEDED_LOSER) {
          supersededLosers.add(change);
        } else {
          rows.computeIfAbsent(change.key(), key -> new ArrayList<>()).add(change);
        }
      }
    }
    List<RowKey> omittedKeys =
        server.getDisk().findKeysWithMissingBase(covered).stream()
            .filter(key -> !rows.containsKey(key))
            .filter(key -> TableId.holdsKey(header.subscription(), key))
            .toList();
    if (Stream.of(rows.keySet(), omittedKeys, Lists.transform(supersededLosers, Change::key))
        .flatMap(Collection::stream)
        .anyMatch(server::isLocked)) {
      return;
    }
    VersionVector addition = computeAddition(header, rows.values());
    RowWriter writer = new RowWriter(server);
    VersionVector replaced = covered.subtract(historyStore.readRepairedChanges(senderId));
    rows.forEach(
        (key, changes) ->
            writer.mergeRow(
                key,
                heads ->
                    heads.mergeSnapshot(
                        SnapshotRole.toHeads(changes), replaced::contains, writer::isKnown)));
    if (!server.environment.hasFault(Fault.SKIP_OMITTED_ROWS)) {
      omittedKeys.forEach(
          key -> writer.mergeRow(key, heads -> heads.mergeOmittedSnapshot(covered::contains)));
    }
    supersededLosers.forEach(writer::insertSupersededLoser);
    logStartAddition = addition.subtract(context.log().getLogged());
    SnapshotSamples samples = new SnapshotSamples(senderId, id -> !writer.isKnown(id));
    rows.values().forEach(samples::recordChanges);
    storage.assignSnapshot(context.officeId(), header);
    writer.commitRows(
        server.environment.history().getSnapshotIds(header.chunkedPayload().id()),
        addition,
        logStartAddition);
    samples.listSamples().forEach(historyStore::insertSnapshotSample);
    storage.flushCommits();
    context.applied().add(addition);
  }

  private VersionVector computeAddition(SnapshotHeader header, Collection<List<Change>> rows) {
    RecoveredChanges recovered = new RecoveredChanges(header, senderId, context.applied().get());
    if (!server.environment.membership().getSubscription(senderId).isPartial()
        || !recovered.hasSurplus()) {
      return header.covered();
    }
    server.environment.history().recordRowRecovery();
    server.environment.trace().hasRecoveredRows = true;
    rows.forEach(recovered::recordBlock);
    for (Row row : server.getDisk().rows.values()) {
      row.missingBases()
          .keySet()
          .forEach(
              base ->
                  recovered.recordMissingBase(
                      base, row.winner().key(), TableId.findScope(row.winner())));
    }
    return server.environment.hasFault(Fault.CLAIM_WHOLE_SURPLUS)
        ? header.covered()
        : recovered.getAddition();
  }

  @Override
  public SnapshotTarget.RunningMerge startMerge(
      int peerId, IncomingSnapshot snapshot, Runnable endAction) {
    incoming = snapshot;
    senderId = peerId;
    this.endAction = endAction;
    return this;
  }

  @Override
  public Message.SnapshotPreference getPreference(int peerId) {
    return preference;
  }

  @Override
  public void recordPreference(int peerId, Message.SnapshotPreference peerPreference) {}

  @Override
  public TransferProgress getProgress() {
    return TransferProgress.REQUESTED;
  }

  @Override
  public ChannelStatus getFailure() {
    return null;
  }
}
