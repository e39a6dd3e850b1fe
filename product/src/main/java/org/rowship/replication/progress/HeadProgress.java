package org.rowship.replication.progress;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Rpc;

/**
 * Asks which changes of this partial office the head office has. A snapshot of a partial office can
 * have to wait, so the log keeps the other changes for a replay to a new or restored hub.
 */
public final class HeadProgress {
  public static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Replication replication;
  private volatile VersionVector flushed = VersionVector.EMPTY;
  private CompletableFuture<?> call = CompletableFuture.completedFuture(null);

  public HeadProgress(Replication replication) {
    this.replication = replication;
  }

  /** Returns the logged changes that need not be kept for the head office. */
  public VersionVector getVersionVector() {
    int officeId = replication.getOfficeId();
    return replication.getLoggedVersionVector().filterOffices(id -> id != officeId).union(flushed);
  }

  /** Sends one request, unless the head office has confirmed all changes. It does not wait. */
  public void requestProgress(Rpc rpc) {
    if (call.isDone() && !getVersionVector().containsAll(replication.getLoggedVersionVector())) {
      call =
          Receipts.requestFlushed(rpc, replication.getTopology().getHead().id())
              .thenAccept(applied -> flushed = applied);
    }
  }
}
