package org.rowship.operations.verify;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.verify.VerifyProtocol.Request;
import org.rowship.operations.verify.VerifyProtocol.Snapshot;
import org.rowship.operations.verify.VerifyProtocol.Target;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.routing.Endpoint;

/** One snapshot at each office. An office that fails a request leaves the set with a problem. */
final class SnapshotSet implements AutoCloseable {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(9);
  private static final Duration FORWARDING_MARGIN = Duration.ofSeconds(10);
  private static final long MAX_POLL_INTERVAL_MILLIS = 2000;
  private static final int MAX_PARALLEL_CALL_COUNT = 48;

  private final AdminClient client;
  private final long snapshotId = ThreadLocalRandom.current().nextLong();
  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_CALL_COUNT);
  private final List<VerifyReport.Problem> problems = new ArrayList<>();
  private final List<Office> offices;
  private final List<Office> openedOffices = new ArrayList<>();
  private Map<Office, Snapshot> snapshots = Map.of();

  SnapshotSet(AdminClient client, List<Office> offices) {
    this.client = client;
    this.offices = new ArrayList<>(offices);
  }

  /**
   * Opens snapshots that hold each change that any office had at the call. Without that, a change
   * that an office can never apply would pass as being in transit.
   */
  void open(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    Duration openTimeout = timeout.compareTo(OPEN_TIMEOUT) < 0 ? timeout : OPEN_TIMEOUT;
    snapshots = callEach(offices, VerifyProtocol.OPEN, target -> target, openTimeout);
    openedOffices.addAll(offices);
    VersionVector saved = getUnion();
    for (long intervalMillis = 100;
        ;
        intervalMillis = Math.min(MAX_POLL_INTERVAL_MILLIS, intervalMillis * 2)) {
      List<Office> behind =
          offices.stream().filter(office -> !getVersionVector(office).containsAll(saved)).toList();
      if (behind.isEmpty()) {
        return;
      } else if (System.nanoTime() - startNanos > timeout.toNanos()) {
        for (Office office : behind) {
          removeOffice(
              office,
              "it has not applied up to %s earlier changes; see 'rowship status'"
                  .formatted(saved.subtract(getVersionVector(office)).getCount()));
        }
        return;
      }
      Thread.sleep(intervalMillis);
      snapshots = callEach(offices, VerifyProtocol.OPEN, target -> target, OPEN_TIMEOUT);
    }
  }

  List<Office> getOffices() {
    return List.copyOf(offices);
  }

  List<VerifyReport.Problem> getProblems() {
    return problems;
  }

  Snapshot getSnapshot(Office office) {
    return requireNonNull(snapshots.get(office));
  }

  VersionVector getVersionVector(Office office) {
    return getSnapshot(office).versionVector();
  }

  /** Returns the changes that some snapshots hold and others lack. */
  VersionVector getChangesInTransit() {
    VersionVector union = getUnion();
    VersionVector.Builder inTransit = new VersionVector.Builder();
    offices.forEach(office -> inTransit.add(union.subtract(getVersionVector(office))));
    return inTransit.build();
  }

  private VersionVector getUnion() {
    VersionVector.Builder union = new VersionVector.Builder();
    offices.forEach(office -> union.add(getVersionVector(office)));
    return union.build();
  }

  void removeOffice(Office office, String cause) {
    offices.remove(office);
    problems.add(new VerifyReport.Problem(office.name(), cause));
  }

  <Q extends Request, R> Map<Office, R> callAll(
      Endpoint<Q, R> endpoint, Function<Target, Q> request) {
    return callEach(offices, endpoint, request, SCAN_TIMEOUT);
  }

  <Q extends Request, R> R call(Office office, Endpoint<Q, R> endpoint, Function<Target, Q> request)
      throws IOException {
    return call(office, endpoint, request, SCAN_TIMEOUT);
  }

  private <Q extends Request, R> R call(
      Office office, Endpoint<Q, R> endpoint, Function<Target, Q> request, Duration timeout)
      throws IOException {
    return client.call(
        endpoint,
        request.apply(new Target(office.id(), snapshotId, timeout.toMillis())),
        timeout.plus(FORWARDING_MARGIN));
  }

  private <Q extends Request, R> Map<Office, R> callEach(
      Collection<Office> receivers,
      Endpoint<Q, R> endpoint,
      Function<Target, Q> request,
      Duration timeout) {
    Map<Office, R> responses = new LinkedHashMap<>();
    startCalls(receivers, endpoint, request, timeout)
        .forEach(
            (office, call) -> {
              try {
                responses.put(office, call.join());
              } catch (CompletionException e) {
                removeOffice(office, String.valueOf(requireNonNull(e.getCause()).getMessage()));
              }
            });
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
                } catch (IOException e) {
                  throw new CompletionException(e);
                }
              },
              executor));
    }
    return calls;
  }

  /** A snapshot that cannot be closed expires, so failures are ignored. */
  @Override
  public void close() {
    startCalls(openedOffices, VerifyProtocol.CLOSE, target -> target, CLOSE_TIMEOUT)
        .values()
        .forEach(call -> call.handle((response, failure) -> true).join());
    executor.shutdownNow();
  }
}
