package org.rowship.core.shipping;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.Message.Acknowledgement;
import org.rowship.core.shipping.Message.ChangedOrigins;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.shipping.Message.Hello;
import org.rowship.core.shipping.Message.Progress;
import org.rowship.core.shipping.Message.Routed;
import org.rowship.core.shipping.Message.SegmentData;
import org.rowship.core.shipping.Message.ShortHello;
import org.rowship.core.shipping.Message.SnapshotGrowth;
import org.rowship.core.shipping.Message.SnapshotOffer;
import org.rowship.core.shipping.Message.SnapshotRequest;
import org.rowship.core.shipping.Message.SnapshotStart;
import org.rowship.core.topology.Office;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;

/** Encodes each {@link Message} as a type number and its fields. */
public final class MessageCodec {
  private static final int HELLO = 1;
  private static final int ACKNOWLEDGEMENT = 2;
  private static final int PROGRESS = 3;
  private static final int SEGMENT = 4;
  private static final int CHUNK = 5;
  private static final int SNAPSHOT_OFFER = 6;
  private static final int SNAPSHOT_REQUEST = 7;
  private static final int SNAPSHOT_START = 8;
  private static final int ROUTED = 9;
  private static final int CHANGED_ORIGINS = 10;
  private static final int SHORT_HELLO = 11;
  private static final int SNAPSHOT_GROWTH = 12;

  private static final int MAX_MESSAGES_PER_FRAME = 1 << 16;

  /** A hello states its format as the chunk count of this payload ID, which format 1 ignores. */
  private static final long FORMAT_VERSION_KEY = 0;

  private MessageCodec() {}

  public static Encoder encode(Message message, Encoder output) {
    if (message instanceof Hello hello) {
      encodeHello(hello, output.writeUnsigned(HELLO));
    } else if (message instanceof ChangedOrigins changed) {
      output.writeUnsigned(CHANGED_ORIGINS).writeUnsigned(Message.PROTOCOL_VERSION);
      output.writeUnsigned(changed.origins().size());
      changed.origins().forEach(output::writeUnsigned);
    } else if (message instanceof ShortHello shortHello) {
      encodeHello(shortHello.hello(), output.writeUnsigned(SHORT_HELLO));
      output.writeUnsigned(shortHello.omitted().high()).writeUnsigned(shortHello.omitted().low());
    } else if (message instanceof Acknowledgement acknowledgement) {
      output
          .writeUnsigned(ACKNOWLEDGEMENT)
          .writeUnsigned(acknowledgement.frameCount())
          .writeUnsigned(acknowledgement.handlingMicros());
    } else if (message instanceof Progress progress) {
      output
          .writeUnsigned(PROGRESS)
          .writeBoolean(progress.hasRows())
          .writeBoolean(progress.isCaughtUp())
          .writeVersionVector(progress.logged())
          .writeVersionVector(progress.unflushed())
          .writeBoolean(progress.unapplied() != null);
      if (progress.unapplied() != null) {
        output.writeVersionVector(progress.unapplied());
      }
    } else if (message instanceof SegmentData data) {
      data.segment().encode(output.writeUnsigned(SEGMENT));
    } else if (message instanceof Chunk chunk) {
      output
          .writeUnsigned(CHUNK)
          .writeUnsigned(chunk.payloadId())
          .writeUnsigned(chunk.index())
          .writeBytes(chunk.bytes());
    } else if (message instanceof SnapshotOffer offer) {
      output.writeUnsigned(SNAPSHOT_OFFER).writeVersionVector(offer.withheld());
    } else if (message instanceof SnapshotRequest request) {
      output.writeUnsigned(SNAPSHOT_REQUEST).writeVersionVector(request.applied());
    } else if (message instanceof SnapshotStart start) {
      start.header().encode(output.writeUnsigned(SNAPSHOT_START));
    } else if (message instanceof SnapshotGrowth growth) {
      growth.header().encode(output.writeUnsigned(SNAPSHOT_GROWTH));
    } else if (message instanceof Routed routed) {
      output
          .writeUnsigned(ROUTED)
          .writeUnsigned(routed.senderId())
          .writeUnsigned(routed.receiverId());
      output.writeUnsigned(routed.hopCount()).writeString(routed.topic()).writeBytes(routed.body());
    }
    return output;
  }

  public static boolean isAcknowledgement(byte[] frame) {
    return frame.length > 0 && frame[0] == ACKNOWLEDGEMENT;
  }

  /** Decodes and validates a whole frame, so that a malformed one has no partial effect. */
  public static List<Message> decodeFrame(byte[] frame) {
    Decoder input = new Decoder(frame);
    List<Message> messages = new ArrayList<>();
    do {
      if (messages.size() == MAX_MESSAGES_PER_FRAME) {
        throw new MalformedDataException(
            "a frame has more than " + MAX_MESSAGES_PER_FRAME + " messages");
      }
      messages.add(decode(input));
    } while (input.hasRemaining());
    return messages;
  }

  private static Message decode(Decoder input) {
    int type = input.readInt("a message type", Integer.MAX_VALUE);
    return switch (type) {
      case HELLO -> decodeHello(input);
      case CHANGED_ORIGINS -> decodeChangedOrigins(input);
      case SHORT_HELLO ->
          new ShortHello(
              decodeHello(input),
              new VersionVector.Digest(input.readUnsigned(), input.readUnsigned()));
      case ACKNOWLEDGEMENT ->
          new Acknowledgement(
              input.readLong("a frame count", Long.MAX_VALUE),
              input.readInt("a handling time", Integer.MAX_VALUE));
      case PROGRESS ->
          new Progress(
              input.readBoolean(),
              input.readBoolean(),
              input.readVersionVector(),
              input.readVersionVector(),
              input.readBoolean() ? input.readVersionVector() : null);
      case SEGMENT -> decodeSegment(input);
      case CHUNK ->
          new Chunk(
              input.readUnsigned(),
              input.readInt("a part index", Integer.MAX_VALUE - 1),
              input.readBytes());
      case SNAPSHOT_OFFER -> new SnapshotOffer(input.readVersionVector());
      case SNAPSHOT_REQUEST -> new SnapshotRequest(input.readVersionVector());
      case SNAPSHOT_START -> new SnapshotStart(SnapshotHeader.decode(input));
      case SNAPSHOT_GROWTH -> new SnapshotGrowth(SnapshotHeader.decode(input));
      case ROUTED ->
          new Routed(
              input.readInt("a sender", Office.MAX_ID),
              input.readInt("a receiver", Office.MAX_ID),
              input.readInt("a hop count", Office.MAX_ID),
              input.readString(),
              input.readBytes());
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }

  private static void encodeHello(Hello hello, Encoder output) {
    output.writeUnsigned(Message.PROTOCOL_VERSION).writeUnsigned(hello.origin());
    output
        .writeBoolean(hello.hasRows())
        .writeBoolean(hello.observesEachChange())
        .writeVersionVector(hello.logged());
    output.writeUnsigned(hello.chunkCounts().size() + 1);
    output.writeUnsigned(FORMAT_VERSION_KEY);
    output.writeUnsigned(hello.formatVersion());
    hello
        .chunkCounts()
        .forEach((payloadId, count) -> output.writeUnsigned(payloadId).writeUnsigned(count));
    hello.history().encode(output);
  }

  private static void checkVersion(Decoder input) {
    long version = input.readUnsigned();
    if (version != Message.PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "the peer speaks protocol version " + version + ", expected " + Message.PROTOCOL_VERSION);
    }
  }

  private static ChangedOrigins decodeChangedOrigins(Decoder input) {
    checkVersion(input);
    List<Long> origins = new ArrayList<>();
    for (int count = input.readCount("an origin count"); count > 0; count--) {
      origins.add(input.readUnsigned());
    }
    return new ChangedOrigins(origins);
  }

  private static Hello decodeHello(Decoder input) {
    checkVersion(input);
    long origin = input.readUnsigned();
    boolean hasRows = input.readBoolean();
    boolean observesEachChange = input.readBoolean();
    VersionVector logged = input.readVersionVector();
    Map<Long, Integer> chunkCounts = new HashMap<>();
    for (int count = input.readCount("a parcel count"); count > 0; count--) {
      chunkCounts.put(input.readUnsigned(), input.readInt("a part count", Integer.MAX_VALUE));
    }
    Integer formatVersion = chunkCounts.remove(FORMAT_VERSION_KEY);
    return new Hello(
        origin,
        hasRows,
        observesEachChange,
        logged,
        chunkCounts,
        History.decode(input),
        formatVersion == null ? FormatVersion.OLDEST : formatVersion);
  }

  private static SegmentData decodeSegment(Decoder input) {
    Segment segment = Segment.decode(input);
    if (segment.getChannel() < 1 || segment.getChannel() > Office.MAX_ID) {
      throw new MalformedDataException(
          "a segment comes from office "
              + segment.getChannel()
              + ", expected 1 to "
              + Office.MAX_ID);
    }
    segment.validateBlock();
    return new SegmentData(segment);
  }
}
