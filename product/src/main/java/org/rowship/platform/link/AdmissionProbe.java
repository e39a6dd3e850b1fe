package org.rowship.platform.link;

import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import javax.net.ssl.SSLSocket;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.ParentSearch.Answer;
import org.rowship.platform.pki.Certificates;

/** Asks an office whether it would admit this one as its child, without opening a link. */
public final class AdmissionProbe {

  private AdmissionProbe() {}

  public static Answer probeOffice(LinkConfig config, Office candidate) {
    if (candidate.address() == null) {
      return Answer.NONE;
    }
    try (SSLSocket tls = ProbeSocket.connect(config, candidate.address())) {
      DataInputStream input = new DataInputStream(tls.getInputStream());
      int payloadLength = input.readInt() - 1;
      byte type = input.readByte();
      if ((Frames.isClose(type) || type == Frames.REFERRAL)
          && payloadLength >= 0
          && payloadLength <= Link.MAX_FRAME_BYTES) {
        CloseReason reason =
            Frames.decodeClose(type, Unpooled.wrappedBuffer(input.readNBytes(payloadLength)));
        return new Answer(false, reason.findReferral());
      }
      int certifiedId = Certificates.getOfficeId(Certificates.getPeerCertificate(tls.getSession()));
      return new Answer(type == Frames.HELLO && certifiedId == candidate.id(), null);
    } catch (IOException | IllegalArgumentException e) {
      return Answer.NONE;
    }
  }
}
