package org.rowship.operations.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeReport.Backlog;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.Direction;
import org.rowship.operations.status.OfficeStatus.LinkState;

/** Combines the reports of both ends of each link into the status of each office. */
final class TreeAnalyzer {
  /** Live traffic stays below both this lag and this backlog. */
  private static final double SIGNIFICANT_LAG_SECONDS = 2;

  private static final long SIGNIFICANT_BACKLOG_ROWS = 50_000;

  private static final Direction NO_TRAFFIC = new Direction(0, 0, 0, 0, 0);

  private final Topology topology;
  private final Map<Integer, OfficeRelease> releases;
  private final Map<Integer, Aged> reports = new HashMap<>();

  /** For each reachable office, the number of links between it and the reporting office. */
  private final Map<Integer, Integer> distances = new HashMap<>();

  private final Set<Integer> visitedIds = new HashSet<>();

  private TreeAnalyzer(
      Topology topology, List<Aged> agedReports, Map<Integer, OfficeRelease> releases) {
    this.releases = releases;
    this.topology = topology;
    agedReports.forEach(aged -> reports.put(aged.report().officeId(), aged));
  }

  /** Returns the active offices, each before its descendants. */
  static List<OfficeStatus> analyzeOffices(
      Topology topology, int ownId, List<Aged> reports, Map<Integer, OfficeRelease> releases) {
    TreeAnalyzer analyzer = new TreeAnalyzer(topology, reports, releases);
    analyzer.markReachable(ownId, 0);
    List<OfficeStatus> offices = new ArrayList<>();
    analyzer.addSubtree(topology.getHead(), 0, offices);
    // An office whose parent is retired is still a member.
    topology.getActiveOffices().forEach(office -> analyzer.addSubtree(office, 1, offices));
    return offices;
  }

  private void markReachable(int officeId, int distance) {
    Aged aged = reports.get(officeId);
    if (distances.putIfAbsent(officeId, distance) == null && aged != null) {
      aged.report().links().stream()
          .filter(OfficeReport.Link::connected)
          .forEach(link -> markReachable(link.peerId(), distance + 1));
    }
  }

  private void addSubtree(Office office, int depth, List<OfficeStatus> offices) {
    if (visitedIds.add(office.id())) {
      offices.add(analyzeOffice(office, depth));
      topology.getActiveOffices().stream()
          .filter(child -> child.parentId() == office.id())
          .sorted(Comparator.comparingInt(Office::id))
          .forEach(child -> addSubtree(child, depth + 1, offices));
    }
  }

  private OfficeStatus analyzeOffice(Office office, int depth) {
    Aged aged = reports.get(office.id());
    OfficeReport report =
        aged != null
            ? aged.report()
            : new OfficeReport(
                office.id(),
                false,
                List.of(),
                List.of(),
                Backlog.EMPTY,
                List.of(),
                List.of(),
                null);
    OfficeStatus.Link link = office.parentId() == Office.NONE ? null : analyzeLink(office);
    double linkLag =
        link == null ? 0 : Math.max(link.fromParent().lagSeconds(), link.toParent().lagSeconds());
    double applyLag = report.apply().lagMillis() / 1000.0;
    List<OfficeStatus.SnapshotTransfer> transfers =
        report.links().stream().map(OfficeReport.Link::transfer).filter(Objects::nonNull).toList();
    List<OfficeStatus.BlockedChannel> blockedChannels =
        report.blockedChannels().stream()
            .map(
                channel ->
                    new OfficeStatus.BlockedChannel(
                        topology.getName(channel.officeId()),
                        channel.blockedMillis() / 1000.0,
                        channel.cause()))
            .toList();
    Bottleneck bottleneck = findBottleneck(link, report.apply(), transfers, blockedChannels);
    OfficeRelease release = releases.get(office.id());
    return new OfficeStatus(
        office.id(),
        office.name(),
        link == null ? null : topology.getName(office.parentId()),
        depth,
        distances.containsKey(office.id()),
        aged == null ? null : aged.ageMillis() / 1000.0,
        aged == null ? null : report.hasRows(),
        link,
        report.apply().rows(),
        applyLag,
        Math.max(linkLag, applyLag),
        bottleneck,
        aged == null ? null : estimateSeconds(office, report, bottleneck, transfers),
        transfers,
        blockedChannels,
        report.suspendingIds().stream().map(topology::getName).toList(),
        Objects.requireNonNullElse(report.tokenCalls(), List.of()),
        release == null ? null : release.release(),
        report.antiEntropy());
  }

  private OfficeStatus.Link analyzeLink(Office office) {
    boolean parentIsNearer = getDistance(office.parentId()) <= getDistance(office.id());
    int nearId = parentIsNearer ? office.parentId() : office.id();
    OfficeReport.Link near = findLink(nearId, parentIsNearer ? office.id() : office.parentId());
    LinkState state = LinkState.UNKNOWN;
    if (near != null && distances.containsKey(nearId)) {
      state = near.connected() ? LinkState.CONNECTED : LinkState.DISCONNECTED;
    }
    Double lastContact = null;
    if (near != null && near.idleMillis() != null) {
      long ageMillis = state == LinkState.CONNECTED ? 0 : getAgeMillis(nearId);
      lastContact = (near.idleMillis() + ageMillis) / 1000.0;
    }
    return new OfficeStatus.Link(
        state,
        lastContact,
        near == null ? null : near.lastError(),
        analyzeDirection(office.parentId(), office.id(), state),
        analyzeDirection(office.id(), office.parentId(), state));
  }

  private Direction analyzeDirection(int senderId, int receiverId, LinkState state) {
    OfficeReport.Link link = findLink(senderId, receiverId);
    if (link == null) {
      return NO_TRAFFIC;
    }
    Backlog backlog = link.outgoing();
    boolean connected = state == LinkState.CONNECTED;
    // A backlog behind a link that is down has kept waiting since the report.
    long ageMillis =
        state == LinkState.DISCONNECTED && backlog.rows() > 0 ? getAgeMillis(senderId) : 0;
    return new Direction(
        backlog.rows(),
        backlog.bytes(),
        (backlog.lagMillis() + ageMillis) / 1000.0,
        connected ? link.rowRate() : 0,
        connected ? link.byteRate() : 0);
  }

  /** Changes wait for the apply only if the network delivers them faster than they are applied. */
  private static Bottleneck findBottleneck(
      OfficeStatus.@Nullable Link link,
      Backlog apply,
      List<OfficeStatus.SnapshotTransfer> transfers,
      List<OfficeStatus.BlockedChannel> blockedChannels) {
    if (link != null && link.state() != LinkState.CONNECTED) {
      return Bottleneck.LINK_DOWN;
    } else if (blockedChannels.stream()
        .anyMatch(channel -> channel.blockedSeconds() >= SIGNIFICANT_LAG_SECONDS)) {
      return Bottleneck.BLOCKED;
    } else if (!transfers.isEmpty()) {
      OfficeStatus.SnapshotTransfer transfer = transfers.get(0);
      boolean merging =
          transfer.mergedRows() > 0
              || (transfer.totalBytes() > 0 && transfer.receivedBytes() >= transfer.totalBytes());
      return merging ? Bottleneck.APPLY : Bottleneck.NETWORK;
    } else if (isSignificant(apply.rows(), apply.lagMillis() / 1000.0)) {
      return Bottleneck.APPLY;
    }
    boolean waitsForLink =
        link != null
            && Stream.of(link.fromParent(), link.toParent())
                .anyMatch(
                    direction -> isSignificant(direction.backlogRows(), direction.lagSeconds()));
    return waitsForLink ? Bottleneck.NETWORK : Bottleneck.NONE;
  }

  private static boolean isSignificant(long backlogRows, double lagSeconds) {
    return backlogRows >= SIGNIFICANT_BACKLOG_ROWS || lagSeconds >= SIGNIFICANT_LAG_SECONDS;
  }

  private @Nullable Double estimateSeconds(
      Office office,
      OfficeReport report,
      Bottleneck bottleneck,
      List<OfficeStatus.SnapshotTransfer> transfers) {
    if (bottleneck == Bottleneck.LINK_DOWN || bottleneck == Bottleneck.BLOCKED) {
      return null;
    } else if (!transfers.isEmpty()) {
      return transfers.get(0).secondsLeft();
    } else if (!report.hasRows()) {
      return null;
    }
    Backlog down = getBacklog(office.parentId(), office.id());
    Backlog apply = report.apply();
    // Each row that leaves the link enters the apply backlog.
    Backlog total =
        new Backlog(
            down.rows() + apply.rows(), 0, apply.lagMillis(), down.drainRate() + apply.drainRate());
    double seconds =
        DoubleStream.of(
                getDrainSeconds(down),
                getDrainSeconds(total),
                getDrainSeconds(getBacklog(office.id(), office.parentId())))
            .max()
            .orElseThrow();
    return Double.isInfinite(seconds) ? null : seconds;
  }

  private static double getDrainSeconds(Backlog backlog) {
    if (!isSignificant(backlog.rows(), backlog.lagMillis() / 1000.0)) {
      return 0;
    }
    return backlog.drainRate() > 0
        ? Math.ceil((double) backlog.rows() / backlog.drainRate())
        : Double.POSITIVE_INFINITY;
  }

  private Backlog getBacklog(int senderId, int receiverId) {
    OfficeReport.Link link = findLink(senderId, receiverId);
    return link == null ? Backlog.EMPTY : link.outgoing();
  }

  private OfficeReport.@Nullable Link findLink(int officeId, int peerId) {
    Aged aged = reports.get(officeId);
    return aged == null ? null : aged.report().findLink(peerId);
  }

  private long getAgeMillis(int officeId) {
    return Objects.requireNonNull(reports.get(officeId)).ageMillis();
  }

  private int getDistance(int officeId) {
    return distances.getOrDefault(officeId, Integer.MAX_VALUE);
  }
}
