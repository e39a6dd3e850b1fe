package org.rowship.core.shipping;

import static org.rowship.core.shipping.MessageTypes.CHANGED_ORIGINS;
import static org.rowship.core.shipping.MessageTypes.HELLO;
import static org.rowship.core.shipping.MessageTypes.SHORT_HELLO;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.shipping.Message.ChangedOrigins;
import org.rowship.core.shipping.Message.Hello;
import org.rowship.core.shipping.Message.ShortHello;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;

/** The part of {@link MessageCodec} for each {@link Message.HandshakeMessage}. */
final class HandshakeCodec {

  /** A hello states its format as the chunk count of this payload ID, except in format 1. */
  private static final long FORMAT_VERSION_KEY = 0;

  private HandshakeCodec() {}

  static void encode(Message.HandshakeMessage message, Encoder output) {
    if (message instanceof Hello hello) {
      encodeHello(
          hello,
          hello.subscription().isPartial()
              ? hello.subscription().encode(output.writeUnsigned(MessageTypes.PARTIAL_HELLO))
              : output.writeUnsigned(HELLO));
    } else if (message instanceof ChangedOrigins changed) {
      output.writeUnsigned(CHANGED_ORIGINS).writeUnsigned(Message.PROTOCOL_VERSION);
      output.writeUnsigned(changed.origins().size());
      changed.origins().forEach(output::writeUnsigned);
    } else if (message instanceof ShortHello shortHello) {
      Subscription subscription = shortHello.hello().subscription();
      encodeHello(
          shortHello.hello(),
          subscription.isPartial()
              ? subscription.encode(output.writeUnsigned(MessageTypes.PARTIAL_SHORT_HELLO))
              : output.writeUnsigned(SHORT_HELLO));
      output.writeUnsigned(shortHello.omitted().high()).writeUnsigned(shortHello.omitted().low());
    }
  }

  static Message.HandshakeMessage decode(int type, Decoder input) {
    Subscription subscription =
        type == MessageTypes.PARTIAL_HELLO || type == MessageTypes.PARTIAL_SHORT_HELLO
            ? Subscription.decode(input)
            : Subscription.NONE;
    return switch (type) {
      case HELLO, MessageTypes.PARTIAL_HELLO -> decodeHello(input).withSubscription(subscription);
      case CHANGED_ORIGINS -> decodeChangedOrigins(input);
      case SHORT_HELLO, MessageTypes.PARTIAL_SHORT_HELLO ->
          new ShortHello(
              decodeHello(input).withSubscription(subscription),
              new VersionVector.Digest(input.readUnsigned(), input.readUnsigned()));
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }

  private static void encodeHello(Hello hello, Encoder output) {
    output.writeUnsigned(Message.PROTOCOL_VERSION).writeUnsigned(hello.origin());
    output.writeBoolean(hello.hasRows()).writeBoolean(false).writeVersionVector(hello.logged());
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
    input.readBoolean(); // SnapshotPreference has replaced this field.
    VersionVector logged = input.readVersionVector();
    Map<Long, Integer> chunkCounts = new HashMap<>();
    for (int count = input.readCount("a payload count"); count > 0; count--) {
      chunkCounts.put(input.readUnsigned(), input.readInt("a chunk count", Integer.MAX_VALUE));
    }
    Integer formatVersion = chunkCounts.remove(FORMAT_VERSION_KEY);
    if (formatVersion == null || formatVersion < FormatVersion.OLDEST_PEER) {
      throw new MalformedDataException(
          FormatVersion.describeUnsupportedPeer("office " + ChangeId.getOfficeId(origin)));
    }
    return new Hello(origin, hasRows, logged, chunkCounts, History.decode(input), formatVersion);
  }
}
