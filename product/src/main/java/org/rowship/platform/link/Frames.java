package org.rowship.platform.link;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Revocations;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.Json;

/** The transport's wire format inside TLS: a 32-bit length, a type byte and the payload. */
final class Frames {
  static final int TRANSPORT_VERSION = 1;

  /** The first frame of each side: the 32-bit transport version and the 64-bit bandwidth cap. */
  static final byte HELLO = 1;

  static final byte DATA = 2;
  static final byte HEARTBEAT = 3;

  /** A heartbeat whose sender has stopped receiving, which reveals a one-way drop. */
  static final byte STALLED = 4;

  /** The last frame to an invited office or a peer of release 0.3.0: the reason's text in UTF-8. */
  static final byte CLOSE = 5;

  /** An invited office's only frame: the 32-bit transport version and the request. */
  static final byte ENROL = 6;

  /** The last frame from format 4: a {@link CloseReason} in JSON. */
  static final byte TYPED_CLOSE = 7;

  /**
   * From format 4: the sender's {@code Revocations} in JSON, from format 5 with the field {@code
   * run_id}. It is a child's first frame, and a parent sends it only on an open link.
   */
  static final byte REVOCATIONS = 8;

  /**
   * From format 4: the sender's {@code Advertisement} in JSON. A child's first one establishes the
   * connection, which stays idle until the child's {@link #HELLO}.
   */
  static final byte ADVERTISEMENT = 9;

  /** What the sender has flushed since its last such frame, as an encoded version vector. */
  static final byte FLUSHED = 10;

  /** Asks the agent on an idle connection for a {@link #PONG}. */
  static final byte PING = 11;

  /** The sender's 64-bit clone priority. */
  static final byte PONG = 12;

  /**
   * Precedes the {@link #HELLO} of a fallback, so that an {@link AdmissionProbe} does not take it
   * for the parent: a {@link CloseReason} in JSON, which names the parent.
   */
  static final byte REFERRAL = 13;

  /**
   * Each side offers its own and all earlier formats from 4 in the TLS handshake (ALPN), so each
   * knows the other's frames before the first refusal. The JDK aborts a handshake without a common
   * name. Release 0.3.0 ignores them.
   */
  private static final String PROTOCOL_PREFIX = "rowship/";

  private static final int FIRST_OFFERED_FORMAT = 4;

  private static final ObjectReader REASON_READER =
      Json.MAPPER
          .readerFor(CloseReason.class)
          .with(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE);
  private static final int MAX_REASON_CHARS = 2000;
  private static final int HELLO_BYTES = Integer.BYTES + Long.BYTES;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private record Sender(long runId) {}

  private Frames() {}

  /** Returns {@code parameters} with the offer of formats. A server selects its first match. */
  static SSLParameters offerFormats(SSLParameters parameters) {
    parameters.setApplicationProtocols(
        IntStream.iterate(
                FormatVersion.CURRENT,
                format -> format >= FIRST_OFFERED_FORMAT,
                format -> format - 1)
            .mapToObj(format -> PROTOCOL_PREFIX + format)
            .toArray(String[]::new));
    return parameters;
  }

  /** Returns the highest format of both sides. {@code engine} must have completed its handshake. */
  static int getCommonFormat(SSLEngine engine) {
    String protocol = Strings.nullToEmpty(engine.getApplicationProtocol());
    return protocol.startsWith(PROTOCOL_PREFIX)
        ? Integer.parseInt(protocol.substring(PROTOCOL_PREFIX.length()))
        : FIRST_OFFERED_FORMAT - 1;
  }

  static ChannelHandler createDecoder(int maxPayloadBytes) {
    return new LengthFieldBasedFrameDecoder(
        maxPayloadBytes + HEADER_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  static ByteBuf encodeFrame(byte type, byte[] payload) {
    return Unpooled.wrappedBuffer(
        ByteBuffer.allocate(HEADER_BYTES).putInt(payload.length + 1).put(type).array(), payload);
  }

  static ByteBuf encodeHello(long maxBytesPerSecond) {
    return encodeFrame(
        HELLO,
        ByteBuffer.allocate(HELLO_BYTES)
            .putInt(TRANSPORT_VERSION)
            .putLong(maxBytesPerSecond)
            .array());
  }

  /** Validates a hello's payload and returns its bandwidth cap. */
  static long decodeHello(ByteBuf payload) {
    checkVersion(payload);
    long maxBytesPerSecond = payload.readableBytes() == Long.BYTES ? payload.readLong() : -1;
    if (maxBytesPerSecond < 0) {
      throw new IllegalArgumentException("malformed hello frame");
    }
    return maxBytesPerSecond;
  }

  static ByteBuf encodeRevocations(Revocations revocations, long runId) {
    ObjectNode message = Json.MAPPER.valueToTree(revocations);
    return encodeFrame(REVOCATIONS, Json.encode(message.put("run_id", runId)));
  }

  /** Returns {@link CloseReason#UNKNOWN_RUN_ID} for the revocations of a peer of format 4. */
  static long decodeRunId(byte[] revocations) {
    return Json.decode(revocations, Sender.class).runId();
  }

  static ByteBuf encodeEnrolment(byte[] request) {
    return encodeFrame(
        ENROL,
        ByteBuffer.allocate(Integer.BYTES + request.length)
            .putInt(TRANSPORT_VERSION)
            .put(request)
            .array());
  }

  /** Consumes the transport version at the start of {@code payload}. */
  static void checkVersion(ByteBuf payload) {
    if (payload.readableBytes() < Integer.BYTES) {
      throw new IllegalArgumentException("malformed hello frame");
    }
    int version = payload.readInt();
    if (version != TRANSPORT_VERSION) {
      throw new IllegalArgumentException(
          "received transport version " + version + ", expected " + TRANSPORT_VERSION);
    }
  }

  static ByteBuf encodeClose(CloseReason reason, boolean isTyped) {
    String text = sanitizeReason(reason.text());
    return isTyped
        ? encodeFrame(TYPED_CLOSE, Json.encode(reason.withText(text)))
        : encodeFrame(CLOSE, text.getBytes(StandardCharsets.UTF_8));
  }

  static boolean isClose(byte type) {
    return type == CLOSE || type == TYPED_CLOSE;
  }

  static CloseReason decodeClose(byte type, ByteBuf payload) {
    String content = payload.toString(StandardCharsets.UTF_8);
    if (type == CLOSE) {
      return Format3CloseText.parseText(sanitizeReason(content));
    }
    CloseReason reason;
    try {
      reason = REASON_READER.readValue(content);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("malformed close frame: invalid JSON", e);
    }
    if (reason == null || reason.kind() == null || reason.text() == null) {
      throw new IllegalArgumentException("malformed close frame: expected a kind and a text");
    }
    return reason.withText(sanitizeReason(reason.text()));
  }

  private static String sanitizeReason(String reason) {
    return reason
        .substring(0, Math.min(reason.length(), MAX_REASON_CHARS))
        .replaceAll("\\p{Cc}", " ");
  }
}
