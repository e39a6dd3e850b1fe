package org.rowship.replication.ship;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.HelloExchange;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.ChangeId;

/** Exchanges the hellos on one link, and checks the peer's identity and history. */
final class Handshake {
  private final LocalOffice local;
  private final int peerId;
  private final Message.Hello ownHello;
  private final HelloExchange exchange;

  /** Sends the first message. */
  Handshake(LocalOffice local, int peerId, FrameWriter frames)
      throws SQLException, InterruptedException, ExecutionException {
    this.local = local;
    this.peerId = peerId;
    local.historyCheck().captureEarlierOrigins();
    ownHello =
        new Message.Hello(
                local.origin(),
                local.applied().hasRows(),
                local.log().getLogged(),
                local.log().getStore().readChunkCounts(ChangeId.getOfficeId(local.origin())),
                local.historyCheck().readHistory(peerId))
            .withSubscription(local.subsets().subscription);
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
    local.subsets().checkPeer(peerId, hello, local.applied().hasRows());
    local.historyCheck().checkHello(peerId, hello, local.marks().get(peerId));
    return hello;
  }
}
