package org.rowship.operations.convergence;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.task.Deadline;

/** Waits for one office. Unlike {@link Convergence}, it succeeds while others are offline. */
public final class CatchUpWait {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private CatchUpWait() {}

  /** Returns whether {@code officeId} has applied what the reachable offices had saved. */
  public static boolean tryAwaitOffice(AdminClient client, int officeId, Duration timeout)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(timeout);
    VersionVector target = null;
    do {
      Probe.Result result = sendProbe(client, target);
      if (!result.doneIds().contains(officeId)) {
        Thread.sleep(RETRY_DELAY.toMillis());
      } else if (target == null) {
        target = result.captured();
      } else {
        return true;
      }
    } while (!deadline.isExpired());
    return false;
  }

  private static Probe.Result sendProbe(AdminClient client, @Nullable VersionVector target)
      throws IOException {
    return client.call(
        Probe.ENDPOINT, new Probe(target, PROBE_TIMEOUT.toMillis(), Set.of(), null), CALL_TIMEOUT);
  }
}
