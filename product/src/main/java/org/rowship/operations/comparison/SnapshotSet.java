package org.rowship.operations.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol.Request;
import org.rowship.operations.comparison.ComparisonProtocol.Snapshot;
import org.rowship.operations.comparison.ComparisonProtocol.Target;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.ThreadPools;
import org.rowship.storage.store.AbsentBases;

/** One snapshot at each office. An office that fails a request leaves the set with a problem. */
public final class SnapshotSet implements AutoCloseable {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_POLL_INTERVAL_MILLIS = 2000;

  private final Transport transport;
  private final ComparisonProtocol.Mode mode;
  private final Duration requestTimeout;
  private final long snapshotId = ThreadLocalRandom.current().nextLong();
  private final ExecutorService executor = ThreadPools.createUnbounded("comparison");
  private final List<Problem> problems = new ArrayList<>();
  private final List<Office> offices = new ArrayList<>();
  private final Set<Integer> addedIds = new HashSet<>();
  private volatile List<Office> openedOffices = List.of();
  private Predicate<Office> isSelected = office -> true;
  private Duration budgetDelay = Duration.ZERO;
  private Map<Office, Snapshot> snapshots = Map.of();

  public SnapshotSet(
      Transport transport,
      List<Office> offices,
      ComparisonProtocol.Mode mode,
      Duration requestTimeout) {
    this.transport = transport;
    addOffices(offices);
    this.mode = mode;
    this.requestTimeout = requestTimeout;
    executor.execute(this::renewLeases);
  }

  /**
   * Adds those of {@code candidates} that were never in the set, and returns whether there are any.
   */
  public boolean addOffices(List<Office> candidates) {
    List<Office> added =
        candidates.stream().filter(office -> !addedIds.contains(office.id())).toList();
    added.forEach(office -> addedIds.add(office.id()));
    return offices.addAll(added);
  }

  /** Runs until the set is closed. A failed renewal shows in the office's next request. */
  private void renewLeases() {
    try {
      while (true) {
        Thread.sleep(RENEWAL_INTERVAL.toMillis());
        startCalls(openedOffices, ComparisonProtocol.RENEW, target -> target, RENEWAL_INTERVAL);
      }
    } catch (InterruptedException | RejectedExecutionException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Opens snapshots of what each office has now. {@code timeout} also limits their lock waits. */
  public void openSnapshots(Duration timeout) throws InterruptedException {
    openedOffices = getOffices();
    snapshots =
        callEach(
            offices,
            ComparisonProtocol.OPEN,
            target -> target,
            Comparators.min(timeout, OPEN_TIMEOUT));
    snapshots.forEach(
        (office, snapshot) -> {
          if (!snapshot.hasSupportedFormat()) {
            removeOffice(office, FormatVersion.describeUnsupportedPeer("it"));
          }
        });
  }

  /** A snapshot that cannot be closed expires, so failures are ignored. */
  public void closeSnapshots() {
    List<Office> receivers = openedOffices;
    openedOffices = List.of();
    budgetDelay =
        Duration.ofMillis(
            startCalls(receivers, ComparisonProtocol.CLOSE, target -> target, CLOSE_TIMEOUT)
                .values()
                .stream()
                .mapToLong(
                    call ->
                        call.thenApply(ComparisonProtocol.Closed::delayMillis)
                            .exceptionally(failure -> 0L)
                            .join())
                .max()
                .orElse(budgetDelay.toMillis()));
  }

  /**
   * Opens snapshots that hold each change that any office had at the call. Without that, a change
   * that an office can never apply would pass as being in transit.
   */
  public void openCurrentSnapshots(Duration timeout) throws InterruptedException {
    Deadline deadline = Deadline.after(timeout);
    openSnapshots(timeout);
    VersionVector saved = getUnion();
    for (long intervalMillis = 100;
        ;
        intervalMillis = Math.min(MAX_POLL_INTERVAL_MILLIS, intervalMillis * 2)) {
      List<Office> behind =
          offices.stream().filter(office -> !getVersionVector(office).containsAll(saved)).toList();
      if (behind.isEmpty()) {
        return;
      } else if (deadline.isExpired()) {
        for (Office office : behind) {
          removeOffice(
              office,
              "it has not applied up to %s earlier changes; see 'rowship status'"
                  .formatted(saved.subtract(getVersionVector(office)).getCount()));
        }
        return;
      }
      closeSnapshots();
      Thread.sleep(intervalMillis);
      openSnapshots(timeout);
    }
  }

  /** Returns the longest delay that an office's time budget needed when its snapshot was closed. */
  public Duration getBudgetDelay() {
    return budgetDelay;
  }

  public void requireAllOffices() throws IOException {
    if (!problems.isEmpty()) {
      throw new IOException(problems.get(0).office() + ": " + problems.get(0).cause());
    }
  }

  boolean belongsToAntiEntropy() {
    return mode != ComparisonProtocol.Mode.FOREGROUND;
  }

  public List<Office> getOffices() {
    return offices.stream().filter(isSelected).toList();
  }

  /**
   * Limits {@link #getOffices} and all requests to some offices. The others keep their snapshots.
   */
  public void selectOffices(Predicate<Office> newIsSelected) {
    isSelected = newIsSelected;
  }

  /** Runs {@code action} while only those selected offices that match {@code filter} are. */
  public <T> T callWithOffices(Predicate<Office> filter, Action<T> action)
      throws IOException, InterruptedException {
    Predicate<Office> previous = isSelected;
    isSelected = previous.and(filter);
    try {
      return action.call();
    } finally {
      isSelected = previous;
    }
  }

  /** Returns the subscription under which a table is compared, or null if all its keys are. */
  @Nullable Subscription findSubscription(int tableId) {
    List<Office> partialOffices =
        getOffices().stream()
            .filter(
                office ->
                    office.isPartial()
                        && getSnapshot(office).tables().stream()
                            .anyMatch(table -> table.id() == tableId && table.scoped()))
            .toList();
    return partialOffices.isEmpty()
        ? null
        : requireNonNull(Iterables.getOnlyElement(partialOffices)).subscription();
  }

  public List<Problem> getProblems() {
    return problems;
  }

  public Snapshot getSnapshot(Office office) {
    return requireNonNull(snapshots.get(office));
  }

  VersionVector getVersionVector(Office office) {
    return getSnapshot(office).versionVector();
  }

  /**
   * Returns whether the snapshots have the same changes, and all evictions that follow from them.
   */
  boolean hasFinalEvictions() {
    return getExtensions().allMatch(ComparisonProtocol.Extension::checked)
        && getChangesInTransit().isEmpty();
  }

  /**
   * Returns the changes that {@code office} did not find under their key, or could not look for. An
   * unproven ID is omitted, because it can name two changes with different keys.
   */
  public VersionVector getAbsentBases(Office office, int tableId) {
    Snapshot snapshot = getSnapshot(office);
    Map<Integer, VersionVector> absentBases = snapshot.extension().absentBases();
    if (absentBases == null) {
      return VersionVector.EMPTY;
    }
    VersionVector bases = absentBases.getOrDefault(tableId, VersionVector.EMPTY);
    if (snapshot.tables().stream()
        .anyMatch(table -> table.id() == tableId && !table.belongsToRowship())) {
      // A doubtful claim already explains why another office lacks a row.
      bases =
          bases.union(
              getExtensions()
                  .map(ComparisonProtocol.Extension::doubtfulClaims)
                  .filter(Objects::nonNull)
                  .reduce(
                      absentBases.getOrDefault(AbsentBases.ANY_TABLE_ID, VersionVector.EMPTY),
                      VersionVector::subtract));
    }
    return bases.subtract(getUnprovenChanges());
  }

  private VersionVector getUnprovenChanges() {
    return getExtensions()
        .map(ComparisonProtocol.Extension::unproven)
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  private Stream<ComparisonProtocol.Extension> getExtensions() {
    return getOffices().stream().map(office -> getSnapshot(office).extension());
  }

  /** Returns the changes that some snapshots hold and others lack. */
  VersionVector getChangesInTransit() {
    VersionVector union = getUnion();
    VersionVector.Builder inTransit = new VersionVector.Builder();
    getOffices().forEach(office -> inTransit.add(union.subtract(getVersionVector(office))));
    return inTransit.build();
  }

  public VersionVector getUnion() {
    VersionVector.Builder union = new VersionVector.Builder();
    getOffices().forEach(office -> union.add(getVersionVector(office)));
    return union.build();
  }

  /** Returns keys of the scanned table as JSON text. */
  public List<String> formatKeys(Office office, List<String> keys)
      throws IOException, InterruptedException {
    return call(
            office,
            ComparisonProtocol.FORMAT_KEYS,
            target -> new ComparisonProtocol.Keys(target, keys),
            requestTimeout)
        .texts();
  }

  /**
   * Copies the heads of the {@code expected} keys from {@code source}, and returns the keys that
   * have changed. With {@code merges}, the receiver also keeps its own heads.
   */
  public List<String> repairRows(
      Office source, Office receiver, Map<String, List<HeadDigest>> expected, boolean merges)
      throws IOException, InterruptedException {
    VersionVector unproven = merges ? getUnprovenChanges() : null;
    return call(
            receiver,
            merges ? ComparisonProtocol.MERGE : ComparisonProtocol.REPAIR,
            target ->
                new ComparisonProtocol.Repair(
                    target, target.withOffice(source.id()), expected, unproven),
            requestTimeout)
        .texts();
  }

  public void removeOffice(Office office, String cause) {
    offices.remove(office);
    problems.add(new Problem(office.name(), cause));
  }

  <Q extends Request, R> Map<Office, R> callAll(
      Endpoint<Q, R> endpoint, Function<Target, Q> request) throws InterruptedException {
    return callEach(getOffices(), endpoint, request, requestTimeout);
  }

  <R> Map<Office, R> callOffices(Collection<Office> receivers, Endpoint<Target, R> endpoint)
      throws InterruptedException {
    return callEach(receivers, endpoint, target -> target, requestTimeout);
  }

  private <Q extends Request, R> R call(
      Office office, Endpoint<Q, R> endpoint, Function<Target, Q> request, Duration timeout)
      throws IOException, InterruptedException {
    return transport.call(
        endpoint, request.apply(new Target(office.id(), snapshotId, timeout.toMillis(), mode)));
  }

  private <Q extends Request, R> Map<Office, R> callEach(
      Collection<Office> receivers,
      Endpoint<Q, R> endpoint,
      Function<Target, Q> request,
      Duration timeout)
      throws InterruptedException {
    Map<Office, R> responses = new LinkedHashMap<>();
    for (var call : startCalls(receivers, endpoint, request, timeout).entrySet()) {
      try {
        responses.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException e) {
        removeOffice(call.getKey(), String.valueOf(requireNonNull(e.getCause()).getMessage()));
      }
    }
    return responses;
  }

  private <Q extends Request, R> Map<Office, CompletableFuture<R>> startCalls(
      Collection<Office> receivers,
      Endpoint<Q, R> endpoint,
      Function<Target, Q> request,
      Duration timeout) {
    Map<Office, CompletableFuture<R>> calls = new LinkedHashMap<>();
    for (Office office : receivers) {
      calls.put(
          office,
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  return call(office, endpoint, request, timeout);
                } catch (IOException | InterruptedException e) {
                  throw new CompletionException(e);
                }
              },
              executor));
    }
    return calls;
  }

  @Override
  public void close() {
    closeSnapshots();
    executor.shutdownNow();
  }

  /** Work that sends requests to the selected offices. */
  @FunctionalInterface
  public interface Action<T> {
    T call() throws IOException, InterruptedException;
  }

  /** Why {@code office} is not compared. */
  public record Problem(String office, String cause) {}
}
