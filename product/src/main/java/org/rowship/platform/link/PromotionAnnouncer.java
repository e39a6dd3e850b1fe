package org.rowship.platform.link;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.OutputStream;
import javax.net.ssl.SSLSocket;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.platform.pki.Certificates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a former head office of its retirement. It dials nobody, so it would never learn of it. */
public final class PromotionAnnouncer {
  private static final Logger LOG = LoggerFactory.getLogger(PromotionAnnouncer.class);

  private PromotionAnnouncer() {}

  /** Blocks for some seconds if {@code formerHead} does not answer, which is the normal case. */
  public static void announcePromotions(
      LinkConfig config, Office formerHead, Promotions promotions) {
    if (formerHead.address() == null) {
      return;
    }
    try (SSLSocket tls = ProbeSocket.connect(config, formerHead.address())) {
      tls.startHandshake();
      if (Certificates.getOfficeId(Certificates.getPeerCertificate(tls.getSession()))
          == formerHead.id()) {
        CloseReason reason = CloseReason.ofRetirement(formerHead).withPromotions(promotions);
        tls.getOutputStream().write(ByteBufUtil.getBytes(Frames.encodeClose(reason, true)));
        // Closing a socket that has unread bytes can discard the frame.
        tls.getInputStream().transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("{} does not answer", formerHead.name(), e);
    }
  }
}
