package org.rowship.platform.link;

import com.google.common.net.HostAndPort;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/** Asks an office whether it would admit this one as its child, without opening a link. */
public final class AdmissionProbe {
  private static final int TIMEOUT_MILLIS = 5000;

  private AdmissionProbe() {}

  /**
   * The answer of a candidate.
   *
   * @param referral the parent that it names as it refuses this office
   */
  public record Result(boolean isAdmitted, @Nullable Office referral) {
    public static final Result NO_ANSWER = new Result(false, null);
  }

  public static Result probeOffice(LinkConfig config, Office candidate) {
    if (candidate.address() == null) {
      return Result.NO_ANSWER;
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
      tls.setSSLParameters(Frames.offerTypedClose(tls.getSSLParameters()));
      DataInputStream input = new DataInputStream(tls.getInputStream());
      int payloadLength = input.readInt() - 1;
      byte type = input.readByte();
      if (Frames.isClose(type) && payloadLength >= 0 && payloadLength <= Link.MAX_FRAME_BYTES) {
        CloseReason reason =
            Frames.decodeClose(type, Unpooled.wrappedBuffer(input.readNBytes(payloadLength)));
        return new Result(false, reason.findReferral());
      }
      int certifiedId = Certificates.getOfficeId(Certificates.getPeerCertificate(tls.getSession()));
      return new Result(type == Frames.HELLO && certifiedId == candidate.id(), null);
    } catch (IOException | IllegalArgumentException e) {
      return Result.NO_ANSWER;
    }
  }
}
