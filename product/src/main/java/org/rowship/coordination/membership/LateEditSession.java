package org.rowship.coordination.membership;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.rowship.coordination.adoption.DemotedChanges;
import org.rowship.coordination.adoption.DemotedRank;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.link.Link;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.LocalOffice;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.log.ChunkReader;

/**
 * The link from a retired office, which gets no rows and whose control messages are dropped. Its
 * changes enter the network only demoted, under an origin derived from theirs, so each office ranks
 * them alike without knowing of the retirement.
 */
public final class LateEditSession implements LinkListener {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_INBOX_BYTES = 48 << 20;

  private final LocalOffice local;
  private final ConnectionPool pool;
  private final Link link;
  private final Supplier<Topology> topology;
  private final DemotedChanges demoted;
  private final BlockingQueue<byte[]> inbox = new LinkedBlockingQueue<>();
  private final AtomicLong inboxBytes = new AtomicLong();
  private volatile boolean isClosed;
  private Deadline idleDeadline = Deadline.after(IDLE_TIMEOUT);

  public LateEditSession(
      LocalOffice local, ConnectionPool pool, Link link, Supplier<Topology> topology) {
    this.pool = pool;
    this.local = local;
    this.link = link;
    this.topology = topology;
    demoted = new DemotedChanges(ChangeId.getOfficeId(local.origin()), local.writer());
  }

  @Override
  public void onFrame(byte[] frame) {
    if (inboxBytes.addAndGet(frame.length) > MAX_INBOX_BYTES) {
      throw new LinkException(
          "the peer has sent more than " + MAX_INBOX_BYTES + " unacknowledged bytes");
    }
    inbox.add(frame);
  }

  @Override
  public void onClose(String reason) {
    isClosed = true;
  }

  /** Runs until the link closes. An idle link is closed, so that the peer reports the reason. */
  public void run() throws SQLException, InterruptedException, ExecutionException {
    sendMessage(
        new Message.Hello(
            local.origin(),
            local.applied().hasRows(),
            true,
            getVersionVectorWithOriginals(),
            local.log().getStore().readChunkCounts(demoted.officeId())));
    try (FrameDecompressor decompressor = new FrameDecompressor()) {
      sendMessage(
          new Message.Routed(
              demoted.officeId(), link.getPeerId(), 0, ParentFinder.RETIRED_TOPIC, new byte[0]));
      long frameCount = 0;
      while (!isClosed && !idleDeadline.isExpired()) {
        byte[] frame = inbox.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (frame != null && handleFrame(frame, decompressor)) {
          sendMessage(new Message.Acknowledgement(++frameCount, 0));
        }
      }
      link.close(
          topology.get().getName(link.getPeerId())
              + " is retired; its edits only go to the conflict log");
    } catch (LinkException | MalformedDataException e) {
      link.close(String.valueOf(e.getMessage()));
    }
  }

  /** Returns whether the frame needs an acknowledgement. */
  private boolean handleFrame(byte[] frame, FrameDecompressor decompressor)
      throws SQLException, InterruptedException, ExecutionException {
    List<Message> messages = MessageCodec.decodeFrame(decompressor.decompressFrame(frame));
    for (Message message : messages) {
      if (message instanceof Message.Chunk chunk) {
        local.writer().append(link.getPeerId(), List.of(chunk), List.of()).get();
        idleDeadline = Deadline.after(IDLE_TIMEOUT);
      } else if (message instanceof Message.SegmentData data) {
        acceptSegment(data.segment());
        idleDeadline = Deadline.after(IDLE_TIMEOUT);
      }
    }
    inboxBytes.addAndGet(-frame.length);
    return !(messages.get(0) instanceof Message.Acknowledgement);
  }

  /** An active office delivers its changes itself, at their full rank. */
  private void acceptSegment(Segment segment)
      throws SQLException, InterruptedException, ExecutionException {
    if (!local.applied().hasRows()) {
      throw new LinkException("a segment arrived before the first copy of the rows");
    } else if (!isRetired(segment.origin())) {
      return;
    }
    long demotedOrigin = deriveOrigin(segment.origin());
    VersionVector logged = local.log().getLogged();
    CounterSet unknown =
        segment
            .counters()
            .subtract(logged.getCounters(segment.origin()))
            .subtract(logged.getCounters(demotedOrigin));
    DemotedChanges.SegmentBuilder builder = new DemotedChanges.SegmentBuilder(demoted);
    if (segment.chunkedPayload() != null) {
      for (ChunkReader reader = new ChunkReader(local.log().getStore(), segment.chunkedPayload());
          reader.hasNextBlock(); ) {
        builder.addBlock(demoteChanges(demotedOrigin, unknown, reader.readBlock()));
      }
    }
    builder.addBlock(demoteChanges(demotedOrigin, unknown, segment.decodeBlock()));
    builder.appendToLog(demotedOrigin, unknown);
  }

  /** Drops changes of internal tables, through which a retired office could change the network. */
  private List<Change> demoteChanges(long demotedOrigin, CounterSet unknown, List<Change> changes)
      throws SQLException {
    List<Integer> tableIds =
        local.catalogs().get().getUserTables().stream().map(Table::id).toList();
    List<Change> demotedChanges =
        changes.stream()
            .filter(
                change ->
                    unknown.contains(change.id().counter())
                        && tableIds.contains(change.key().tableId()))
            .map(
                change ->
                    change.demote(
                        demotedOrigin,
                        change.stamp().tokenHolder() == 0 ? 0 : topology.get().getHead().id()))
            .toList();
    return pool.call(
        connection ->
            DemotedRank.rankBelowStoredRows(connection, local.catalogs().get(), demotedChanges));
  }

  /** States each demoted change under its original ID too, so that it is not sent again. */
  private VersionVector getVersionVectorWithOriginals() {
    VersionVector logged = local.log().getLogged();
    VersionVector.Builder stated = logged.toBuilder();
    logged
        .filterOrigins(this::isRetired)
        .asMap()
        .forEach((origin, counters) -> stated.add(deriveOrigin(origin), counters));
    return stated.build();
  }

  /** Maps an origin to that of its demoted changes, and back. */
  private static long deriveOrigin(long origin) {
    return origin ^ 1;
  }

  private boolean isRetired(long origin) {
    Office office = topology.get().findOffice(ChangeId.getOfficeId(origin));
    return office != null && office.retired();
  }

  private void sendMessage(Message message) {
    link.send(MessageCodec.encode(message, new Encoder()).toByteArray());
  }
}
