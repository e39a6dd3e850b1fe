package org.rowship.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ManagedProcess;

/** The paths in a cluster's directory. No office name starts with an underscore. */
record ClusterLayout(Path root) {
  ClusterLayout {
    root = root.toAbsolutePath().normalize();
  }

  Path getUrlFile() {
    return root.resolve("cluster.json");
  }

  Path getOfficeDirectory(String officeName) {
    return root.resolve(officeName);
  }

  Path getStateDirectory() {
    return root.resolve("_cluster");
  }

  Path getStateFile() {
    return getStateDirectory().resolve("state.json");
  }

  /** Returns a file that exists until all offices are created. While it does, no data is kept. */
  Path getIncompleteMarker() {
    return getStateDirectory().resolve("incomplete");
  }

  Path getNetworkFile() {
    return getStateDirectory().resolve("network.yaml");
  }

  Path getSchemaFile() {
    return getStateDirectory().resolve("schema.sql");
  }

  Path getLinksFile() {
    return getStateDirectory().resolve("links.json");
  }

  Path getAuthorityDirectory() {
    return getStateDirectory().resolve("ca");
  }

  /** Returns the copy of the credentials that the office's last rebuild has issued. */
  Path getRebuildCredentials(String officeName) {
    return getStateDirectory().resolve("tls").resolve(officeName);
  }

  Path getLogDirectory() {
    return getStateDirectory().resolve("logs");
  }

  /** Returns the directory of process IDs, locks and data templates. */
  Path getRunDirectory() {
    return getStateDirectory().resolve("run");
  }

  ManagedProcess getProcess(String fileName, String description) {
    return new ManagedProcess(
        description,
        getRunDirectory().resolve(fileName + ".pid"),
        getLogDirectory().resolve(fileName + ".log"));
  }

  static void deleteRecursively(Path path) throws IOException {
    Commands.runCommand("rm", "-rf", "--", path.toString());
  }
}
