package org.rowship.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.codec.Encoder;
import org.rowship.core.delta.BatchCodec;
import org.rowship.core.route.DetourReports;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Marker;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.link.Link;
import org.rowship.replication.ship.LinkException;
import org.rowship.replication.ship.PeerSession;

/**
 * One office's side of one connection. It carries the frames of a production {@link PeerSession},
 * and decodes them for the checkers.
 */
final class LinkEnd implements Link {
  final Agent local;
  private final int peerId;
  private final Environment environment;
  private final PeerSession session;
  private final CompletableFuture<Void> logBarrier;
  private final Deque<Frame> inbox = new ArrayDeque<>();
  private final FrameDecompressor decompressor = new FrameDecompressor();
  private final BatchCodec batchCodec = new BatchCodec();

  /** The messages that the session has been given and may not have handled. */
  private final List<Message> deliveredMessages = new ArrayList<>();

  private final List<Segment> deliveredSegments = new ArrayList<>();
  private final RangeSet<ChangeId> receivedIds = TreeRangeSet.create();
  private final Set<Long> sentPayloadIds = new HashSet<>();
  private Map<Integer, Integer> reportedDetours = Map.of();
  private LinkEnd remote;
  private boolean hasSentHello;
  private boolean hasAcceptedHello;
  private boolean isClosed;

  /** {@code segments} also has the headers of the batches in {@code messages}. */
  private record Frame(
      ByteBuffer bytes, ByteBuffer plainBytes, List<Message> messages, List<Segment> segments) {}

  private LinkEnd(Agent local, int peerId) {
    this.local = local;
    this.peerId = peerId;
    environment = local.server.environment;
    session = local.peers.createSession(this);
    logBarrier = session.requestLogBarrier();
  }

  static List<LinkEnd> connect(Agent child, Agent parent) {
    LinkEnd childEnd = new LinkEnd(child, parent.getOfficeId());
    LinkEnd parentEnd = new LinkEnd(parent, child.getOfficeId());
    childEnd.remote = parentEnd;
    parentEnd.remote = childEnd;
    return List.of(childEnd, parentEnd);
  }

  boolean isClosed() {
    return isClosed;
  }

  DetourReports.Report getReport() {
    return new DetourReports.Report(peerId, peerId > local.getOfficeId(), reportedDetours);
  }

  /** Returns whether the peer has learned something new. */
  boolean sendDetours(Map<Integer, Integer> detours) {
    boolean isNew = !detours.equals(remote.reportedDetours);
    remote.reportedDetours = detours;
    return isNew;
  }

  boolean isEstablished() {
    return hasAcceptedHello && remote.hasAcceptedHello && !isClosed && !remote.isClosed;
  }

  /**
   * Delivers up to {@code maxFrameCount} frames and runs the session once. Returns whether it has
   * work left. A close by the peer arrives after its frames.
   */
  boolean runSession(int maxFrameCount) throws Exception {
    if (isClosed || (remote.isClosed && inbox.isEmpty())) {
      close("the peer has closed the link");
      return false;
    }
    if (!logBarrier.isDone()) {
      return true;
    }
    if (!hasSentHello) {
      hasSentHello = true;
      session.sendHello();
    }
    for (int count = 0; count < maxFrameCount && !inbox.isEmpty(); count++) {
      deliverFrame(inbox.remove());
    }
    try {
      if (session.exchangeMessages() || session.hasUnhandledFrames()) {
        return true;
      }
      recordHandledMessages();
    } catch (LinkException e) {
      close(e.getMessage());
    }
    return false;
  }

  /**
   * Cuts the link inside a chunked payload, if the next frame has one. Production chunks each fill
   * a frame, but the simulated ones are so small that they share one.
   */
  void cutInsidePayload() throws Exception {
    List<Message> messages = inbox.isEmpty() ? List.of() : inbox.element().messages();
    int chunkIndex = Iterables.indexOf(messages, Message.Chunk.class::isInstance);
    if (chunkIndex >= 0) {
      inbox.push(encodeFrame(messages.subList(0, chunkIndex + 1)));
      runSession(1);
      close("the link is cut");
    }
  }

  @Override
  public boolean hasFormat(int minVersion) {
    return true;
  }

  @Override
  public int getPeerId() {
    return peerId;
  }

  @Override
  public void send(byte[] frame) {
    if (isClosed) {
      return;
    }
    environment.trace().recordFrame(frame);
    byte[] plainFrame = decompressor.decompressFrame(frame);
    List<Message> messages = MessageCodec.decodeFrame(plainFrame);
    List<Segment> segments = new ArrayList<>();
    for (Message message : messages) {
      hasAcceptedHello |= message instanceof Message.Progress;

      if (message instanceof Message.SegmentData data) {
        segments.add(data.segment());
      } else if (message instanceof Message.DeltaBatch batch) {
        segments.addAll(batchCodec.decode(batch).headers());
      } else if (message instanceof Message.PayloadBlock block) {
        batchCodec.decode(block.batch());
        environment.trace().recordEvent(Trace.Event.PAYLOAD_BLOCK_SENT);
      } else if (message instanceof Message.RowRequest) {
        environment.trace().recordEvent(Trace.Event.WHOLE_ROW_REQUESTED);
      } else if (message instanceof Message.ColumnMismatch) {
        environment.trace().recordEvent(Trace.Event.WRONG_BASE_DETECTED);
      } else if (message instanceof Message.Chunk chunk
          && sentPayloadIds.add(chunk.payloadId())
          && chunk.index() > 0) {
        environment.trace().recordEvent(Trace.Event.PAYLOAD_RESUMED);
      } else if (message instanceof Message.Markers sent
          && sent.markers().stream().anyMatch(Marker::isDispute)) {
        environment.trace().recordEvent(Trace.Event.CHANGES_DISPUTED);
      } else if (message instanceof Message.SnapshotStart && !local.hasRows()) {
        environment.trace().recordEvent(Trace.Event.FIRST_COPY_RELAYED);
      }
    }
    segments.forEach(
        segment -> environment.history().checkNoEcho(collectIds(segment), receivedIds));
    remote.inbox.add(
        new Frame(ByteBuffer.wrap(frame), ByteBuffer.wrap(plainFrame), messages, segments));
  }

  @Override
  public void close(String reason) {
    if (!isClosed) {
      isClosed = true;

      session.onClose(reason);
      session.close();
      decompressor.close();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail.
  private void deliverFrame(Frame frame) {
    deliveredMessages.addAll(frame.messages());
    deliveredSegments.addAll(frame.segments());
    if (environment.hasFault(Fault.FORGET_SOURCE)
        && frame.messages().size() == 1
        && frame.messages().get(0) instanceof Message.SegmentData data
        && data.segment().chunkedPayload() == null) {
      // The segment bypasses the session, which gets a frame that only needs an acknowledgement.
      local.writer.append(peerId, List.of(), List.of(data.segment()));
      session.onFrame(
          encodeFrame(List.of(new Message.SnapshotOffer(VersionVector.EMPTY))).bytes().array());
    } else if (environment.hasFault(Fault.DROP_FILTERED_SAMPLES)) {
      session.onFrame(
          encodeFrame(Lists.transform(frame.messages(), LinkEnd::dropFilteredSamples))
              .bytes()
              .array());
    } else if (environment.hasFault(Fault.FORGET_SOURCE)) {
      // The session has missed frames of the compressed stream, so it gets the others plain.
      session.onFrame(frame.plainBytes().array());
    } else {
      session.onFrame(frame.bytes().array());
    }
  }

  private void recordHandledMessages() {
    deliveredSegments.forEach(segment -> receivedIds.addAll(collectIds(segment)));
    deliveredSegments.clear();
    for (Message message : deliveredMessages) {
      if (message instanceof Message.Progress && local.getRoute().getUplinkId() == peerId) {
        environment
            .history()
            .checkConfirmation(
                local.peers.getAppliedVersionVector(local.getRoute().getUplinkId()),
                remote.local.server.database.durable);
      }
    }
    deliveredMessages.clear();
  }

  private static Message dropFilteredSamples(Message message) {
    return message instanceof Message.SegmentData data
        ? new Message.SegmentData(data.segment().withFilteredSamples(List.of()))
        : message;
  }

  private static Frame encodeFrame(List<Message> messages) {
    Encoder output = new Encoder();
    messages.forEach(message -> MessageCodec.encode(message, output));
    ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray());
    return new Frame(bytes, bytes, messages, List.of());
  }

  private static RangeSet<ChangeId> collectIds(Segment segment) {
    RangeSet<ChangeId> ids = TreeRangeSet.create();
    CounterSet counters = segment.counters();
    for (int index = 0; index < counters.getBoundCount(); index += 2) {
      ids.add(
          Range.closedOpen(
              new ChangeId(segment.origin(), counters.getBound(index)),
              new ChangeId(segment.origin(), counters.getBound(index + 1))));
    }
    return ids;
  }
}
