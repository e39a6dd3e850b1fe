package org.rowship.operations.status;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rowship.core.shipping.LinkLoad;
import org.rowship.core.topology.Topology;
import org.rowship.operations.merge.MergeStatus;
import org.rowship.operations.status.OfficeStatus.DatabaseState;
import org.rowship.operations.status.OfficeStatus.LinkState;
import org.rowship.platform.admin.AdminResponse;
import org.rowship.replication.ship.PeerStatus;

/** The samples of one Prometheus scrape. A value that is unknown has no sample. */
final class Metrics {
  private static final String PREFIX = "rowship_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();

  Metrics(boolean ready) {
    addGauge("ready", "1 if the agent has a working database.", Labels.EMPTY, ready);
  }

  void addStatus(NetworkStatus status) {
    addGauge(
        "open_conflicts", "Open conflicts at this office.", Labels.EMPTY, status.openConflicts());
    addGauge(
        "converge_seconds",
        "Estimated time to converge.",
        Labels.EMPTY,
        status.secondsToConverge());
    status
        .openConflictsByTable()
        .forEach(
            (table, count) ->
                addGauge(
                    "table_open_conflicts",
                    "Open conflicts of the table at this office.",
                    Labels.of("table", table),
                    count));
    status.offices().forEach(this::addOffice);
  }

  void addDatabase(String officeName, boolean isUp) {
    addGauge(
        "office_database_up",
        "0 if the office's database is down or does not respond.",
        Labels.of("office", officeName),
        isUp);
  }

  void addPeer(PeerStatus peer, Topology topology) {
    Labels labels = Labels.of("peer", topology.getName(peer.peerId()));
    addCounter("sent_rows", "Changes sent to the peer.", labels, peer.sentRows());
    addCounter("sent_bytes", "Bytes sent to the peer.", labels, peer.sentBytes());
    addCounter("received_rows", "Changes received from the peer.", labels, peer.receivedRows());
    addCounter("received_bytes", "Bytes received from the peer.", labels, peer.receivedBytes());
  }

  AdminResponse createResponse() throws IOException {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writer.write(output, snapshots.build());
    return new AdminResponse(
        HttpURLConnection.HTTP_OK, writer.getContentType(), output.toByteArray());
  }

  private void addOffice(OfficeStatus office) {
    Labels labels = Labels.of("office", office.name());
    addGauge(
        "office_reachable",
        "1 if the office is reachable from this one.",
        labels,
        office.reachable());
    addGauge(
        "office_report_age_seconds",
        "Age of the office's last report.",
        labels,
        office.reportAgeSeconds());
    addGauge(
        "office_lag_seconds", "Age of the oldest waiting change.", labels, office.lagSeconds());
    addGauge(
        "office_apply_backlog_rows",
        "Changes received but not applied.",
        labels,
        office.applyBacklogRows());
    if (office.database() != DatabaseState.UNKNOWN) {
      addDatabase(office.name(), office.database() == DatabaseState.UP);
    }
    if (office.release() != null) {
      addGauge(
          "office_release",
          "1 for the office's last known release.",
          labels.add("release", office.release()),
          1);
    }
    if (office.subscription() != null) {
      addGauge(
          "office_subscription_values",
          "Values in the subscription of a partial office.",
          labels,
          office.subscription().getValues().size());
    }
    if (office.current()) {
      addReport(labels, office);
    }
    OfficeStatus.Link link = office.link();
    if (link != null) {
      if (link.state() != LinkState.UNKNOWN) {
        addGauge(
            "link_connected",
            "1 if the link to the parent, or to the fallback in use, is connected.",
            labels,
            link.state() == LinkState.CONNECTED);
      }
      addGauge(
          "link_last_contact_seconds",
          "Time since the link's last message.",
          labels,
          link.lastContactSeconds());
      addDirection(labels.add("direction", "from_parent"), link.fromParent());
      addDirection(labels.add("direction", "to_parent"), link.toParent());
    }
  }

  private void addReport(Labels labels, OfficeStatus office) {
    addGauge(
        "office_tokens_suspended",
        "1 if the office's tokens are suspended.",
        labels,
        !office.tokensSuspendedBy().isEmpty());
    addGauge(
        "office_blocked_seconds",
        "Longest time for which a channel has been blocked.",
        labels,
        office.blockedChannels().isEmpty() ? 0 : office.blockedChannels().get(0).blockedSeconds());
    office
        .snapshotTransfers()
        .forEach(transfer -> addTransfer(labels.add("source", transfer.source()), transfer));
    addRoute(labels, office);
    if (office.antiEntropy() != null) {
      addAntiEntropy(labels, office.antiEntropy());
    }
    if (office.health() != null) {
      addHealth(labels, office.health());
    }
  }

  private void addRoute(Labels labels, OfficeStatus office) {
    if (office.parent() == null || office.uplinkChanges() == null) {
      return;
    }
    addGauge(
        "office_on_fallback", "1 while the office uses a fallback.", labels, office.usesFallback());
    addCounter(
        "office_uplink_changes",
        "Switches between the parent and the fallbacks.",
        labels,
        office.uplinkChanges());
    for (OfficeStatus.Fallback fallback : office.fallbacks()) {
      if (fallback.state() != OfficeStatus.FallbackState.UNKNOWN) {
        addGauge(
            "fallback_ready",
            "1 if the fallback is connected and current.",
            labels.add("peer", fallback.name()),
            fallback.state() == OfficeStatus.FallbackState.READY);
      }
    }
  }

  private void addHealth(Labels labels, OfficeHealth health) {
    addGauge(
        "office_retained_wal_bytes",
        "WAL that the agent's slot retains.",
        labels,
        health.retainedWalBytes());
    addCertificate(labels.add("certificate", "office"), health.certificateSecondsLeft());
    addCertificate(labels.add("certificate", "authority"), health.authoritySecondsLeft());
    addGauge(
        "office_wait_seconds",
        "Longest wait of a migration, or for a lock or a connection.",
        labels,
        health.waits().stream().mapToLong(OfficeHealth.Wait::seconds).max().orElse(0));
    MergeStatus merge = health.merge();
    if (merge != null) {
      addGauge(
          "merge_failed_conflicts",
          "Conflicts that a merge function has left open.",
          labels,
          merge.failedCount());
      addGauge(
          "merge_unexamined_conflicts",
          "Conflicts that wait for the merger.",
          labels,
          merge.unexaminedCount());
      addGauge("merge_suspended", "1 while merging is suspended.", labels, merge.suspended());
    }
  }

  private void addCertificate(Labels labels, @Nullable Long secondsLeft) {
    addGauge(
        "office_certificate_expiry_seconds",
        "Time until the certificate expires.",
        labels,
        secondsLeft);
  }

  private void addTransfer(Labels labels, OfficeStatus.SnapshotTransfer transfer) {
    addGauge(
        "state_transfer_phase",
        "1 for the phase of the office's snapshot transfer.",
        labels.add("phase", Objects.requireNonNullElse(transfer.phase(), "unknown")),
        1);
    addGauge(
        "state_transfer_in_place",
        "1 if it is merged in place, which blocks writers.",
        labels,
        transfer.phase() == null || transfer.inPlaceReason() != null);
    addGauge(
        "state_transfer_waiting",
        "1 while a transaction delays the table exchange.",
        labels,
        transfer.waitingFor() != null);
    addGauge(
        "state_transfer_size_bytes",
        "Expected size.",
        labels,
        transfer.totalBytes() == 0 ? null : transfer.totalBytes());
    addGauge("state_transfer_received_bytes", "Bytes received.", labels, transfer.receivedBytes());
    addGauge(
        "state_transfer_size_rows",
        "Expected rows.",
        labels,
        transfer.totalBytes() == 0 ? null : transfer.totalRows());
    addGauge("state_transfer_merged_rows", "Rows loaded or merged.", labels, transfer.mergedRows());
    addGauge(
        "state_transfer_remaining_seconds", "Estimated time left.", labels, transfer.secondsLeft());
  }

  private void addAntiEntropy(Labels labels, AntiEntropyStatus status) {
    addCounter(
        "anti_entropy_repaired_rows",
        "Rows that anti-entropy has changed at the office.",
        labels,
        status.repairedRows());
    for (AntiEntropyStatus.Neighbor neighbor : status.neighbors()) {
      Labels peerLabels = labels.add("peer", neighbor.name());
      addGauge(
          "anti_entropy_age_seconds",
          "Time since the last complete comparison.",
          peerLabels,
          neighbor.ageSeconds());
      addGauge(
          "anti_entropy_differing_rows",
          "Rows that the last comparison could not repair.",
          peerLabels,
          neighbor.differingRows());
      addGauge(
          "anti_entropy_differences",
          "Tables and schema objects that differed in the last comparison.",
          peerLabels,
          neighbor.differences().size());
    }
  }

  private void addDirection(Labels labels, OfficeStatus.Direction direction) {
    addGauge("link_backlog_rows", "Changes not yet acknowledged.", labels, direction.backlogRows());
    addGauge(
        "link_backlog_bytes",
        "Size of the changes not yet acknowledged.",
        labels,
        direction.backlogBytes());
    LinkLoad.Overload overload = direction.overload();
    if (direction.backlogRows() != null) {
      addGauge(
          "link_too_slow",
          "1 while the link is too slow for the edit rate.",
          labels,
          overload != null);
    }
    if (overload != null) {
      addGauge(
          "link_needed_bytes_per_second",
          "The speed that a link needs while it is too slow.",
          labels,
          overload.neededBytesPerSecond());
    }
  }

  private void addGauge(String name, String help, Labels labels, boolean value) {
    addGauge(name, help, labels, value ? 1 : 0);
  }

  private void addGauge(String name, String help, Labels labels, @Nullable Number value) {
    if (value != null) {
      gauges
          .computeIfAbsent(name, key -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
          .dataPoint(
              GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
    }
  }

  private void addCounter(String name, String help, Labels labels, long value) {
    counters
        .computeIfAbsent(name, key -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value((double) value).build());
  }
}
