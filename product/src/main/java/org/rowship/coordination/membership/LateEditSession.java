package org.rowship.coordination.membership;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.rowship.coordination.adoption.DemotedChanges;
import org.rowship.coordination.adoption.DemotedRank;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.delta.DeltaReceiver;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DerivedIds;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.link.Link;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.Signal;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.ClosedChanges;
import org.rowship.storage.store.DiscardedEntries;

/**
 * The link from a retired office, which gets no rows and whose control messages are dropped. Its
 * changes enter the network only demoted, under an origin derived from theirs, so each office ranks
 * them alike without knowing of the retirement.
 */
public final class LateEditSession implements LinkListener {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_INBOX_BYTES = 48 << 20;
  private static final int COLUMN_NAMES_FORMAT = 5;

  private final LocalOffice local;
  private final ConnectionPool pool;
  private final Link link;
  private final Supplier<Topology> topology;
  private final DemotedChanges demoted;
  private final Queue<byte[]> inbox = new ConcurrentLinkedQueue<>();
  private final Signal signal = new Signal();
  private final AtomicLong inboxBytes = new AtomicLong();
  private volatile boolean isClosed;
  private Deadline idleDeadline = Deadline.after(IDLE_TIMEOUT);
  private Deadline reportDeadline = Deadline.after(REPORT_INTERVAL);
  private final LossProbe lossProbe;
  private final LateEditOrder order = new LateEditOrder();
  private final LateEditSnapshot snapshot = new LateEditSnapshot();
  private final FrameDecompressor decompressor = new FrameDecompressor();
  private final DeltaReceiver<Integer> deltas;
  private final UnacceptedEdits unaccepted;
  private boolean peerHasColumnNames;

  /** The peer's changes of active offices that those have lost. */
  private VersionVector lostChanges = VersionVector.EMPTY;

  private VersionVector peerLogged = VersionVector.EMPTY;
  private VersionVector stated = VersionVector.EMPTY;

  /** Asks the active offices what they have. */
  @FunctionalInterface
  public interface LossProbe {
    /** Returns those of {@code changes} that their own office and all reachable ones lack. */
    VersionVector findLostChanges(VersionVector changes)
        throws InterruptedException, ExecutionException;
  }

  public LateEditSession(
      LocalOffice local,
      ConnectionPool pool,
      Link link,
      Supplier<Topology> topology,
      Supplier<Promotions> promotions,
      LossProbe lossProbe) {
    this.lossProbe = lossProbe;
    this.pool = pool;
    this.local = local;
    this.link = link;
    this.topology = topology;
    demoted = new DemotedChanges(ChangeId.getOfficeId(local.origin()), local.writer());
    deltas = new DeltaReceiver<>(local.deltas(), this::sendMessage, signal::notifyWaiter);
    unaccepted = new UnacceptedEdits(link.getPeerId(), pool, local.catalogs(), promotions);
  }

  @Override
  public void onFrame(byte[] frame) {
    if (inboxBytes.addAndGet(frame.length) > MAX_INBOX_BYTES) {
      throw new LinkException(
          "the peer has sent more than " + MAX_INBOX_BYTES + " unacknowledged bytes");
    }
    inbox.add(frame);
    signal.notifyWaiter();
  }

  @Override
  public void onClose(String reason) {
    isClosed = true;
  }

  /** Runs until the link closes. An idle link is closed, so that the peer reports the reason. */
  public void run() throws SQLException, InterruptedException, ExecutionException {
    try (decompressor;
        deltas) {
      Map<Long, Integer> chunkCounts = local.log().getStore().readChunkCounts(demoted.officeId());
      chunkCounts.forEach(snapshot::recordChunkCount);
      stated = addOriginals(subtractClosed(local.log().getLogged()));
      sendMessage(
          new Message.Hello(local.origin(), local.applied().hasRows(), stated, chunkCounts));
      sendRouted(ParentFinder.RETIRED_TOPIC, new byte[0]);
      long frameCount = 0;
      while (!isClosed && !idleDeadline.isExpired()) {
        receiveFrame();
        for (DeltaReceiver.ExpandedFrame<Integer> next; (next = deltas.pollFrame()) != null; ) {
          if (handleFrame(next.messages(), next.tag())) {
            sendMessage(new Message.Acknowledgement(++frameCount, 0));
          }
        }
        if (reportDeadline.isExpired()) {
          reportFlushedChanges();
        }
      }
      link.close(
          topology.get().getName(link.getPeerId())
              + " is retired; its edits only go to the conflict log");
    } catch (LinkException | MalformedDataException e) {
      link.close(String.valueOf(e.getMessage()));
    }
  }

  private void receiveFrame() throws InterruptedException {
    if (inbox.isEmpty()) {
      signal.await(POLL_INTERVAL);
    }
    byte[] frame = inbox.poll();
    if (frame != null) {
      List<Message> messages = MessageCodec.decodeFrame(decompressor.decompressFrame(frame));
      messages.forEach(unaccepted::handleMessage);
      deltas.addFrame(messages, frame.length);
    }
  }

  /** Returns whether the frame needs an acknowledgement. */
  private boolean handleFrame(List<Message> messages, int byteCount)
      throws SQLException, InterruptedException, ExecutionException {
    for (Message message : messages) {
      if (message instanceof Message.Hello hello) {
        peerLogged = hello.logged();
        peerHasColumnNames = hello.hasFormat(COLUMN_NAMES_FORMAT);
        findLostChanges();
      } else if (message instanceof Message.SnapshotOffer offer) {
        answerOffer(offer.withheld());
      } else if (message instanceof Message.SnapshotMessage snapshotMessage) {
        snapshot.recordHeader(snapshotMessage);
      } else if (message instanceof Message.Chunk chunk) {
        local.writer().append(link.getPeerId(), List.of(chunk), List.of()).get();
        snapshot.recordChunkCount(chunk.payloadId(), chunk.index() + 1);
        idleDeadline = Deadline.after(IDLE_TIMEOUT);
      } else if (message instanceof Message.SegmentData data) {
        acceptSegment(data.segment());
        idleDeadline = Deadline.after(IDLE_TIMEOUT);
      }
    }
    SnapshotHeader header = snapshot.takeCompleteHeader();
    if (header != null) {
      acceptSnapshot(header);
    }
    inboxBytes.addAndGet(-byteCount);
    return !(messages.get(0) instanceof Message.Acknowledgement);
  }

  private void findLostChanges() throws InterruptedException, ExecutionException {
    if (isPeerPartial()) {
      stateChanges(peerLogged.subtract(peerLogged.filterOffice(link.getPeerId())));
      return;
    }
    VersionVector relayed = peerLogged.subtract(stated).filterOrigins(origin -> !isRetired(origin));
    VersionVector unknown = subtractLogged(relayed, local.log().getLogged());
    stateChanges(relayed.subtract(unknown));
    if (!unknown.isEmpty()) {
      lostChanges = lossProbe.findLostChanges(unknown);
    }
  }

  /** The peer offers a snapshot for the changes that its log lacks, and pauses their channels. */
  private void answerOffer(VersionVector withheld) throws SQLException {
    if (selectAccepted(withheld).isEmpty()) {
      stateChanges(withheld);
      return;
    } else if (snapshot.tryRequest()) {
      sendMessage(new Message.SnapshotRequest(stated));
    }
    idleDeadline = Deadline.after(IDLE_TIMEOUT);
  }

  /** They count as unflushed, so the peer skips them on this link and does not delete them. */
  private void stateChanges(VersionVector changes) {
    if (!stated.containsAll(changes)) {
      stated = stated.union(changes);
      sendMessage(new Message.Progress(local.applied().hasRows(), false, changes, stated, null));
    }
  }

  /** The peer's mark advances, and it deletes segments, once all that it covers is flushed here. */
  private void reportFlushedChanges() throws SQLException {
    reportDeadline = Deadline.after(REPORT_INTERVAL);
    VersionVector flushed = addOriginals(subtractClosed(local.flusher().getFlushed()));
    VersionVector added = flushed.subtract(stated);
    stated = stated.union(added);
    if (!flushed.isEmpty()) {
      sendMessage(
          new Message.Progress(
              local.applied().hasRows(), false, added, stated.subtract(flushed), null));
    }
  }

  private void acceptSegment(Segment segment)
      throws SQLException, InterruptedException, ExecutionException {
    Handover handover = new Handover(segment.getVersionVector());
    if (!handover.accepted.isEmpty()) {
      ChunkReader.forEachBlock(local.log().getStore(), segment, handover::addBlock);
      handover.appendToLog();
    }
  }

  private void acceptSnapshot(SnapshotHeader header)
      throws SQLException, InterruptedException, ExecutionException {
    Handover handover = new Handover(header.covered().subtract(header.since()));
    for (ChunkReader reader = new ChunkReader(local.log().getStore(), header.chunkedPayload());
        reader.hasNextBlock(); ) {
      handover.addBlock(SnapshotRole.removeMissingBases(reader.readBlock()));
    }
    handover.appendToLog();
    pool.run(
        connection ->
            Sql.update(
                connection,
                "DELETE FROM rowship.part WHERE parcel_id = ? AND source = ?",
                header.chunkedPayload().id(),
                link.getPeerId()));
    stateChanges(header.covered());
  }

  /** An active office delivers the changes that it has itself, at their full rank. */
  private VersionVector selectAccepted(VersionVector changes) throws SQLException {
    if (!local.applied().hasRows()) {
      throw new LinkException("a late edit arrived before the first copy of the rows");
    }
    return subtractLogged(
        isPeerPartial()
            ? changes.filterOffice(link.getPeerId())
            : changes.filterOrigins(this::isRetired).union(changes.intersect(lostChanges)),
        subtractClosed(local.log().getLogged()));
  }

  /**
   * A partial office has only a part of the other offices' changes, so it hands over only its own.
   */
  private boolean isPeerPartial() {
    return topology.get().isPartial(link.getPeerId());
  }

  /** Removes the changes that are logged as they are or demoted. */
  private static VersionVector subtractLogged(VersionVector changes, VersionVector logged) {
    return DerivedIds.deriveIds(DerivedIds.deriveIds(changes.subtract(logged)).subtract(logged));
  }

  /** Demotes the accepted changes of a segment or a snapshot, into one segment for each origin. */
  private final class Handover {
    private final VersionVector accepted;
    private final Map<Long, DemotedChanges.SegmentBuilder> builders = new HashMap<>();

    Handover(VersionVector covered) throws SQLException {
      accepted = selectAccepted(covered);
    }

    void addBlock(List<Change> block) throws SQLException, InterruptedException {
      for (List<Change> changes :
          block.stream()
              .filter(change -> accepted.contains(change.id()) && !isRedundantRelease(change))
              .collect(Collectors.groupingBy(change -> change.id().origin()))
              .values()) {
        long origin = changes.get(0).id().origin();
        getBuilder(origin).addBlock(demoteChanges(DerivedIds.deriveOrigin(origin), changes));
      }
    }

    /**
     * A release repeats the row of its base, which this office has or takes over as well. In a
     * snapshot it names no base, and may be the only copy of a late edit.
     */
    private boolean isRedundantRelease(Change change) {
      ChangeId base = change.base();
      return change.isReleaseOrGrant()
          && (change.isNeverEdited()
              || accepted.contains(base)
              || (base.counter() > 0
                  && subtractLogged(VersionVector.of(base), local.log().getLogged()).isEmpty()));
    }

    void appendToLog() throws InterruptedException, ExecutionException {
      for (long origin : accepted.asMap().keySet()) {
        getBuilder(origin)
            .appendToLog(DerivedIds.deriveOrigin(origin), accepted.getCounters(origin));
      }
    }

    private DemotedChanges.SegmentBuilder getBuilder(long origin) {
      return builders.computeIfAbsent(origin, unused -> new DemotedChanges.SegmentBuilder(demoted));
    }
  }

  private List<Change> demoteChanges(long demotedOrigin, List<Change> changes)
      throws SQLException, InterruptedException {
    List<Change> knownChanges =
        unaccepted.saveUnacceptedChanges(
            changes.stream().filter(this::isUserData).toList(), this::requestNames);
    Catalog catalog = local.catalogs().get();
    VersionVector logged = local.log().getLogged();
    List<Change> demotedChanges =
        knownChanges.stream()
            .map(order::dateAfterBase)
            .map(
                change ->
                    change
                        .demote(
                            demotedOrigin,
                            change.stamp().tokenHolder() == 0 ? 0 : topology.get().getHead().id())
                        .withBase(
                            DerivedIds.deriveBase(change.id(), change.base(), logged, peerLogged)))
            .toList();
    return pool.call(
        connection ->
            DemotedRank.rankBelowStoredRows(connection, catalog, demotedChanges, peerLogged));
  }

  /**
   * Includes a removed table, whose changes reach {@code rowship.discarded_value} when applied, and
   * that view's entries. Through the other internal rows, a retired office could change the
   * network.
   */
  private boolean isUserData(Change change) {
    Table table = local.catalogs().get().findTable(change.key().tableId());
    if (table == null) {
      // A link has no values, and no schema version by which a receiver would recognize a removal.
      return !change.isLink();
    }
    byte[] values = change.values();
    return !table.isInternal()
        || (table.name().equals("rowship.discarded_entry")
            && values != null
            && DiscardedEntries.findMigrationCopy(values) == null);
  }

  /** Later frames wait in {@link #deltas} meanwhile. An earlier release does not answer. */
  private void requestNames(int schemaVersionId) throws InterruptedException {
    Deadline deadline = Deadline.after(IDLE_TIMEOUT);
    Deadline nextRequest = Deadline.now();
    while (peerHasColumnNames && !unaccepted.hasNames(schemaVersionId)) {
      if (isClosed || deadline.isExpired()) {
        throw new LinkException("the peer has not described schema version " + schemaVersionId);
      } else if (nextRequest.isExpired()) {
        sendRouted(UnacceptedEdits.REQUEST_TOPIC, Json.encode(schemaVersionId));
        nextRequest = Deadline.after(REPORT_INTERVAL);
      }
      receiveFrame();
    }
  }

  /** Removes the counters that a row recovery has closed without their changes. */
  private VersionVector subtractClosed(VersionVector logged) throws SQLException {
    return logged.subtract(pool.call(ClosedChanges::readChanges));
  }

  /** States each demoted change under its original ID too, so that it is not sent again. */
  private VersionVector addOriginals(VersionVector logged) {
    return logged.union(DerivedIds.deriveIds(logged.filterOrigins(this::isRetired)));
  }

  private boolean isRetired(long origin) {
    Office office = topology.get().findOffice(ChangeId.getOfficeId(origin));
    return office != null && office.retired();
  }

  private void sendRouted(String topic, byte[] body) {
    sendMessage(new Message.Routed(demoted.officeId(), link.getPeerId(), 0, topic, body));
  }

  private void sendMessage(Message message) {
    link.send(MessageCodec.encode(message, new Encoder()).toByteArray());
  }
}
