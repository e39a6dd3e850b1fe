package org.rowship.cluster.proxy;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.rowship.cluster.process.FileMutex;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.PrivateFiles;

/**
 * Changes the links of a {@link LinkProxy}. The state is in a file, so it outlives the proxy and
 * only the file's owner can change it. A connection to the control port makes the proxy read the
 * file again and reply with the traffic counts.
 */
public final class LinkControl {
  private static final int REPLY_TIMEOUT_MS = 60_000;

  private final Path file;

  public LinkControl(Path file) {
    this.file = file;
  }

  /** Writes a file without links. */
  public void createFile(int controlPort) throws IOException {
    writeConfig(new ProxyConfig(controlPort, Map.of()));
  }

  /** Adds a healthy link, or heals it. It takes effect at the next call of the proxy. */
  public void resetLink(String officeName, int socksPort, int listenPort, Path directory)
      throws IOException {
    ProxyConfig.Entry entry =
        new ProxyConfig.Entry(
            socksPort, listenPort, directory.toString(), LinkConditions.HEALTHY, Map.of());
    updateConfig(config -> config.withLink(officeName, entry));
  }

  public LinkConditions getConditions(String officeName) throws IOException {
    ProxyConfig.Entry entry = readConfig(file).links().get(officeName);
    return entry == null ? LinkConditions.HEALTHY : entry.conditions();
  }

  /** Returns once the proxy applies the new conditions. */
  public void updateConditions(String officeName, UnaryOperator<LinkConditions> change)
      throws IOException {
    updateConfig(
        config -> {
          ProxyConfig.Entry entry = config.getEntry(officeName);
          return config.withLink(
              officeName, entry.withConditions(change.apply(entry.conditions())));
        });
    getTraffic();
  }

  /** Changes the connections between two offices, whichever dials. Up is toward the peer. */
  public void updatePairConditions(
      String officeName, String peerName, UnaryOperator<LinkConditions> change) throws IOException {
    updateConfig(config -> config.withPair(officeName, peerName, change));
    getTraffic();
  }

  /** Returns the offices to which {@code officeName} has conditions of their own. */
  public Set<String> getAffectedPeers(String officeName) throws IOException {
    return readConfig(file).getEntry(officeName).peers().keySet();
  }

  /** Returns the traffic of the connections that each office has dialed. */
  public Map<String, LinkTraffic> getTraffic() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), readConfig(file).controlPort())) {
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      return Json.MAPPER.readValue(socket.getInputStream(), new TypeReference<>() {});
    }
  }

  static ProxyConfig readConfig(Path file) throws IOException {
    return Json.MAPPER.readValue(file.toFile(), ProxyConfig.class);
  }

  private void updateConfig(UnaryOperator<ProxyConfig> change) throws IOException {
    FileMutex.runLocked(file, () -> writeConfig(change.apply(readConfig(file))));
  }

  private void writeConfig(ProxyConfig config) throws IOException {
    PrivateFiles.writeText(file, Json.MAPPER.writeValueAsString(config));
  }
}
