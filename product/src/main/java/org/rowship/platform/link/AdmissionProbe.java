package org.rowship.platform.link;

import com.google.common.net.HostAndPort;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.ParentSearch.Answer;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/** Asks an office whether it would admit this one as its child, without opening a link. */
public final class AdmissionProbe {
  private static final int TIMEOUT_MILLIS = 5000;

  private AdmissionProbe() {}

  public static Answer probeOffice(LinkConfig config, Office candidate) {
    if (candidate.address() == null) {
      return Answer.NONE;
    }
    HostAndPort address = HostAndPort.fromString(candidate.address());
    InetSocketAddress proxy = config.socksProxy();
    try (Socket socket =
        new Socket(proxy == null ? Proxy.NO_PROXY : new Proxy(Proxy.Type.SOCKS, proxy))) {
      socket.connect(
          proxy == null
              ? new InetSocketAddress(address.getHost(), address.getPort())
              : InetSocketAddress.createUnresolved(address.getHost(), address.getPort()),
          TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      SSLSocket tls =
          (SSLSocket)
              OfficeCredentials.read(config.tlsDirectory())
                  .createSslContext()
                  .getSocketFactory()
                  .createSocket(socket, address.getHost(), address.getPort(), true);
      tls.setSSLParameters(Frames.offerFormat4(tls.getSSLParameters()));
      DataInputStream input = new DataInputStream(tls.getInputStream());
      int payloadLength = input.readInt() - 1;
      byte type = input.readByte();
      if (Frames.isClose(type) && payloadLength >= 0 && payloadLength <= Link.MAX_FRAME_BYTES) {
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
