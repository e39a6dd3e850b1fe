package org.rowship.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds consecutive free ports on loopback. */
public final class PortRange {
  private static final String VARIABLE = "ROWSHIP_PORT_RANGE";

  /** Below the ephemeral ports, which any outgoing connection may take. */
  private static final String DEFAULT_RANGE = "10000-19999";

  private static final int MAX_PORT = 65535;

  /** Not {@code java.io.tmpdir}, which can differ between the processes that share the ports. */
  private static final Path LOCK_DIRECTORY = Path.of("/tmp");

  /** Stays open, because closing any channel of a file releases all of a process's locks. */
  private static @Nullable FileChannel lockChannel;

  private static final Map<Integer, FileLock> LOCKS_BY_BASE_PORT = new HashMap<>();

  private PortRange() {}

  /**
   * Returns the first of {@code count} free ports. Until this JVM releases them or exits, no other
   * call by this user returns them, even while a killed process leaves one unbound.
   */
  public static synchronized int reservePorts(int count) throws IOException {
    String range = System.getenv().getOrDefault(VARIABLE, DEFAULT_RANGE);
    Matcher bounds = Pattern.compile("(\\d{1,5})-(\\d{1,5})").matcher(range);
    if (!bounds.matches() || Integer.parseInt(bounds.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException(
          VARIABLE + " must be like " + DEFAULT_RANGE + ", but is '" + range + "'");
    }
    int firstPort = Integer.parseInt(bounds.group(1));
    int blockCount = (Integer.parseInt(bounds.group(2)) - firstPort + 1) / count;
    int offset = ThreadLocalRandom.current().nextInt(1 << 16);
    for (int index = 0; index < blockCount; index++) {
      int basePort = firstPort + (offset + index) % blockCount * count;
      if (tryReservePorts(basePort, count)) {
        return basePort;
      }
    }
    throw new IOException("found no " + count + " consecutive free ports in " + range);
  }

  /** Ends the reservation that starts at {@code basePort}, if this JVM has it. */
  static synchronized void releasePorts(int basePort) throws IOException {
    FileLock lock = LOCKS_BY_BASE_PORT.remove(basePort);
    if (lock != null) {
      lock.release();
    }
  }

  static void checkPortsFree(int basePort, int count) throws IOException {
    if (basePort < 1 || basePort > MAX_PORT - count + 1) {
      throw new IllegalArgumentException(
          "the base port must be from 1 to %d, but is %d"
              .formatted(MAX_PORT - count + 1, basePort));
    }
    for (int port = basePort; port < basePort + count; port++) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (BindException e) {
        throw new BindException(
            "cannot listen on port %d (%s); the cluster needs ports %d to %d"
                .formatted(port, e.getMessage(), basePort, basePort + count - 1));
      }
    }
  }

  static synchronized boolean tryReservePorts(int basePort, int count) throws IOException {
    if (lockChannel == null) {
      String fileName = "rowship-ports-" + System.getProperty("user.name") + ".lock";
      lockChannel =
          FileChannel.open(
              LOCK_DIRECTORY.resolve(fileName),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
    }
    // The lock comes first, because the check binds each port, which would make its owner fail.
    FileLock lock;
    try {
      lock = lockChannel.tryLock(basePort, count, false);
    } catch (OverlappingFileLockException e) {
      return false;
    }
    if (lock == null) {
      return false;
    }
    try {
      checkPortsFree(basePort, count);
      LOCKS_BY_BASE_PORT.put(basePort, lock);
      return true;
    } catch (BindException e) {
      lock.release();
      return false;
    }
  }
}
