package org.rowship.core.shipping;

import java.util.Map;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.StateHeader;

/**
 * The replication protocol between neighbors, which is the same in both directions. A frame holds
 * one or more messages. Each frame that does not start with {@link Acknowledgement} is acknowledged
 * once its content is in the log.
 */
public sealed interface Message {
  int PROTOCOL_VERSION = 1;

  /**
   * The first message on a link.
   *
   * @param hasRows false until the sender has its first copy
   * @param observesEachChange whether a trigger at the sender could tell a state transfer from a
   *     replay
   * @param partCounts how many parts the sender has of each incomplete parcel
   */
  record Hello(
      long origin,
      boolean hasRows,
      boolean observesEachChange,
      Knowledge logged,
      Map<Long, Integer> partCounts,
      History history)
      implements Message {
    /** Creates a hello to a peer of whose past the sender states nothing. */
    public Hello(
        long origin,
        boolean hasRows,
        boolean observesEachChange,
        Knowledge logged,
        Map<Long, Integer> partCounts) {
      this(origin, hasRows, observesEachChange, logged, partCounts, History.EMPTY);
    }
  }

  /** The sender has logged the first {@code frameCount} frames, the last in this time. */
  record Acknowledgement(long frameCount, int handlingMicros) implements Message {}

  /**
   * The sender's knowledge of the origins that changed since its last such message.
   *
   * @param isCaughtUp whether the sender has all that an old disk could lack from its side of the
   *     link
   * @param flushed the part of the logged knowledge that a crash of the database cannot lose
   */
  record Progress(
      boolean hasRows, boolean isCaughtUp, Knowledge logged, Knowledge flushed, Knowledge applied)
      implements Message {}

  /** A segment. The parts of its parcel precede it. */
  record SegmentData(Segment segment) implements Message {}

  record Part(long parcelId, int index, byte[] bytes) implements Message {}

  /** The sender will not replay {@code withheld}, and offers its effect as a state transfer. */
  record StateOffer(Knowledge withheld) implements Message {}

  record StateRequest(Knowledge applied) implements Message {}

  /** Precedes the parts of a state, and is repeated as the state grows until it is complete. */
  record StateStart(StateHeader header) implements Message {}

  /** A control message on its way along the tree. */
  record Routed(int senderId, int receiverId, int hopCount, String topic, byte[] body)
      implements Message {}
}
