package org.rowship.replication.ship;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.HelloExchange;
import org.rowship.core.shipping.History;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.link.Link;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges the hellos on one link, and checks the peer's identity and history. */
final class Handshake {
  private static final Logger LOG = LoggerFactory.getLogger(Handshake.class);

  /** After a switch of the uplink, no changes flow during the handshake. */
  private static final Duration SLOW_DURATION = Duration.ofSeconds(1);

  private final long startNanos;
  private final long ownHelloNanos;
  private final LocalOffice local;
  private final int peerId;
  private final Message.Hello ownHello;
  private final HelloExchange exchange;

  /** Sends the first message. */
  Handshake(LocalOffice local, Link link, FrameWriter frames)
      throws SQLException, InterruptedException, ExecutionException {
    this.local = local;
    peerId = link.getPeerId();
    startNanos = local.ticker().read();
    local.historyCheck().captureEarlierOrigins();
    boolean hasRows = local.applied().hasRows();
    VersionVector logged = local.log().getLogged();
    Map<Long, Integer> chunkCounts =
        local.log().getStore().readChunkCounts(ChangeId.getOfficeId(local.origin()));
    History history = local.historyCheck().readHistory(peerId);
    ownHello =
        new Message.Hello(
                local.origin(),
                hasRows,
                logged,
                chunkCounts,
                link.hasFormat(5) ? history : history.withoutMarkers())
            .withSubscription(local.subsets().subscription);
    ownHelloNanos = local.ticker().read() - startNanos;
    exchange =
        new HelloExchange(
            ownHello,
            local.marks().get(peerId).versionVector(),
            HelloExchange.MIN_OMITTED_ORIGIN_COUNT,
            message -> {
              frames.write(message);
              // A peer that is refused next still needs the hello, to learn that it must halt.
              frames.flush();
            });
  }

  Message.Hello getOwnHello() {
    return ownHello;
  }

  /** Returns the peer's checked hello, or null if that needs another message. */
  Message.@Nullable Hello receiveMessage(Message message)
      throws SQLException, InterruptedException, ExecutionException {
    Message.Hello hello = exchange.receiveMessage(message);
    if (hello == null) {
      return null;
    }
    if (ChangeId.getOfficeId(hello.origin()) != peerId) {
      throw new LinkException(
          "the certificate is for office "
              + peerId
              + ", but the database belongs to office "
              + ChangeId.getOfficeId(hello.origin()));
    }
    long checkStartNanos = local.ticker().read();
    local.subsets().checkPeer(peerId, hello, local.applied().hasRows());
    local.historyCheck().checkHello(peerId, hello, local.marks().get(peerId));
    logIfSlow(checkStartNanos);
    return hello;
  }

  private void logIfSlow(long checkStartNanos) {
    long endNanos = local.ticker().read();
    if (ownHelloNanos + endNanos - checkStartNanos > SLOW_DURATION.toNanos()) {
      LOG.info(
          "The handshake with office {} took {} ms, of which {} ms for this office's hello and {} ms for checking the peer's",
          peerId,
          TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos),
          TimeUnit.NANOSECONDS.toMillis(ownHelloNanos),
          TimeUnit.NANOSECONDS.toMillis(endNanos - checkStartNanos));
    }
  }
}
