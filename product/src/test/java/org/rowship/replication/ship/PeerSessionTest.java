package org.rowship.replication.ship;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.core.shipping.Message;
import org.rowship.platform.link.Link;

class PeerSessionTest {
  @Test
  void limitsControlMessagesThatWaitForHandshake() {
    LocalOffice local =
        new LocalOffice(
            1L << 48,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            false,
            Ticker.systemTicker());
    PeerSession session =
        new PeerSession(
            local,
            new SilentLink(),
            new Peer(),
            new SentCounters(),
            () -> true,
            () -> true,
            message -> {});
    List<Reference<byte[]>> bodies = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      byte[] body = new byte[1 << 20];
      bodies.add(new WeakReference<>(body));
      session.sendRouted(new Message.Routed(1, 2, 0, "test", body));
    }

    try {
      System.gc();

      assertThat(bodies.stream().filter(body -> body.get() != null).count()).isBetween(4L, 17L);
    } finally {
      Reference.reachabilityFence(session);
    }
  }

  private static final class SilentLink implements Link {
    @Override
    public boolean hasFormat(int minVersion) {
      return true;
    }

    @Override
    public int getPeerId() {
      return 2;
    }

    @Override
    public void send(byte[] frame) {}

    @Override
    public void close(String reason) {}
  }
}
