package org.rowship.convergence;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.migration.SchemaVersions;
import org.rowship.routing.Endpoint;

/**
 * A request that spreads over the tree, one message pair per link, and returns when each office has
 * done its step or the time is up.
 *
 * @param target what each office must have applied and flushed; if null, each seals its committed
 *     changes
 * @param visitedIds the offices that the probe has passed
 */
record Probe(@Nullable Knowledge target, long timeoutMillis, Set<Integer> visitedIds) {
  static final Endpoint<Probe, Result> ENDPOINT =
      new Endpoint<>("convergence/probe", Probe.class, Result.class);

  /**
   * @param sealed the union of what the offices had logged after sealing
   * @param versions the migrations that the offices had before sealing
   * @param activeIds the offices that any of the offices counts as a neighbor
   * @param doneIds the offices that have done the step
   */
  record Result(
      Knowledge sealed, SchemaVersions versions, Set<Integer> activeIds, Set<Integer> doneIds) {}
}
