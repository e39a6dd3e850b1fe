// Not adopted: see ../write-cost.md. It was the socketFactory of Database.connectForReplication.
package org.rowship.database;

import com.google.common.util.concurrent.RateLimiter;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Creates the sockets of replication connections. A WAL sender flushes each message, and waking the
 * reader for it costs both sides more than the message does. So a reader that often finds its
 * socket empty sleeps while messages accumulate. An idle stream and a backlog are not delayed.
 */
public final class BatchingSocketFactory extends SocketFactory {
  private static final int MAX_WAITS_PER_SECOND = 500;

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new BatchingInputStream(super.getInputStream());
      }
    };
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

  private static final class BatchingInputStream extends FilterInputStream {
    private final RateLimiter waits = RateLimiter.create(MAX_WAITS_PER_SECOND);

    BatchingInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (in.available() == 0) {
        waits.acquire();
      }
      return in.read(buffer, offset, length);
    }
  }
}
