package org.rowship.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.cluster.postgres.Credentials;
import org.rowship.cluster.postgres.PostgresInstallation;
import org.rowship.cluster.postgres.ServerSettings;
import org.rowship.cluster.process.ExitCleanup;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.proxy.LinkControl;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.pki.CertificateAuthority;

/**
 * Creates a cluster. After a failure nothing is left running, and the files stay for diagnosis
 * until the next attempt replaces them.
 */
final class ClusterCreator {
  private final ClusterLayout layout;
  private final ClusterOptions options;

  ClusterCreator(ClusterLayout layout, ClusterOptions options) {
    this.layout = layout;
    this.options = options;
  }

  LocalCluster createCluster() throws IOException {
    NetworkConfig network = NetworkConfig.read(options.configFile());
    checkReadable(options.schemaFile());
    if (options.seedFile() != null) {
      checkReadable(options.seedFile());
    }
    clearDirectory(network);
    writeState(network, createState(network));
    LocalCluster cluster = new LocalCluster(layout);
    ExitCleanup cleanup = ExitCleanup.register(cluster::stopAll);
    try {
      Parallel.forEach(
          cluster.getOffices(),
          office ->
              new OfficeBuilder(layout, cluster, office)
                  .createOffice(options.schemaFile(), options.seedFile()));
      writeUrlFile(layout, cluster);
      Files.delete(layout.getIncompleteMarker());
      cluster.startAll();
      cleanup.cancel();
    } finally {
      cleanup.runNow();
    }
    return cluster;
  }

  /** Replaces the addresses and database URLs of {@code network} with the cluster's. */
  static NetworkConfig assignAddresses(NetworkConfig network, ClusterState state) {
    Map<String, String> addresses = new HashMap<>();
    for (ClusterState.Member member : state.members()) {
      addresses.put(member.name(), LocalOffice.HOST + ":" + member.computeListenPort());
    }
    List<Office> offices = new ArrayList<>();
    for (Office office : network.topology().offices()) {
      offices.add(office.withAddress(addresses.get(office.name())));
    }
    return new NetworkConfig(network.topology().withOffices(offices), network.tables());
  }

  private static void checkReadable(Path file) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new IOException(file + " is not a readable file");
    }
  }

  /** Removes what a failed attempt has left, and refuses to overwrite anything else. */
  private void clearDirectory(NetworkConfig network) throws IOException {
    if (Files.exists(layout.getIncompleteMarker())) {
      LocalCluster.destroyIfPresent(layout.root());
    }
    List<Path> paths = new ArrayList<>(List.of(layout.getStateDirectory(), layout.getUrlFile()));
    for (Office office : network.topology().offices()) {
      Path directory = layout.getOfficeDirectory(office.name());
      if (directory.equals(layout.getUrlFile())) {
        throw new IllegalArgumentException("the office name '" + office.name() + "' is reserved");
      }
      paths.add(directory);
    }
    for (Path path : paths) {
      if (Files.isRegularFile(path) || !LocalCluster.isMissingOrEmpty(path)) {
        throw new IllegalArgumentException(
            path + " already exists, and the cluster needs that name; use another directory");
      }
    }
    Files.createDirectories(layout.root());
  }

  private ClusterState createState(NetworkConfig network) throws IOException {
    List<Office> offices = network.topology().offices();
    options.officePostgresBins().keySet().forEach(network::getOffice);
    PostgresInstallation defaultInstallation = PostgresInstallation.find(options.postgresBin());
    int portCount = 1 + ClusterState.Member.PORT_COUNT * offices.size();
    int basePort =
        options.basePort() != null ? options.basePort() : PortRange.reservePorts(portCount);
    PortRange.checkPortsFree(basePort, portCount);
    List<ClusterState.Member> members = new ArrayList<>();
    for (Office office : offices) {
      Path officeBin = options.officePostgresBins().get(office.name());
      PostgresInstallation installation =
          officeBin == null ? defaultInstallation : PostgresInstallation.find(officeBin);
      members.add(
          new ClusterState.Member(
              office.name(),
              office.id(),
              basePort + 1 + ClusterState.Member.PORT_COUNT * members.size(),
              installation.binDirectory().toString()));
    }
    return new ClusterState(
        ClusterState.FORMAT_VERSION,
        basePort,
        Credentials.generate(),
        members,
        ServerSettings.create(layout.root(), offices.size(), options.postgresSettings()),
        options.agentJavaOptions());
  }

  private void writeState(NetworkConfig network, ClusterState state) throws IOException {
    Files.createDirectories(layout.getStateDirectory());
    Files.setPosixFilePermissions(
        layout.getStateDirectory(), PosixFilePermissions.fromString("rwx------"));
    Files.createFile(layout.getIncompleteMarker());
    Files.createDirectory(layout.getLogDirectory());
    Files.createDirectory(layout.getRunDirectory());
    Files.copy(options.schemaFile(), layout.getSchemaFile());
    assignAddresses(network, state).write(layout.getNetworkFile());
    CertificateAuthority.create(layout.getAuthorityDirectory());
    new LinkControl(layout.getLinksFile()).createFile(state.controlPort());
    state.write(layout.getStateFile());
  }

  static void writeUrlFile(ClusterLayout layout, LocalCluster cluster) throws IOException {
    record Urls(String url, String adminUrl) {}
    record UrlFile(String head, Map<String, Urls> offices) {}
    Map<String, Urls> urls = new LinkedHashMap<>();
    for (LocalOffice office : cluster.getOffices()) {
      urls.put(
          office.getName(),
          new Urls(office.getServer().getApplicationUrl(), office.getServer().getAdminUrl()));
    }
    UrlFile urlFile = new UrlFile(cluster.getHead().getName(), urls);
    PrivateFiles.writeText(
        layout.getUrlFile(),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(urlFile) + "\n");
  }
}
