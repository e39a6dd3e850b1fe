package org.rowship.operations.status;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.Route;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.OfficeReport.Aged;
import org.rowship.operations.status.OfficeReport.Backlog;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.DatabaseState;
import org.rowship.operations.status.OfficeStatus.LargeTransaction;
import org.rowship.operations.status.OfficeStatus.LinkState;
import org.rowship.platform.link.StopReason;
import org.rowship.storage.log.TransactionProgress;

/** Derives the status of each office from its own report and its neighbors'. */
final class TreeAnalyzer {
  /** Live traffic stays below both this lag and this backlog. */
  static final double SIGNIFICANT_LAG_SECONDS = 2;

  private static final long SIGNIFICANT_BACKLOG_ROWS = 50_000;
  private static final OfficeReport EMPTY_REPORT =
      new OfficeReport(
          Office.NONE,
          false,
          List.of(),
          null,
          Backlog.EMPTY,
          List.of(),
          List.of(),
          null,
          null,
          null,
          null);

  private final Topology topology;
  private final Route route;
  private final ReportSet reports;
  private final Map<Integer, OfficeRelease> releases;
  private final Set<Integer> visitedIds = new HashSet<>();

  private TreeAnalyzer(Route route, ReportSet reports, Map<Integer, OfficeRelease> releases) {
    this.route = route;
    topology = route.getConfiguredTree();
    this.reports = reports;
    this.releases = releases;
  }

  /** Returns the active offices, each before its descendants in the configured tree. */
  static List<OfficeStatus> analyzeOffices(
      Route route, ReportSet reports, Map<Integer, OfficeRelease> releases) {
    Topology topology = route.getConfiguredTree();
    TreeAnalyzer analyzer = new TreeAnalyzer(route, reports, releases);
    List<OfficeStatus> offices = new ArrayList<>();
    analyzer.addSubtree(topology.getHead(), 0, offices);
    // An office whose parent is retired is still a member.
    topology.getActiveOffices().forEach(office -> analyzer.addSubtree(office, 1, offices));
    return offices;
  }

  private void addSubtree(Office office, int depth, List<OfficeStatus> offices) {
    if (visitedIds.add(office.id())) {
      offices.add(analyzeOffice(office.withParent(route.getUplinkId(office.id())), depth));
      topology.getActiveOffices().stream()
          .filter(child -> child.parentId() == office.id())
          .sorted(Comparator.comparingInt(Office::id))
          .forEach(child -> addSubtree(child, depth + 1, offices));
    }
  }

  /** The parent of {@code office} is its uplink, here and in the methods below. */
  private OfficeStatus analyzeOffice(Office office, int depth) {
    Aged last = reports.findLastReport(office.id());
    OfficeReport current = reports.findCurrentReport(office.id());
    OfficeReport report = Objects.requireNonNullElse(current, EMPTY_REPORT);
    OfficeStatus.Link link =
        office.parentId() == Office.NONE ? null : LinkAnalyzer.analyzeLink(reports, office);
    Double applyLag = current == null ? null : current.apply().lagMillis() / 1000.0;
    List<OfficeStatus.SnapshotTransfer> transfers =
        report.links().stream().map(OfficeReport.Link::transfer).filter(Objects::nonNull).toList();
    Bottleneck bottleneck = findBottleneck(office, link, current, transfers);
    OfficeRelease release = releases.get(office.id());
    int parentId = topology.getParentId(office.id());
    RouteStatus selection = report.route();
    return new OfficeStatus(
        office.id(),
        office.name(),
        link == null ? null : topology.getName(parentId),
        link == null ? null : topology.getName(office.parentId()),
        selection == null ? null : topology.getName(selection.rootId()),
        selection == null ? null : selection.failbackInSeconds(),
        selection == null ? null : selection.uplinkChangeCount(),
        FallbackAnalyzer.findParentError(parentId, selection),
        FallbackAnalyzer.listFallbacks(topology, office.id(), selection),
        depth,
        reports.isReachable(office.id()),
        current != null,
        findDatabaseState(office, report),
        last == null ? null : last.ageMillis() / 1000.0,
        last == null ? null : last.report().hasRows(),
        link,
        current == null ? null : current.apply().rows(),
        applyLag,
        link == null
            ? applyLag
            : findMaxLag(applyLag, link.fromParent().lagSeconds(), link.toParent().lagSeconds()),
        bottleneck,
        estimateSeconds(office, report, bottleneck, transfers),
        transfers,
        listBlockedChannels(report),
        report.suspendingIds().stream().map(topology::getName).toList(),
        Objects.requireNonNullElse(report.tokenCalls(), List.of()),
        release == null ? null : release.release(),
        report.antiEntropy(),
        listLargeTransactions(office, report),
        report.health(),
        office.isPartial() ? office.subscription() : null);
  }

  private static @Nullable Double findMaxLag(@Nullable Double... lags) {
    double maxLag = 0;
    for (Double lag : lags) {
      maxLag = lag == null ? maxLag : Math.max(maxLag, lag);
    }
    return maxLag == 0 && Arrays.asList(lags).contains(null) ? null : maxLag;
  }

  private DatabaseState findDatabaseState(Office office, OfficeReport report) {
    if (report.health() != null) {
      return report.hasUnresponsiveDatabase() ? DatabaseState.UNRESPONSIVE : DatabaseState.UP;
    }
    OfficeReport.Link inbound = reports.findInboundLink(office.id());
    if (inbound != null && inbound.deliversOnlyHeartbeats()) {
      return DatabaseState.UNRESPONSIVE;
    }
    return inbound != null && StopReason.isDatabaseDown(inbound.lastError())
        ? DatabaseState.DOWN
        : DatabaseState.UNKNOWN;
  }

  /** The longest blocked channel is first. */
  private List<OfficeStatus.BlockedChannel> listBlockedChannels(OfficeReport report) {
    return report.blockedChannels().stream()
        .sorted(Comparator.comparingLong(OfficeReport.BlockedChannel::blockedMillis).reversed())
        .map(
            channel ->
                new OfficeStatus.BlockedChannel(
                    topology.getName(channel.officeId()),
                    channel.blockedMillis() / 1000.0,
                    channel.cause()))
        .toList();
  }

  private List<LargeTransaction> listLargeTransactions(Office office, OfficeReport report) {
    OfficeReport.Link fromParent = reports.findCurrentLink(office.parentId(), office.id());
    OfficeReport.Link toParent = report.findLink(office.parentId());
    return Streams.concat(
            convertProgress("applying", report.largeTransactions()),
            convertProgress(
                "receiving", fromParent == null ? null : fromParent.largeTransactions()),
            convertProgress("sending", toParent == null ? null : toParent.largeTransactions()))
        .toList();
  }

  private Stream<LargeTransaction> convertProgress(
      String phase, @Nullable List<TransactionProgress> transactions) {
    return transactions == null
        ? Stream.empty()
        : transactions.stream()
            .map(
                progress ->
                    new LargeTransaction(
                        topology.getName(progress.originId()),
                        phase,
                        progress.totalRows(),
                        progress.doneRows()));
  }

  /** Changes wait for the apply only if the network delivers them faster than they are applied. */
  private Bottleneck findBottleneck(
      Office office,
      OfficeStatus.@Nullable Link link,
      @Nullable OfficeReport report,
      List<OfficeStatus.SnapshotTransfer> transfers) {
    if (report != null && report.hasUnresponsiveDatabase()) {
      return Bottleneck.DATABASE;
    } else if (!reports.isReachable(office.id())
        || (link != null && link.state() == LinkState.DISCONNECTED)) {
      return Bottleneck.LINK_DOWN;
    } else if (report == null) {
      OfficeReport.Link inbound = reports.findInboundLink(office.id());
      return inbound != null && inbound.hasOverdueResponse()
          ? Bottleneck.NO_RESPONSE
          : Bottleneck.UNKNOWN;
    } else if (report.blockedChannels().stream()
        .anyMatch(channel -> channel.blockedMillis() / 1000.0 >= SIGNIFICANT_LAG_SECONDS)) {
      return Bottleneck.BLOCKED;
    } else if (!transfers.isEmpty()) {
      OfficeStatus.SnapshotTransfer transfer = transfers.get(0);
      boolean merging =
          transfer.mergedRows() > 0
              || (transfer.totalBytes() > 0 && transfer.receivedBytes() >= transfer.totalBytes());
      return merging ? Bottleneck.APPLY : Bottleneck.NETWORK;
    } else if (isSignificant(report.apply())) {
      return Bottleneck.APPLY;
    }
    return isSignificant(getBacklog(office.parentId(), office.id()))
            || isSignificant(getBacklog(office.id(), office.parentId()))
        ? Bottleneck.NETWORK
        : Bottleneck.NONE;
  }

  private static boolean isSignificant(Backlog backlog) {
    return backlog.rows() >= SIGNIFICANT_BACKLOG_ROWS
        || backlog.lagMillis() / 1000.0 >= SIGNIFICANT_LAG_SECONDS;
  }

  private @Nullable Double estimateSeconds(
      Office office,
      OfficeReport report,
      Bottleneck bottleneck,
      List<OfficeStatus.SnapshotTransfer> transfers) {
    if (!Set.of(Bottleneck.NONE, Bottleneck.NETWORK, Bottleneck.APPLY).contains(bottleneck)) {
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
            down.rows() + apply.rows(),
            0,
            apply.lagMillis(),
            down.drainRate() + apply.drainRate(),
            down.doneRows() + apply.doneRows());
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
    if (!isSignificant(backlog)) {
      return 0;
    }
    return backlog.drainRate() > 0
        ? Math.max(
            1, Math.ceil((double) (backlog.rows() - backlog.doneRows()) / backlog.drainRate()))
        : Double.POSITIVE_INFINITY;
  }

  private Backlog getBacklog(int senderId, int receiverId) {
    OfficeReport.Link link = reports.findCurrentLink(senderId, receiverId);
    return link == null ? Backlog.EMPTY : link.outgoing();
  }
}
