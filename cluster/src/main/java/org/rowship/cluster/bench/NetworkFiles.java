package org.rowship.cluster.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rowship.platform.config.NetworkConfig;

/** The files that {@code cluster up} takes. */
public record NetworkFiles(Path config, Path schema, Path seed) {
  static NetworkFiles write(Path directory, NetworkConfig network, String schema, String seed)
      throws IOException {
    Path config = directory.resolve("network.yaml");
    network.write(config);
    return new NetworkFiles(
        config,
        Files.writeString(directory.resolve("schema.sql"), schema),
        Files.writeString(directory.resolve("seed.sql"), seed));
  }
}
