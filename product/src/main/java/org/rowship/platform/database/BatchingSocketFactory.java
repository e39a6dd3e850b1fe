package org.rowship.platform.database;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;

/**
 * Creates the sockets of replication connections. A WAL sender flushes each message, and a TCP
 * segment for each takes most of its time. So the reader of a fast stream pauses, which closes a
 * small receive window, and the sender's kernel joins the messages that wait for it. A slower
 * stream is never delayed. See journal/large-transactions.md.
 */
public final class BatchingSocketFactory extends SocketFactory {
  /** Only on loopback, because a small window would limit the rate of a path with a delay. */
  private static final int RECEIVE_BUFFER_BYTES = 16 << 10;

  private static final int MIN_SAMPLE_BYTES = 32 << 10;

  /** About 15,000 narrow rows a second. */
  private static final double MIN_BATCHED_BYTES_PER_SECOND = 5e6;

  private static final long PAUSE_NANOS = 4_000_000;

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
        // The segment size and the window's scale follow from the size before the connection.
        if (endpoint instanceof InetSocketAddress address
            && !address.isUnresolved()
            && address.getAddress().isLoopbackAddress()) {
          setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
        }
        super.connect(endpoint, timeoutMillis);
      }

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
    private long sampleStartNanos = System.nanoTime();
    private long sampleBytes;

    BatchingInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (sampleBytes >= MIN_SAMPLE_BYTES && in.available() == 0) {
        long nowNanos = System.nanoTime();
        if (sampleBytes > MIN_BATCHED_BYTES_PER_SECOND * (nowNanos - sampleStartNanos) / 1e9) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        sampleStartNanos = nowNanos;
        sampleBytes = 0;
      }
      int byteCount = in.read(buffer, offset, length);
      sampleBytes += byteCount;
      return byteCount;
    }
  }
}
