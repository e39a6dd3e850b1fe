package org.rowship.core.route;

import java.time.Duration;

/**
 * How long a better candidate must stay the same before an office switches to it.
 *
 * @param failover while the uplink is unusable
 * @param failback while the uplink leads to the same root, before any damping
 */
public record RouteDelays(Duration failover, Duration failback) {
  public static final RouteDelays DEFAULT =
      new RouteDelays(Duration.ofMillis(1500), Duration.ofSeconds(30));

  /**
   * Returns the delay while the uplink's root ranks later than the candidate's. The uplink's own
   * failover comes first, and spares its children a switch.
   */
  Duration getRootDelay() {
    return failover.plusMillis(2500);
  }
}
