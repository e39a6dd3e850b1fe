package org.rowship.simulation;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.KnownHeads;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.shipping.Message;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.snapshot.SnapshotSource;
import org.rowship.replication.snapshot.SnapshotStore;
import org.rowship.storage.log.LogAppender;

/** Models the queries that build a snapshot for the production {@code SnapshotSender}. */
record FakeSnapshotSource(Server server, FakeLogStorage storage, FakeHistoryStore historyStore)
    implements SnapshotSource, SnapshotSource.Session {
  @Override
  public List<SnapshotHeader> buildSnapshots(VersionVector since, List<Output> outputs) {
    return outputs.stream()
        .map(output -> buildSnapshot(since, output.subscription(), output.listener()))
        .toList();
  }

  private SnapshotHeader buildSnapshot(
      VersionVector since, Subscription subscription, Consumer<SnapshotHeader> listener) {
    Disk disk = server.getDisk();
    VersionVector covered =
        disk.getVisibleVersionVector().subtract(historyStore.readDoubtfulClaims().intersect(since));
    List<Change> changes = selectChanges(since, subscription);
    long payloadId = server.environment.random().nextLong();
    server.environment.history().recordSnapshot(payloadId, disk, subscription);
    SnapshotHeader header =
        new SnapshotHeader(
            since,
            covered,
            changes.size(),
            0,
            new ChunkedPayload(payloadId, 0, 0),
            false,
            subscription);
    List<Message.Chunk> chunks =
        changes.isEmpty()
            ? List.of()
            : FakeLogStorage.splitBlock(payloadId, BlockCodec.encode(changes));
    for (Message.Chunk chunk : chunks) {
      listener.accept(header);
      storage.insertChunks(List.of(new LogAppender.SourcedChunk(chunk, server.getOfficeId())));
      long byteCount = header.chunkedPayload().byteCount() + chunk.bytes().length;
      header =
          header.withContent(0, new ChunkedPayload(payloadId, chunk.index() + 1, byteCount), false);
    }
    return header.withContent(changes.size(), header.chunkedPayload(), true);
  }

  /** Selects the superseded losers, and the rows that {@link KnownHeads} does not omit. */
  private List<Change> selectChanges(VersionVector since, Subscription subscription) {
    List<Change> changes = new ArrayList<>();
    for (Row row : server.getDisk().rows.values()) {
      RowKey key = row.winner().key();
      List<Change> heads = row.toHeads().getHeads();
      LongSummaryStatistics versions =
          heads.stream().mapToLong(head -> head.stamp().version()).summaryStatistics();
      boolean mayOmitLosers =
          !subscription.isPartial() && KnownHeads.canOmitRow(versions.getMin(), versions.getMax());
      if ((!row.losers().isEmpty() && !mayOmitLosers)
          || !row.missingBases().isEmpty()
          || !heads.stream().allMatch(head -> since.contains(head.id()))) {
        VersionVector stampOnlyHeads = subscription.isPartial() ? VersionVector.EMPTY : since;
        for (Change head : heads) {
          changes.add(SnapshotRole.HEAD.assignTo(KnownHeads.removeValues(head, stampOnlyHeads)));
        }
        row.missingBases()
            .forEach(
                (id, version) ->
                    changes.add(createReference(SnapshotRole.MISSING_BASE, key, id, version)));
      }
      row.supersededIds()
          .forEach(id -> changes.add(createReference(SnapshotRole.SUPERSEDED_LOSER, key, id, 1)));
    }
    if (!server.environment.hasFault(Fault.SKIP_SNAPSHOT_FILTER)) {
      changes.removeIf(change -> !subscription.holdsKey(change.key(), TableId.findScope(change)));
    }
    return changes;
  }

  private static Change createReference(SnapshotRole role, RowKey key, ChangeId id, long version) {
    return role.assignTo(
        new Change(key, key.tableId(), null, new Stamp(id, version, 0, 0, 0), ChangeId.NONE));
  }

  @Override
  public long estimateTableRowCount() {
    return server.getDisk().rows.size();
  }

  @Override
  public long estimateSnapshotRowCount(VersionVector since, Subscription subscription) {
    return selectChanges(since, subscription).size();
  }

  @Override
  public VersionVector readMembershipChange(int officeId) {
    return VersionVector.EMPTY;
  }

  @Override
  public void updateStore(SnapshotSource.StoreUpdate update) throws SQLException {
    update.run(storage);
  }

  @Override
  public SnapshotSource.Session openSession() {
    return this;
  }

  @Override
  public SnapshotStore getStore() {
    return storage;
  }

  @Override
  public void close() {}
}
