package org.rowship.platform.link;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import javax.net.ssl.SSLSocket;
import org.rowship.platform.pki.OfficeCredentials;

/** Opens a blocking connection to another office, which never becomes a link. */
final class ProbeSocket {
  private static final int TIMEOUT_MILLIS = 5000;

  private ProbeSocket() {}

  static SSLSocket connect(LinkConfig config, String addressText) throws IOException {
    HostAndPort address = HostAndPort.fromString(addressText);
    InetSocketAddress proxy = config.socksProxy();
    Socket socket = new Socket(proxy == null ? Proxy.NO_PROXY : new Proxy(Proxy.Type.SOCKS, proxy));
    try {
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
      tls.setSSLParameters(Frames.offerFormats(tls.getSSLParameters()));
      return tls;
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }
}
