package org.rowship.platform.database;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Creates the JDBC driver's sockets. They fail 30 s after the server's host has stopped answering,
 * also during a statement that is too long for a read timeout.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
  static final int IDLE_SECONDS = 10;
  static final int INTERVAL_SECONDS = 5;
  static final int PROBE_COUNT = 4;

  @Override
  public Socket createSocket() throws IOException {
    return new Socket()
        .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, IDLE_SECONDS)
        .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, INTERVAL_SECONDS)
        .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw refuseConnectedSocket();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw refuseConnectedSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw refuseConnectedSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw refuseConnectedSocket();
  }

  private static UnsupportedOperationException refuseConnectedSocket() {
    return new UnsupportedOperationException("the JDBC driver creates only unconnected sockets");
  }
}
