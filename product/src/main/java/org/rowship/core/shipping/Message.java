package org.rowship.core.shipping;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;

/**
 * The replication protocol between neighbors, which is the same in both directions. A frame holds
 * one or more messages. Each frame that does not start with {@link Acknowledgement} is acknowledged
 * once its content is in the log.
 */
public sealed interface Message {
  int PROTOCOL_VERSION = 1;

  /** Precedes all other messages of a link, except acknowledgements. */
  sealed interface HandshakeMessage extends Message {}

  /** Negotiates or describes a snapshot transfer. */
  sealed interface SnapshotMessage extends Message {}

  /** Belongs to the column deltas of a thin link. Each end accepts them at any time. */
  sealed interface DeltaMessage extends Message {}

  /**
   * What the sender states before anything is shipped. {@link HelloExchange} delivers it.
   *
   * @param hasRows false until the sender has its first copy
   * @param chunkCounts how many chunks the sender has of each incomplete chunked payload
   */
  record Hello(
      long origin,
      boolean hasRows,
      VersionVector logged,
      Map<Long, Integer> chunkCounts,
      History history,
      int formatVersion,
      Subscription subscription)
      implements HandshakeMessage {
    public Hello(
        long origin,
        boolean hasRows,
        VersionVector logged,
        Map<Long, Integer> chunkCounts,
        History history,
        int formatVersion) {
      this(origin, hasRows, logged, chunkCounts, history, formatVersion, Subscription.NONE);
    }

    public Hello(
        long origin,
        boolean hasRows,
        VersionVector logged,
        Map<Long, Integer> chunkCounts,
        History history) {
      this(origin, hasRows, logged, chunkCounts, history, FormatVersion.CURRENT);
    }

    /** Creates a hello to a peer of whose past the sender states nothing. */
    public Hello(
        long origin, boolean hasRows, VersionVector logged, Map<Long, Integer> chunkCounts) {
      this(origin, hasRows, logged, chunkCounts, History.EMPTY);
    }

    /** Returns whether the sender accepts every message of format {@code minVersion}. */
    public boolean hasFormat(int minVersion) {
      return formatVersion >= minVersion;
    }

    Hello withLogged(VersionVector newLogged) {
      return new Hello(
          origin, hasRows, newLogged, chunkCounts, history, formatVersion, subscription);
    }

    public Hello withSubscription(Subscription newSubscription) {
      return new Hello(
          origin, hasRows, logged, chunkCounts, history, formatVersion, newSubscription);
    }
  }

  /** The origins in which the sender's version vector differs from its mark for the receiver. */
  record ChangedOrigins(List<Long> origins) implements HandshakeMessage {}

  /** A hello with only the changed origins of both sides, and a digest of the others. */
  record ShortHello(Hello hello, VersionVector.Digest omitted) implements HandshakeMessage {}

  /**
   * The sender has logged the first {@code frameCount} frames, the last in this time. Without
   * {@code isLogged} they have only arrived, which it states for the frames of a thin link.
   */
  record Acknowledgement(long frameCount, int handlingMicros, boolean isLogged) implements Message {
    public Acknowledgement(long frameCount, int handlingMicros) {
      this(frameCount, handlingMicros, true);
    }
  }

  /**
   * How the sender's version vector has grown.
   *
   * @param isCaughtUp whether the sender has all that an old disk could lack from its side of the
   *     link
   * @param logged what it has logged since its hello or its last such message
   * @param unflushed the part of all its logged version vector that a crash of the database can
   *     lose
   * @param unapplied the part whose apply it has not flushed, or null unless the receiver is its
   *     child
   */
  record Progress(
      boolean hasRows,
      boolean isCaughtUp,
      VersionVector logged,
      VersionVector unflushed,
      @Nullable VersionVector unapplied)
      implements Message {}

  /**
   * Markers that the receiver may lack. It is the first message of its frame.
   *
   * @param confirmedIds the receiver's markers that the sender has checked since its last such
   *     message
   * @param isComplete whether the sender has now sent all that it had at the handshake
   */
  record Markers(List<Marker> markers, List<Long> confirmedIds, boolean isComplete)
      implements Message {}

  /** A segment. The chunks of its chunked payload precede it. */
  record SegmentData(Segment segment) implements Message {}

  /** Stands for a {@link SegmentData} of each of its segments. Batches are numbered from 0. */
  record DeltaBatch(byte[] body, ImmutableIntArray sectionEnds) implements DeltaMessage {
    /** The section ends only guide the sender's {@link FrameCompressor}, and are not sent. */
    public DeltaBatch(byte[] body) {
      this(body, ImmutableIntArray.of());
    }
  }

  /**
   * Stands for the {@link Chunk}s of one block, whose changes are the only segment of {@code
   * batch}.
   */
  record PayloadBlock(long payloadId, int firstIndex, int chunkCount, DeltaBatch batch)
      implements DeltaMessage {}

  /** The sender cannot rebuild the changes of a batch that have these ascending indexes. */
  record RowRequest(long batchNumber, List<Integer> indexes) implements DeltaMessage {}

  /** The whole rows of the oldest unanswered {@link RowRequest}. */
  record RowReply(byte[] block) implements DeltaMessage {}

  /** The sender's base has differed in {@code columns}, a mask, which a delta had omitted. */
  record ColumnMismatch(int schemaVersionId, long columns) implements DeltaMessage {}

  /** Whether the sender could relay large batches unchanged, if they had models of their own. */
  record BatchPreference(boolean prefersStandalone) implements DeltaMessage {}

  record Chunk(long payloadId, int index, byte[] bytes) implements Message {}

  /**
   * The sender offers a snapshot transfer. {@code withheld} is a part of what it will not replay.
   */
  record SnapshotOffer(VersionVector withheld) implements SnapshotMessage {}

  /**
   * Is sent after the hello, and whenever it changes.
   *
   * @param observesEachChange whether a trigger at or beyond the sender could tell a snapshot
   *     transfer from a replay
   * @param blocksWriters whether a snapshot would be merged in place while applications write
   */
  record SnapshotPreference(boolean observesEachChange, boolean canExchange, boolean blocksWriters)
      implements SnapshotMessage {}

  record SnapshotRequest(VersionVector applied) implements SnapshotMessage {}

  /** Precedes the chunks of a snapshot. */
  record SnapshotStart(SnapshotHeader header) implements SnapshotMessage {}

  /** A later header of the last {@link SnapshotStart}, whose shared fields it does not repeat. */
  record SnapshotGrowth(SnapshotHeader header) implements SnapshotMessage {}

  /** A control message on its way along the tree. */
  record Routed(int senderId, int receiverId, int hopCount, String topic, byte[] body)
      implements Message {}
}
