package org.rowship.platform.link;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.route.Advertisement;
import org.rowship.core.route.RouteSelector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.task.Deadline;

/**
 * What the two ends of one connection of format 4 tell each other beside the link, also while the
 * connection is idle. Runs on the event loop.
 */
final class RouteFrames {
  private final Consumer<ByteBuf> writer;
  private Advertisement received = Advertisement.EMPTY;
  private @Nullable Advertisement sent;
  private VersionVector peerFlushed = VersionVector.EMPTY;
  private VersionVector sentFlushed = VersionVector.EMPTY;
  private Deadline nextStatement = Deadline.now();
  private @Nullable CompletableFuture<Long> ping;
  private boolean isPinged;

  RouteFrames(Consumer<ByteBuf> writer) {
    this.writer = writer;
  }

  Advertisement getAdvertisement() {
    return received;
  }

  VersionVector getPeerFlushed() {
    return peerFlushed;
  }

  /** Sends nothing that the peer knows. */
  void sendAdvertisement(Advertisement advertisement) {
    if (!advertisement.equals(sent)) {
      sent = advertisement;
      writer.accept(Frames.encodeFrame(Frames.ADVERTISEMENT, Json.encode(advertisement)));
    }
  }

  /** Sends the growth of {@code flushed}, if a statement is due. */
  void sendFlushed(VersionVector flushed) {
    if (nextStatement.isExpired() && !flushed.equals(sentFlushed)) {
      VersionVector growth = flushed.subtract(sentFlushed);
      sentFlushed = flushed;
      nextStatement = Deadline.after(RouteSelector.STATEMENT_INTERVAL);
      writer.accept(
          Frames.encodeFrame(
              Frames.FLUSHED, new Encoder().writeVersionVector(growth).toByteArray()));
    }
  }

  /** Completes with the peer's priority, which proves that its agent was running after the call. */
  CompletableFuture<Long> requestPriority() {
    // The answer to a pending ping can be in transit from an agent that has ended since.
    return ping == null ? sendPing() : ping.thenCompose(unused -> sendPing());
  }

  private CompletableFuture<Long> sendPing() {
    if (ping == null) {
      ping = new CompletableFuture<>();
      writer.accept(Frames.encodeFrame(Frames.PING, new byte[0]));
    }
    return ping;
  }

  /** Fails the pending ping, so that the next connection of the peer is asked. */
  void close() {
    if (ping != null) {
      ping.cancel(false);
    }
  }

  void answerPing(long priority) {
    if (isPinged) {
      isPinged = false;
      writer.accept(Frames.encodeFrame(Frames.PONG, Longs.toByteArray(priority)));
    }
  }

  /** Returns false if no frame of {@code type} is expected. */
  boolean tryReadFrame(byte type, ByteBuf payload) {
    if (type == Frames.ADVERTISEMENT) {
      received = Json.decode(ByteBufUtil.getBytes(payload), Advertisement.class);
    } else if (type == Frames.FLUSHED) {
      VersionVector growth = new Decoder(ByteBufUtil.getBytes(payload)).readVersionVector();
      peerFlushed = peerFlushed.union(growth);
    } else if (type == Frames.PING) {
      isPinged = true;
    } else if (type == Frames.PONG && ping != null && payload.readableBytes() == Long.BYTES) {
      CompletableFuture<Long> answeredPing = ping;
      ping = null;
      answeredPing.complete(payload.readLong());
    } else {
      return false;
    }
    return true;
  }
}
