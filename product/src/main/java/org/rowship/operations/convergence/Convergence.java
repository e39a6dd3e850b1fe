package org.rowship.operations.convergence;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.status.DelayText;
import org.rowship.operations.status.NetworkStatus;
import org.rowship.operations.status.OfficeStatus;
import org.rowship.operations.status.StatusRequest;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminException;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.text.TextTable;
import org.rowship.platform.text.Units;
import org.rowship.storage.catalog.MigrationProgress;

/**
 * Waits until each active office has applied and flushed everything that was saved anywhere before
 * the call. That includes the rows that an earlier migration captures at an office that runs it
 * after the call. Later edits do not delay it. It works through any one agent, and outlasts that
 * agent's restarts.
 */
public final class Convergence {
  private static final Duration MIN_PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_PROBE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(5);
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long MAX_ROUND_DELAY_MILLIS = 1000;

  private final AdminClient client;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final Set<Integer> capturedIds = new HashSet<>();
  private final Set<Integer> appliedIds = new HashSet<>();
  private final Set<Integer> repairingIds = new HashSet<>();

  /** What an operator must do at each office, although it has converged. */
  private final Map<Integer, String> tasksByOfficeId = new HashMap<>();

  private final Map<Integer, PartitionedForeignKeys> foreignKeysByOfficeId = new HashMap<>();

  private Set<Integer> activeIds = Set.of();
  private VersionVector target = VersionVector.EMPTY;
  private MigrationProgress capturedVersions = MigrationProgress.EMPTY;

  /** The last migration that the first round found. A later one does not start another round. */
  private int requiredVersion = Integer.MAX_VALUE;

  /**
   * Whether the target has the merges of its conflicts. Later merges do not start another round.
   */
  private boolean includesMerges;

  private @Nullable AdminException unavailability;
  private @Nullable List<String> removedTables;
  private final Set<Integer> unadoptedIds = new HashSet<>();

  /** {@code behind} is empty if {@code converged}. */
  public record Result(boolean converged, double elapsedSeconds, List<Delay> behind) {
    public String formatText() {
      String elapsed = Units.formatSeconds(elapsedSeconds);
      return converged ? "Converged after " + elapsed + "." : formatDelays("not converged");
    }

    public String formatDelays(String heading) {
      String prefix = heading + " after " + Units.formatSeconds(elapsedSeconds) + ":\n";
      return behind.stream()
          .map(delay -> TextTable.escapeControls("  " + delay.office() + ": " + delay.cause()))
          .collect(Collectors.joining("\n", prefix, ""));
    }
  }

  /** Why {@code office} has not converged. */
  public record Delay(String office, String cause) {}

  private Convergence(AdminClient client) {
    this.client = client;
  }

  /** Throws {@link TimeoutException} with the offices that are behind and why. */
  public static void awaitConvergence(OfficeDirectory office, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    Result result = tryAwaitConvergence(new AdminClient(office), timeout);
    if (!result.converged()) {
      throw new TimeoutException(result.formatText());
    }
  }

  /** Throws {@link AdminException} if the agent is unavailable when the timeout expires. */
  public static Result tryAwaitConvergence(AdminClient client, Duration timeout)
      throws IOException, InterruptedException {
    return tryAwaitConvergence(client, timeout, result -> {});
  }

  /** Also passes the offices that are behind to {@code onDelay}, after each incomplete probe. */
  public static Result tryAwaitConvergence(
      AdminClient client, Duration timeout, Consumer<Result> onDelay)
      throws IOException, InterruptedException {
    return new Convergence(client).runProbes(timeout, onDelay);
  }

  /**
   * Like {@link #tryAwaitConvergence}, but awaits no migration after {@code version}. It also
   * fails, without waiting for an operator, if an office has rows of the qualified {@code
   * tableNames} that are set aside.
   */
  public static Result tryAwaitDrain(
      AdminClient client,
      int version,
      List<String> tableNames,
      Duration timeout,
      Consumer<Result> onDelay)
      throws IOException, InterruptedException {
    Convergence convergence = new Convergence(client);
    convergence.requiredVersion = version;
    convergence.removedTables = tableNames;
    Result result = convergence.runProbes(timeout, onDelay);
    convergence.tasksByOfficeId.keySet().retainAll(convergence.unadoptedIds);
    return result.converged() ? convergence.addTasks(result) : result;
  }

  /**
   * Also fails, without waiting for an operator, if an office has rows that are set aside, a stale
   * removed table, or a partitioned table without a foreign key that another office has.
   */
  public static Result tryAwaitDelivery(
      AdminClient client, Duration timeout, Consumer<Result> onDelay)
      throws IOException, InterruptedException {
    Convergence convergence = new Convergence(client);
    Result result = convergence.runProbes(timeout, onDelay);
    if (!result.converged()) {
      return result;
    }
    convergence.addMissingForeignKeys();
    return convergence.addTasks(result);
  }

  private Result addTasks(Result result) throws IOException {
    if (tasksByOfficeId.isEmpty()) {
      return result;
    }
    return new Result(
        false,
        result.elapsedSeconds(),
        client.call(StatusService.GET, StatusRequest.ONCE).offices().stream()
            .filter(office -> tasksByOfficeId.containsKey(office.id()))
            .map(
                office ->
                    new Delay(
                        office.name(), Objects.requireNonNull(tasksByOfficeId.get(office.id()))))
            .toList());
  }

  private void addMissingForeignKeys() {
    Set<PartitionedForeignKeys> variants = Set.copyOf(foreignKeysByOfficeId.values());
    foreignKeysByOfficeId.forEach(
        (officeId, keys) ->
            keys.findMissingKey(variants)
                .map(key -> "a foreign key is missing; " + key.describeRemedy("that office"))
                .ifPresent(task -> tasksByOfficeId.putIfAbsent(officeId, task)));
  }

  private Result runProbes(Duration timeout, Consumer<Result> onDelay)
      throws IOException, InterruptedException {
    Duration probeTimeout = FIRST_PROBE_TIMEOUT;
    Deadline nextReport = Deadline.after(FIRST_PROBE_TIMEOUT);
    while (true) {
      boolean wasCaptured = isCaptured();
      boolean includedMerges = includesMerges;
      Duration remaining = Comparators.max(timeout.minus(stopwatch.elapsed()), MIN_PROBE_TIMEOUT);
      sendProbe(Comparators.min(probeTimeout, remaining));
      double elapsedSeconds = stopwatch.elapsed().toMillis() / 1000.0;
      if (isCaptured() && appliedIds.containsAll(activeIds)) {
        requiredVersion = Math.min(requiredVersion, capturedVersions.maxReceived());
        if (capturedVersions.minApplied() >= requiredVersion && repairingIds.isEmpty()) {
          return new Result(true, elapsedSeconds, List.of());
        }
        // An office captured before it ran a migration, so target lacks the changes of that
        // migration, or a repair can still reach an office that has answered.
        if (stopwatch.elapsed().compareTo(timeout) < 0) {
          if (nextReport.isExpired()) {
            reportDelays(onDelay, elapsedSeconds);
            nextReport = Deadline.after(FIRST_PROBE_TIMEOUT);
          }
          capturedIds.clear();
          capturedVersions = MigrationProgress.EMPTY;
          repairingIds.clear();
          // Each round of probes takes CPU time from the comparisons.
          Thread.sleep(
              Longs.constrainToRange(
                  stopwatch.elapsed().toMillis() / 10, RETRY_DELAY_MILLIS, MAX_ROUND_DELAY_MILLIS));
          continue;
        }
      } else if ((isCaptured() && !wasCaptured) || (includesMerges && !includedMerges)) {
        continue;
      }
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        return new Result(false, elapsedSeconds, explainDelays());
      }
      reportDelays(onDelay, elapsedSeconds);
      probeTimeout = Comparators.min(probeTimeout.multipliedBy(2), MAX_PROBE_TIMEOUT);
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  private void reportDelays(Consumer<Result> onDelay, double elapsedSeconds) throws IOException {
    try {
      onDelay.accept(new Result(false, elapsedSeconds, explainDelays()));
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
    }
  }

  /** Becomes false again when a probe discovers an office that has joined. */
  private boolean isCaptured() {
    return !activeIds.isEmpty() && capturedIds.containsAll(activeIds);
  }

  private void sendProbe(Duration timeout) throws IOException {
    boolean captured = isCaptured();
    Probe probe = new Probe(captured ? target : null, timeout.toMillis(), Set.of(), removedTables);
    try {
      Probe.Result result = client.call(Probe.ENDPOINT, probe, timeout.plus(RESPONSE_MARGIN));
      if (result.unadoptedIds() == null) {
        throw new IOException(FormatVersion.describeUnsupportedPeer("the running agent"));
      }
      unavailability = null;
      activeIds = result.activeIds();
      repairingIds.addAll(result.repairingIds());
      tasksByOfficeId.keySet().removeAll(result.doneIds());
      unadoptedIds.removeAll(result.doneIds());
      unadoptedIds.addAll(result.unadoptedIds());
      tasksByOfficeId.putAll(result.listStaleTables());
      foreignKeysByOfficeId.putAll(result.listForeignKeys());
      result.unadoptedIds().forEach(id -> tasksByOfficeId.put(id, DelayText.UNADOPTED_ROWS));
      if (captured) {
        appliedIds.addAll(result.doneIds());
        if (!includesMerges && !target.containsAll(result.captured())) {
          includesMerges = true;
          target = target.union(result.captured());
          appliedIds.clear();
        }
      } else {
        includesMerges = false;
        capturedIds.addAll(result.doneIds());
        target = target.union(result.collectClaimedChanges());
        capturedVersions = capturedVersions.merge(result.versions());
        appliedIds.clear();
      }
    } catch (AdminException e) {
      if (!e.isUnavailable()) {
        throw e;
      }
      unavailability = e;
    }
  }

  /** An office that only waits for others is left out when one of those has a cause to show. */
  private List<Delay> explainDelays() throws IOException {
    if (unavailability != null) {
      throw unavailability;
    }
    NetworkStatus status = client.call(StatusService.GET, StatusRequest.ONCE);
    Set<Integer> pendingIds = Sets.difference(activeIds, isCaptured() ? appliedIds : capturedIds);
    List<Delay> delays = new ArrayList<>();
    List<Delay> otherDelays = new ArrayList<>();
    for (OfficeStatus office : status.offices()) {
      String mergeQueue = DelayText.describeMergeQueue(office);
      List<String> obstacles =
          office.health() == null ? List.of() : office.health().listWaitObstacles();
      if (!obstacles.isEmpty()) {
        delays.add(new Delay(office.name(), String.join("; ", obstacles)));
      } else if (office.bottleneck() != OfficeStatus.Bottleneck.NONE
          || Boolean.FALSE.equals(office.hasRows())) {
        delays.add(new Delay(office.name(), DelayText.describeDelay(office)));
      } else if (mergeQueue != null && pendingIds.contains(office.id())) {
        delays.add(new Delay(office.name(), mergeQueue));
      } else if (repairingIds.contains(office.id())) {
        delays.add(new Delay(office.name(), describeComparisons(office)));
      } else if (pendingIds.contains(office.id())) {
        String cause =
            isCaptured()
                ? DelayText.describeDelay(office)
                : "it has not responded, or has not captured its committed transactions";
        otherDelays.add(new Delay(office.name(), cause));
      }
    }
    status
        .listNonMemberProblems()
        .forEach(problem -> delays.add(new Delay(problem.office(), problem.message())));
    if (delays.isEmpty() || !isCaptured()) {
      delays.addAll(otherDelays);
    }
    if (delays.isEmpty()
        && pendingIds.isEmpty()
        && capturedVersions.minApplied() < requiredVersion) {
      delays.add(new Delay("the network", "an office had not run each migration when it answered"));
    }
    return delays;
  }

  private static String describeComparisons(OfficeStatus office) {
    List<String> comparisons =
        office.antiEntropy() == null ? List.of() : office.antiEntropy().describeUrgentComparisons();
    return Stream.concat(
            Stream.of("it is comparing its rows with a neighbor's, which may differ"),
            comparisons.stream())
        .collect(Collectors.joining("; "));
  }
}
