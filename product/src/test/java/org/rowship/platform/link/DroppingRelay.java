package org.rowship.platform.link;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A TCP relay that drops bytes silently. A stream that has lost bytes never recovers and never
 * ends, as when a firewall has lost its state, so only a new connection restores the link.
 */
final class DroppingRelay implements AutoCloseable {
  volatile boolean isDroppingUp;
  volatile boolean isDroppingDown;
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  DroppingRelay(InetSocketAddress target) throws IOException {
    new Thread(() -> acceptConnections(target)).start();
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  private void acceptConnections(InetSocketAddress target) {
    try {
      while (true) {
        Socket child = listener.accept();
        Socket parent = new Socket(target.getAddress(), target.getPort());
        sockets.addAll(List.of(child, parent));
        new Thread(() -> copyBytes(child, parent, true)).start();
        new Thread(() -> copyBytes(parent, child, false)).start();
      }
    } catch (IOException e) {
      // The relay is closed.
    }
  }

  private void copyBytes(Socket source, Socket destination, boolean isUp) {
    byte[] buffer = new byte[4096];
    boolean isBroken = false;
    try {
      for (int count = 0; count >= 0; count = source.getInputStream().read(buffer)) {
        isBroken |= isUp ? isDroppingUp : isDroppingDown;
        if (!isBroken) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      // One end is closed, and the other is not told.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
