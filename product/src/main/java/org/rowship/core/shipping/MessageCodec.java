package org.rowship.core.shipping;

import static org.rowship.core.shipping.MessageTypes.ACKNOWLEDGEMENT;
import static org.rowship.core.shipping.MessageTypes.CHANGED_ORIGINS;
import static org.rowship.core.shipping.MessageTypes.CHUNK;
import static org.rowship.core.shipping.MessageTypes.HELLO;
import static org.rowship.core.shipping.MessageTypes.PROGRESS;
import static org.rowship.core.shipping.MessageTypes.ROUTED;
import static org.rowship.core.shipping.MessageTypes.SEGMENT;
import static org.rowship.core.shipping.MessageTypes.SHORT_HELLO;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message.Acknowledgement;
import org.rowship.core.shipping.Message.Chunk;
import org.rowship.core.shipping.Message.Progress;
import org.rowship.core.shipping.Message.Routed;
import org.rowship.core.shipping.Message.SegmentData;
import org.rowship.core.topology.Office;

/** Encodes each {@link Message} as a type number and its fields. */
public final class MessageCodec {

  private static final int MAX_MESSAGES_PER_FRAME = 1 << 16;

  private MessageCodec() {}

  public static Encoder encode(Message message, Encoder output) {
    if (message instanceof Message.HandshakeMessage handshake) {
      HandshakeCodec.encode(handshake, output);
    } else if (message instanceof Acknowledgement acknowledgement) {
      output
          .writeUnsigned(acknowledgement.isLogged() ? ACKNOWLEDGEMENT : MessageTypes.ARRIVAL)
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
    } else if (message instanceof Message.Markers markers) {
      output.writeUnsigned(MessageTypes.MARKERS).writeUnsigned(markers.markers().size());
      markers.markers().forEach(marker -> marker.encode(output));
      output.writeUnsigned(markers.confirmedIds().size());
      markers.confirmedIds().forEach(output::writeUnsigned);
      output.writeBoolean(markers.isComplete());
    } else if (message instanceof Chunk chunk) {
      output
          .writeUnsigned(CHUNK)
          .writeUnsigned(chunk.payloadId())
          .writeUnsigned(chunk.index())
          .writeBytes(chunk.bytes());
    } else if (message instanceof Message.SnapshotMessage snapshot) {
      SnapshotCodec.encode(snapshot, output);
    } else if (message instanceof Message.DeltaMessage delta) {
      DeltaMessageCodec.encode(delta, output);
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
    return frame.length > 0 && (frame[0] == ACKNOWLEDGEMENT || frame[0] == MessageTypes.ARRIVAL);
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
      case HELLO,
          CHANGED_ORIGINS,
          SHORT_HELLO,
          MessageTypes.PARTIAL_HELLO,
          MessageTypes.PARTIAL_SHORT_HELLO ->
          HandshakeCodec.decode(type, input);
      case ACKNOWLEDGEMENT, MessageTypes.ARRIVAL ->
          new Acknowledgement(
              input.readLong("a frame count", Long.MAX_VALUE),
              input.readInt("a handling time", Integer.MAX_VALUE),
              type == ACKNOWLEDGEMENT);
      case PROGRESS ->
          new Progress(
              input.readBoolean(),
              input.readBoolean(),
              input.readVersionVector(),
              input.readVersionVector(),
              input.readBoolean() ? input.readVersionVector() : null);
      case SEGMENT -> validateSegment(Segment.decode(input));
      case MessageTypes.DELTA_BATCH,
          MessageTypes.ROW_REQUEST,
          MessageTypes.ROW_REPLY,
          MessageTypes.PAYLOAD_BLOCK,
          MessageTypes.BATCH_PREFERENCE,
          MessageTypes.COLUMN_MISMATCH ->
          DeltaMessageCodec.decode(type, input);
      case MessageTypes.MARKERS -> decodeMarkers(input);
      case CHUNK ->
          new Chunk(
              input.readUnsigned(),
              input.readInt("a chunk index", Integer.MAX_VALUE - 1),
              input.readBytes());
      case ROUTED ->
          new Routed(
              input.readInt("a sender", Office.MAX_ID),
              input.readInt("a receiver", Office.MAX_ID),
              input.readInt("a hop count", Office.MAX_ID),
              input.readString(),
              input.readBytes());
      default -> SnapshotCodec.decode(type, input);
    };
  }

  private static Message.Markers decodeMarkers(Decoder input) {
    List<Marker> markers = new ArrayList<>();
    for (int count = input.readCount("a marker count"); count > 0; count--) {
      markers.add(Marker.decode(input));
    }
    List<Long> confirmedIds = new ArrayList<>();
    for (int count = input.readCount("a marker ID count"); count > 0; count--) {
      confirmedIds.add(input.readUnsigned());
    }
    return new Message.Markers(markers, confirmedIds, input.readBoolean());
  }

  /** Throws {@link MalformedDataException} unless a peer may send {@code segment}. */
  public static SegmentData validateSegment(Segment segment) {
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
