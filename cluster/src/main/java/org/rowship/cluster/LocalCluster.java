package org.rowship.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ExitCleanup;
import org.rowship.cluster.process.FileMutex;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.process.Polling;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.cluster.proxy.LinkControl;
import org.rowship.cluster.proxy.LinkProxy;
import org.rowship.cluster.proxy.LinkTraffic;
import org.rowship.core.subset.Subscription;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network on one machine: an agent and a PostgreSQL server for each office, and a proxy that
 * simulates the links. All state is in the directory, so the processes outlive this object.
 */
public final class LocalCluster {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(30);
  private static final Duration FIRST_COPY_TIMEOUT = Duration.ofHours(4);
  private static final int LOG_TAIL_BYTES = 500;
  private static final List<String> PROXY_JAVA_OPTIONS =
      List.of("-Xmx128m", "-XX:MaxDirectMemorySize=4g", "-XX:+UseSerialGC", "-XX:-UsePerfData");

  private final ClusterLayout layout;
  private final ClusterState state;
  private final NetworkConfig network;
  private final Map<String, LocalOffice> offices = new LinkedHashMap<>();
  private final ManagedProcess proxy;
  private final LinkControl links;

  LocalCluster(ClusterLayout layout) throws IOException {
    this.layout = layout;
    state = ClusterState.read(layout.getStateFile());
    network = NetworkConfig.read(layout.getNetworkFile());
    state
        .members()
        .forEach(member -> offices.put(member.name(), new LocalOffice(layout, state, member)));
    proxy = layout.getProcess("links", "the link proxy");
    links = new LinkControl(layout.getLinksFile());
  }

  /** Returns whether {@code directory} holds a cluster whose creation has succeeded. */
  public static boolean exists(Path directory) {
    ClusterLayout layout = new ClusterLayout(directory);
    return Files.exists(layout.getStateFile()) && !Files.exists(layout.getIncompleteMarker());
  }

  /** Creates and starts a cluster, and returns when every office has the rows. */
  public static LocalCluster create(Path directory, ClusterOptions options) throws IOException {
    return new ClusterCreator(new ClusterLayout(directory), options).createCluster();
  }

  public static LocalCluster open(Path directory) throws IOException {
    ClusterLayout layout = new ClusterLayout(directory);
    if (!Files.exists(layout.getStateFile())) {
      throw new IllegalArgumentException(
          layout.root() + " holds no cluster; create one with 'rowship cluster up'");
    }
    return new LocalCluster(layout);
  }

  /** Stops all processes and deletes the cluster's files, also after a failed creation. */
  public static void destroyIfPresent(Path directory) throws IOException {
    ClusterLayout layout = new ClusterLayout(directory);
    if (Files.exists(layout.getStateFile())) {
      new LocalCluster(layout).destroyOffices();
    }
    ClusterLayout.deleteRecursively(layout.getStateDirectory());
  }

  public static boolean isMissingOrEmpty(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return true;
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.findAny().isEmpty();
    }
  }

  public Path getDirectory() {
    return layout.root();
  }

  /** Waits until every office has applied every change that is committed now. */
  public void waitUntilConverged(Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    Convergence.awaitConvergence(OfficeDirectory.open(getHead().getDirectory()), timeout);
  }

  /** Returns the network that the cluster was created with, and the offices that it has added. */
  public NetworkConfig getNetwork() {
    return network;
  }

  public List<LocalOffice> getOffices() {
    return List.copyOf(offices.values());
  }

  public LocalOffice getOffice(String name) {
    LocalOffice office = offices.get(name);
    if (office == null) {
      throw new IllegalArgumentException(
          "unknown office '" + name + "'; the offices are " + offices.keySet());
    }
    return office;
  }

  /** {@code rowship office promote} names the new head office in the URL file. */
  public LocalOffice getHead() {
    try {
      return getOffice(
          Files.exists(layout.getUrlFile())
              ? Json.MAPPER.readTree(layout.getUrlFile().toFile()).path("head").asText()
              : network.topology().getHead().name());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses files that differ from those that the cluster was created with. */
  public void checkSameFiles(Path configFile, Path schemaFile) throws IOException {
    NetworkConfig other = ClusterCreator.assignAddresses(NetworkConfig.read(configFile), state);
    if (!other.equals(network) || Files.mismatch(schemaFile, layout.getSchemaFile()) >= 0) {
      throw new IllegalArgumentException(
          "%s holds a cluster with another configuration or schema; omit --config and --schema to restart it, or use a new directory"
              .formatted(layout.root()));
    }
  }

  /** Starts all that is stopped, heals all links, and returns when every office has the rows. */
  public void startAll() throws IOException {
    ExitCleanup cleanup = ExitCleanup.register(this::stopAll);
    boolean wasStopped = proxy.getState() == ManagedProcess.State.STOPPED;
    try {
      for (ClusterState.Member member : state.members()) {
        resetLink(member);
      }
      startProxy();
      Parallel.forEach(offices.values(), office -> office.resume(ProcessKind.BOTH));
      Parallel.forEach(offices.values(), office -> startProcesses(office, ProcessKind.BOTH));
      for (LocalOffice office : offices.values()) {
        waitUntilHasRows(office);
      }
    } catch (IOException | RuntimeException e) {
      if (wasStopped) {
        cleanup.runNow();
      }
      throw e;
    } finally {
      cleanup.cancel();
    }
  }

  /** Invites and starts a new office. Only the returned cluster has that office. */
  public LocalCluster addOffice(String officeName, String parentName, Subscription subscription)
      throws IOException {
    checkProxyStarted();
    resetLink(new OfficeAdder(layout, this).addMember(officeName, parentName, subscription));
    LocalCluster extended = new LocalCluster(layout);
    extended.start(officeName, ProcessKind.BOTH);
    ClusterCreator.writeUrlFile(layout, extended);
    return extended;
  }

  private void resetLink(ClusterState.Member member) throws IOException {
    links.resetLink(
        member.name(),
        member.computeSocksPort(),
        member.computeListenPort(),
        layout.getOfficeDirectory(member.name()));
  }

  /** Starts an office's stopped processes. An office without a directory is rebuilt first. */
  public void start(String officeName, ProcessKind kind) throws IOException {
    LocalOffice office = getOffice(officeName);
    if (!exists(layout.root())) {
      throw new IllegalStateException(
          "the cluster's creation has not finished; run 'rowship cluster up' again");
    }
    startProxy();
    startProcesses(office, kind);
  }

  /** Stops all processes and keeps the data. */
  public void stopAll() throws IOException {
    try {
      Parallel.forEach(offices.values(), LocalOffice::stop);
    } finally {
      proxy.kill();
    }
  }

  private void destroyOffices() throws IOException {
    Parallel.forEach(offices.values(), LocalOffice::stopImmediately);
    proxy.kill();
    Parallel.forEach(
        offices.values(), office -> ClusterLayout.deleteRecursively(office.getDirectory()));
    Files.deleteIfExists(layout.getUrlFile());
    PortRange.releasePorts(state.controlPort());
  }

  /**
   * Silently drops the traffic between an office and its parent, and that of each connection to a
   * fallback that leaves or enters its subtree.
   */
  public void cutLink(String officeName, LinkConditions.Direction direction) throws IOException {
    updateLink(officeName, conditions -> conditions.withCut(direction));
  }

  /** Sets the one-way delay, and the bandwidth in each direction (0 for no limit). */
  public void slowLink(String officeName, int delayMs, double bandwidthMbitS) throws IOException {
    updateLink(officeName, conditions -> conditions.withSpeed(delayMs, bandwidthMbitS));
  }

  /** Ends a cut, and keeps a slowdown. */
  public void endLinkCut(String officeName) throws IOException {
    updateLink(
        officeName,
        conditions ->
            LinkConditions.HEALTHY.withSpeed(conditions.delayMs(), conditions.bandwidthMbitS()));
  }

  public void slowAllLinks(int delayMs, double bandwidthMbitS) throws IOException {
    for (LocalOffice office : getOffices()) {
      if (office.getId() != getHead().getId()) {
        slowLink(office.getName(), delayMs, bandwidthMbitS);
      }
    }
  }

  /** Ends both a cut and a slowdown, also toward single peers. */
  public void healLink(String officeName) throws IOException {
    updateLink(officeName, conditions -> LinkConditions.HEALTHY);
    for (String peerName : links.getAffectedPeers(officeName)) {
      healLink(officeName, peerName);
    }
  }

  /** Cuts only the connections between two offices. Up is toward {@code peerName}. */
  public void cutLink(String officeName, String peerName, LinkConditions.Direction direction)
      throws IOException {
    updatePair(officeName, peerName, conditions -> conditions.withCut(direction));
  }

  public void slowLink(String officeName, String peerName, int delayMs, double bandwidthMbitS)
      throws IOException {
    updatePair(officeName, peerName, conditions -> conditions.withSpeed(delayMs, bandwidthMbitS));
  }

  public void healLink(String officeName, String peerName) throws IOException {
    updatePair(officeName, peerName, conditions -> LinkConditions.HEALTHY);
  }

  public LinkConditions getLinkConditions(String officeName) throws IOException {
    return links.getConditions(getOffice(officeName).getName());
  }

  /** Returns the traffic of all that each office has dialed, or nothing if the cluster is down. */
  public Map<String, LinkTraffic> getLinkTraffic() throws IOException {
    return proxy.getState() == ManagedProcess.State.RUNNING ? links.getTraffic() : Map.of();
  }

  private void updateLink(String officeName, UnaryOperator<LinkConditions> change)
      throws IOException {
    if (getOffice(officeName).getId() == getHead().getId()) {
      throw new IllegalArgumentException(
          "'" + officeName + "' is the head office and has no link to a parent; name a child");
    }
    checkProxyStarted();
    links.updateConditions(officeName, change);
  }

  private void updatePair(String officeName, String peerName, UnaryOperator<LinkConditions> change)
      throws IOException {
    if (getOffice(officeName).getId() == getOffice(peerName).getId()) {
      throw new IllegalArgumentException("--peer must name another office than '" + peerName + "'");
    }
    checkProxyStarted();
    links.updatePairConditions(officeName, peerName, change);
  }

  private void checkProxyStarted() throws IOException {
    if (proxy.getState() == ManagedProcess.State.STOPPED) {
      throw new IllegalStateException("the cluster is down; start it with 'rowship cluster up'");
    }
  }

  private void startProcesses(LocalOffice office, ProcessKind kind) throws IOException {
    FileMutex.runLocked(
        layout.getRunDirectory().resolve(office.getName() + "-start"),
        () -> {
          new OfficeBuilder(layout, this, office).rebuildIfMissing();
          if (kind != ProcessKind.AGENT) {
            office.startServer();
          }
          if (kind != ProcessKind.DATABASE) {
            office.startAgent();
            office.waitUntilAgentReady();
          }
        });
  }

  private void startProxy() throws IOException {
    FileMutex.runLocked(
        layout.getRunDirectory().resolve("links"),
        () -> {
          if (proxy.getState() == ManagedProcess.State.STOPPED) {
            PortRange.checkPortsFree(state.controlPort(), 1);
            proxy.start(
                Commands.buildJavaCommand(
                    PROXY_JAVA_OPTIONS,
                    LinkProxy.class.getName(),
                    layout.getLinksFile().toString(),
                    layout.getNetworkFile().toString()));
          }
          proxy.waitUntilReady(this::isProxyReady);
        });
  }

  private boolean isProxyReady() throws IOException {
    try {
      return !links.getTraffic().isEmpty();
    } catch (ConnectException e) {
      return false;
    }
  }

  /** An agent retries after an error, so a long wait is reported with the end of its log. */
  private void waitUntilHasRows(LocalOffice office) throws IOException {
    long remainingCount = FIRST_COPY_TIMEOUT.dividedBy(REPORT_INTERVAL);
    while (!Polling.pollUntil(REPORT_INTERVAL, office::hasRows)) {
      if (--remainingCount == 0) {
        throw new IOException(
            office.getName() + " has no rows after " + FIRST_COPY_TIMEOUT.toHours() + " hours");
      }
      for (LocalOffice other : offices.values()) {
        other.getAgent().checkAlive();
      }
      LOG.info(
          "{} is still waiting for its rows; {} ends with:\n{}",
          office.getName(),
          office.getAgent().getLogFile(),
          office.getAgent().readLogTail(LOG_TAIL_BYTES));
    }
  }
}
