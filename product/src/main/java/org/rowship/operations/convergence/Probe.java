package org.rowship.operations.convergence;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.ProbeAnswers;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.routing.Endpoint;
import org.rowship.storage.catalog.MigrationProgress;

/**
 * A request that spreads over the tree, one message pair per link, and returns when each office has
 * done its step or the time is up.
 *
 * @param target what each office must have applied and flushed; if null, each captures its
 *     committed changes
 * @param visitedIds the offices that the probe has passed
 * @param removedTables if not null, only these tables' rows count as set aside; an office before
 *     format 5 ignores and drops it
 */
record Probe(
    @Nullable VersionVector target,
    long timeoutMillis,
    Set<Integer> visitedIds,
    @Nullable List<String> removedTables) {
  static final Endpoint<Probe, Result> ENDPOINT =
      new Endpoint<>("convergence/probe", Probe.class, Result.class);

  /**
   * @param captured the union of what the offices had logged after capturing; with a target, the
   *     head office's merges. Of a partial office, it has only that office's own changes
   * @param partialSurplus the other counters of the partial offices, which prove no copy. They
   *     arrive from an office that has not answered, or by row recovery; null before format 4
   * @param versions the migrations that the offices had before capturing
   * @param activeIds the offices that any of the offices counts as a neighbor
   * @param doneIds the offices that have done the step
   * @param repairingIds those of them with an urgent comparison pending
   * @param unadoptedIds those of them with rows that are set aside
   * @param staleTables for those of them with a stale removed table, its description; null before
   *     format 4
   * @param foreignKeys by the ID of each of them; null before format 4
   */
  record Result(
      @JsonProperty("sealed") VersionVector captured,
      @Nullable VersionVector partialSurplus,
      MigrationProgress versions,
      Set<Integer> activeIds,
      Set<Integer> doneIds,
      Set<Integer> repairingIds,
      Set<Integer> unadoptedIds,
      @Nullable Map<Integer, String> staleTables,
      @Nullable Map<Integer, PartitionedForeignKeys> foreignKeys) {
    Map<Integer, PartitionedForeignKeys> listForeignKeys() {
      return foreignKeys == null ? Map.of() : foreignKeys;
    }

    /** Returns all that the offices that have answered will have once they have converged. */
    VersionVector collectClaimedChanges() {
      return partialSurplus == null ? captured : captured.union(partialSurplus);
    }

    ProbeAnswers toAnswers() {
      return new ProbeAnswers(captured, collectClaimedChanges(), activeIds, doneIds);
    }

    Map<Integer, String> listStaleTables() {
      return staleTables == null ? Map.of() : staleTables;
    }
  }
}
