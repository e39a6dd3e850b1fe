package org.rowship.platform.link;

import com.google.common.net.HostAndPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import org.rowship.core.topology.Office;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/** Asks an office whether it would admit this one as its child, without opening a link. */
public final class AdmissionProbe {
  private static final int TIMEOUT_MILLIS = 5000;

  private AdmissionProbe() {}

  /** Returns false also if {@code candidate} cannot be reached. */
  public static boolean isAdmittedBy(LinkConfig config, Office candidate) {
    if (candidate.address() == null) {
      return false;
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
      DataInputStream input = new DataInputStream(tls.getInputStream());
      input.skipNBytes(Integer.BYTES);
      return input.readByte() == Frames.HELLO
          && Certificates.getOfficeId(Certificates.getPeerCertificate(tls.getSession()))
              == candidate.id();
    } catch (IOException e) {
      return false;
    }
  }
}
