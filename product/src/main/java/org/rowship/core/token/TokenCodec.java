package org.rowship.core.token;

import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.token.TokenMessage.CancelRecall;
import org.rowship.core.token.TokenMessage.CancelRequest;
import org.rowship.core.token.TokenMessage.Progress;
import org.rowship.core.token.TokenMessage.Recall;
import org.rowship.core.token.TokenMessage.RecallStatus;
import org.rowship.core.token.TokenMessage.Request;
import org.rowship.core.token.TokenMessage.RequestStatus;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.core.token.TokenMessage.WatermarkRequest;
import org.rowship.core.topology.Office;

/** The wire format of a list of {@link TokenMessage}s. The routing topic carries its version. */
public final class TokenCodec {
  public static final String TOPIC = "token1";

  /** The topic of {@link Progress}. An office of format 4 does not subscribe to it. */
  private static final String PROGRESS_TOPIC = "token-progress1";

  /** In the order of sending. */
  public static final List<String> TOPICS = List.of(PROGRESS_TOPIC, TOPIC);

  private static final int REQUEST = 0;
  private static final int CANCEL_REQUEST = 1;
  private static final int RECALL = 2;
  private static final int CANCEL_RECALL = 3;
  private static final int REQUEST_STATUS = 4;
  private static final int RECALL_STATUS = 5;
  private static final int WATERMARK_REQUEST = 6;
  private static final int WATERMARK = 7;

  /** Needs format 3 at the receiver. */
  private static final int REQUEST_WITH_ROW = 8;

  private static final int PROGRESS = 9;

  private TokenCodec() {}

  public static String getTopic(TokenMessage message) {
    return message instanceof Progress ? PROGRESS_TOPIC : TOPIC;
  }

  public static byte[] encode(List<TokenMessage> messages) {
    Encoder output = new Encoder();
    messages.forEach(message -> writeMessage(output, message));
    return output.toByteArray();
  }

  /** Throws {@link MalformedDataException} for bytes that {@link #encode} did not produce. */
  public static List<TokenMessage> decode(byte[] bytes) {
    Decoder input = new Decoder(bytes);
    List<TokenMessage> messages = new ArrayList<>();
    while (input.hasRemaining()) {
      messages.add(readMessage(input));
    }
    return messages;
  }

  private static void writeMessage(Encoder output, TokenMessage message) {
    if (message instanceof Request request) {
      writeHeader(output, request.rowAuthorId() == 0 ? REQUEST : REQUEST_WITH_ROW, request.key())
          .writeUnsigned(request.epoch())
          .writeUnsigned(request.leaseMillis());
      if (request.rowAuthorId() != 0) {
        output.writeUnsigned(request.rowAuthorId());
      }
    } else if (message instanceof Progress progress) {
      output.writeUnsigned(PROGRESS).writeUnsigned(progress.changeCount());
    } else if (message instanceof CancelRequest cancel) {
      writeHeader(output, CANCEL_REQUEST, cancel.key());
    } else if (message instanceof Recall recall) {
      writeHeader(output, RECALL, recall.key())
          .writeUnsigned(recall.epoch())
          .writeUnsigned(recall.newHolderId())
          .writeBoolean(recall.isHoldersTurn())
          .writeUnsigned(recall.leaseMillis());
    } else if (message instanceof CancelRecall cancel) {
      writeHeader(output, CANCEL_RECALL, cancel.key());
    } else if (message instanceof RequestStatus status) {
      writeCause(writeHeader(output, REQUEST_STATUS, status.key()), status.cause());
    } else if (message instanceof RecallStatus status) {
      writeCause(writeHeader(output, RECALL_STATUS, status.key()), status.cause());
    } else if (message instanceof WatermarkRequest request) {
      output.writeUnsigned(WATERMARK_REQUEST).writeUnsigned(request.origin());
    } else if (message instanceof Watermark watermark) {
      output
          .writeUnsigned(WATERMARK)
          .writeUnsigned(watermark.localOrigin())
          .writeUnsigned(watermark.authorOrigin())
          .writeUnsigned(watermark.counter());
    }
  }

  private static TokenMessage readMessage(Decoder input) {
    return switch (input.readInt("a token message type", PROGRESS)) {
      case PROGRESS -> new Progress(input.readUnsigned());
      case REQUEST -> new Request(readKey(input), input.readUnsigned(), readLease(input), 0);
      case REQUEST_WITH_ROW ->
          new Request(readKey(input), input.readUnsigned(), readLease(input), readOfficeId(input));
      case CANCEL_REQUEST -> new CancelRequest(readKey(input));
      case RECALL ->
          new Recall(
              readKey(input),
              input.readUnsigned(),
              readOfficeId(input),
              input.readBoolean(),
              readLease(input));
      case CANCEL_RECALL -> new CancelRecall(readKey(input));
      case REQUEST_STATUS -> new RequestStatus(readKey(input), readCause(input));
      case RECALL_STATUS -> new RecallStatus(readKey(input), readCause(input));
      case WATERMARK_REQUEST -> new WatermarkRequest(input.readUnsigned());
      default -> new Watermark(input.readUnsigned(), input.readUnsigned(), input.readUnsigned());
    };
  }

  private static Encoder writeHeader(Encoder output, int type, RowKey key) {
    return output.writeUnsigned(type).writeUnsigned(key.tableId()).writeBytes(key.image());
  }

  private static void writeCause(Encoder output, WaitCause cause) {
    output.writeString(cause.kind().name()).writeUnsigned(cause.officeId());
  }

  private static RowKey readKey(Decoder input) {
    return new RowKey(input.readInt("a table ID", Integer.MAX_VALUE), input.readBytes());
  }

  private static WaitCause readCause(Decoder input) {
    String name = input.readString();
    for (WaitCause.Kind kind : WaitCause.Kind.values()) {
      if (kind.name().equals(name)) {
        return new WaitCause(kind, readOfficeId(input));
      }
    }
    throw new MalformedDataException("a token message has an unknown wait cause");
  }

  private static int readOfficeId(Decoder input) {
    return input.readInt("an office ID", Office.MAX_ID);
  }

  private static int readLease(Decoder input) {
    return input.readInt("a lease", Integer.MAX_VALUE);
  }
}
