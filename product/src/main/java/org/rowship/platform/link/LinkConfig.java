package org.rowship.platform.link;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The local settings of an office's links.
 *
 * @param listenAddress where children connect; null for an office that does not listen
 * @param socksProxy the SOCKS5 proxy through which the candidates are dialed; null to dial directly
 * @param maxBytesPerSecond the cap of each link in each direction; 0 for none. The lower cap of a
 *     link's two ends applies
 */
public record LinkConfig(
    int officeId,
    Path tlsDirectory,
    @Nullable InetSocketAddress listenAddress,
    @Nullable InetSocketAddress socksProxy,
    long maxBytesPerSecond) {
  public LinkConfig {
    if (maxBytesPerSecond < 0) {
      throw new IllegalArgumentException("maxBytesPerSecond " + maxBytesPerSecond + " is negative");
    }
  }
}
