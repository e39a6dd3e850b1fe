package org.rowship.simulation;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.HelloExchange;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.shipping.PeerVersionVector;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** One office's side of one connection. Messages cross it in their wire format. */
final class LinkEnd {
  final Incarnation local;
  private final Environment environment;
  private final Deque<Runnable> inbox = new ArrayDeque<>();
  private final Map<Integer, ChannelPosition> positions = new HashMap<>();
  private final Set<ChangeId> receivedIds = new HashSet<>();
  private LinkEnd remote;
  private HelloExchange helloExchange;
  private VersionVector statedLogged;
  private PeerVersionVector peerVersionVector;
  private boolean peerHasRows;
  private boolean isWaitingForSnapshot;
  private VersionVector withheld = VersionVector.EMPTY;
  private Message.Progress reported;

  private LinkEnd(Incarnation local, Environment environment) {
    this.local = local;
    this.environment = environment;
  }

  static List<LinkEnd> connect(Incarnation child, Incarnation parent, Environment environment) {
    List<LinkEnd> ends = List.of(new LinkEnd(child, environment), new LinkEnd(parent, environment));
    for (int index = 0; index < 2; index++) {
      LinkEnd end = ends.get(index);
      end.remote = ends.get(1 - index);
      Disk disk = end.local.disk;
      // The minimum is so low that all but the offices with few origins send short hellos.
      end.helloExchange =
          new HelloExchange(
              new Message.Hello(end.local.origin, disk.hasRows, false, disk.logged, Map.of()),
              disk.marks.getOrDefault(end.remote.local.getOfficeId(), Mark.START).versionVector(),
              -4,
              end::sendMessage);
      end.statedLogged = disk.logged;
    }
    return ends;
  }

  /** Handles the next message, and returns whether there was one. */
  boolean receiveMessage() {
    Runnable handler = inbox.poll();
    if (handler != null) {
      handler.run();
    }
    return handler != null;
  }

  void reportProgress() {
    if (peerVersionVector == null) {
      return;
    }
    Message.Progress progress =
        new Message.Progress(
            local.disk.hasRows, true, local.disk.logged, VersionVector.EMPTY, null);
    if (!progress.equals(reported)) {
      reported = progress;
      sendMessage(progress);
    }
    VersionVector offered =
        local.disk.logStart.union(withheld).subtract(peerVersionVector.toVersionVector());
    if (local.disk.hasRows && !offered.isEmpty()) {
      sendMessage(new Message.SnapshotOffer(offered.limitOrigins(1)));
    }
  }

  /**
   * Sends the next few segments of {@code channel}, sometimes joined, and returns whether it did.
   */
  boolean shipChannel(int channel) {
    if (!peerHasRows
        || (environment.fault() != Fault.IGNORE_LOG_START
            && peerVersionVector
                .getChannelsBelowLogStart(local.disk.logStart.union(withheld))
                .contains(channel))) {
      return false;
    }
    int maxCount = 1 + environment.random().nextInt(3);
    List<Segment> segments = new ArrayList<>();
    for (var entry :
        local
            .disk
            .channels
            .get(channel)
            .tailMap(positions.getOrDefault(channel, ChannelPosition.START).position(), false)
            .entrySet()) {
      Segment segment = entry.getValue();
      if (!peerVersionVector.covers(segment)) {
        if (segments.size() == maxCount
            || (!segments.isEmpty() && segment.origin() != segments.get(0).origin())) {
          break;
        }
        environment.history().checkNoEcho(listIds(segment), receivedIds);
        segments.add(segment);
      }
      positions.put(channel, new ChannelPosition(entry.getKey(), 0, 0));
    }
    if (segments.isEmpty()) {
      return false;
    }
    Segment joined = Iterables.getOnlyElement(Segment.concatenate(segments));
    sendMessage(new Message.SegmentData(joined));
    peerVersionVector.add(joined);
    Mark mark = new Mark(Map.copyOf(positions), peerVersionVector.toVersionVector());
    Runnable handleAcknowledgement =
        () -> local.disk.marks.put(remote.local.getOfficeId(), Mark.decode(mark.encode()));
    remote.inbox.add(() -> inbox.add(handleAcknowledgement));
    return true;
  }

  private void sendMessage(Message message) {
    byte[] frame = MessageCodec.encode(message, new Encoder()).toByteArray();
    remote.inbox.add(() -> MessageCodec.decodeFrame(frame).forEach(remote::handleMessage));
  }

  private void handleMessage(Message message) {
    Disk disk = local.disk;
    if (message instanceof Message.HandshakeMessage) {
      Message.Hello hello = helloExchange.receiveMessage(message);
      if (hello == null) {
        return;
      }
      Preconditions.checkState(
          hello.logged().asMap().equals(remote.statedLogged.asMap()),
          "the hello differs from the one that was sent");
      Mark mark = disk.marks.getOrDefault(remote.local.getOfficeId(), Mark.START);
      Mark resumePoint = mark.getResumePoint(hello.logged());
      positions.putAll(
          (environment.fault() == Fault.KEEP_MARK_AFTER_RESTORE ? mark : resumePoint).positions());
      disk.marks.put(remote.local.getOfficeId(), resumePoint);
      peerVersionVector = new PeerVersionVector(resumePoint.versionVector());
      peerHasRows = hello.hasRows();
      // As if the backlog were deeper than the tables are large.
      withheld = environment.random().nextInt(8) == 0 ? disk.applied : VersionVector.EMPTY;
    } else if (message instanceof Message.SegmentData data) {
      receivedIds.addAll(listIds(data.segment()));
      if (environment.fault() != Fault.FORGET_SOURCE) {
        peerVersionVector.add(data.segment());
      }
      disk.appendSegment(data.segment());
    } else if (message instanceof Message.Progress progress) {
      peerVersionVector.add(progress.logged());
      peerHasRows = progress.hasRows();
    } else if (message instanceof Message.SnapshotOffer offer) {
      if (!isWaitingForSnapshot
          && local.receivedSnapshot == null
          && !(disk.hasRows && disk.logged.containsAll(offer.withheld()))) {
        isWaitingForSnapshot = true;
        sendMessage(new Message.SnapshotRequest(disk.applied));
      }
    } else if (message instanceof Message.SnapshotRequest request) {
      State state = State.build(disk, request.applied());
      remote.inbox.add(
          () -> {
            remote.isWaitingForSnapshot = false;
            remote.local.receivedSnapshot = state;
          });
    }
  }

  private static Set<ChangeId> listIds(Segment segment) {
    return LongStream.rangeClosed(1, segment.counters().getMax())
        .filter(segment.counters()::contains)
        .mapToObj(counter -> new ChangeId(segment.origin(), counter))
        .collect(Collectors.toSet());
  }
}
