package org.rowship.operations.status;

import java.time.Duration;

/**
 * The lags at which an office counts as a problem.
 *
 * @param continuous whether the caller repeats the request; it may then get reports that are a few
 *     seconds old, which bounds the traffic
 */
public record StatusRequest(boolean continuous, Duration warningLag, Duration criticalLag) {
  public static final StatusRequest ONCE =
      new StatusRequest(false, Duration.ofMinutes(1), Duration.ofHours(1));
  public static final StatusRequest CONTINUOUS =
      new StatusRequest(true, ONCE.warningLag, ONCE.criticalLag);
}
