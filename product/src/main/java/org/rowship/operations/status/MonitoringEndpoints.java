package org.rowship.operations.status;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.admin.Access;
import org.rowship.platform.admin.AdminResponse;
import org.rowship.platform.admin.AdminServer;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;

/** Serves the health checks and the metrics, also between database sessions. */
public final class MonitoringEndpoints {
  private final String officeName;
  private volatile @Nullable Source source;
  private volatile boolean isDatabaseDown;

  private record Source(StatusService status, Replication replication) {
    boolean isReady() {
      return replication.hasRows() && status.isDatabaseResponding();
    }
  }

  public MonitoringEndpoints(AdminServer admin, String officeName) {
    this.officeName = officeName;
    admin.registerGet("/health/live", Access.PUBLIC, () -> createHealthResponse(true));
    admin.registerGet("/health/ready", Access.PUBLIC, this::getReadiness);
    admin.registerGet("/metrics", Access.METRICS, this::getMetrics);
  }

  /** Reports on a session until the result is closed. */
  public AutoCloseable attachSession(StatusService status, Replication replication) {
    isDatabaseDown = false;
    source = new Source(status, replication);
    return () -> source = null;
  }

  /** Records whether the last session has failed because the database is down. */
  public void setDatabaseDown(boolean isDown) {
    isDatabaseDown = isDown;
  }

  private AdminResponse getReadiness() {
    Source current = source;
    return createHealthResponse(current != null && current.isReady());
  }

  private static AdminResponse createHealthResponse(boolean healthy) {
    return AdminResponse.ofJson(healthy ? HTTP_OK : HTTP_UNAVAILABLE, Map.of("healthy", healthy));
  }

  private AdminResponse getMetrics() throws IOException, InterruptedException {
    Source current = source;
    Metrics metrics = new Metrics(current != null && current.isReady());
    if (current != null) {
      metrics.addStatus(current.status().getStatus(StatusRequest.CONTINUOUS));
      for (PeerStatus peer : current.replication().getPeerStatuses()) {
        metrics.addPeer(peer, current.replication().getTopology());
      }
    } else if (isDatabaseDown) {
      metrics.addDatabase(officeName, false);
    }
    return metrics.createResponse();
  }
}
