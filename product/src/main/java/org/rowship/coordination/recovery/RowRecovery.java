package org.rowship.coordination.recovery;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.RecoveryState;
import org.rowship.core.subset.RowRecoveryRule;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.text.Units;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.apply.LocalJob;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.Surplus;
import org.rowship.replication.snapshot.OmittedRows;
import org.rowship.storage.log.ClosedChanges;
import org.rowship.storage.log.SegmentLog;
import org.rowship.storage.log.VersionVectorStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the changes that survive only at partial offices. One that keeps a surplus asks the head
 * office, which then runs rounds of the {@link RowRecoveryRule}. Nothing is sent otherwise.
 */
public final class RowRecovery {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(RowRecovery.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The head office stops asking this long after the last request. */
  private static final Duration REQUEST_LIFETIME = Duration.ofSeconds(15);

  private static final Endpoint<Json.Empty, Response> REQUEST =
      new Endpoint<>("row-recovery/request", Json.Empty.class, Response.class);
  private static final Endpoint<Json.Empty, RecoveryState> GET_STATE =
      new Endpoint<>("row-recovery/state", Json.Empty.class, RecoveryState.class);

  private record Response(VersionVector permission, Set<Integer> silentIds) {}

  private final Replication replication;
  private final Surplus surplus;
  private final Rpc rpc;
  private final Applier applier;
  private final SegmentLog log;
  private final ConnectionPool pool;
  private final RowRecoveryRule rule = new RowRecoveryRule();
  private volatile RowRecoveryRule.Decision decision = RowRecoveryRule.Decision.NONE;
  private volatile Deadline requestDeadline = Deadline.now();
  private volatile @Nullable String delay;
  private VersionVector previousSurplus = VersionVector.EMPTY;

  /** Adds counters that no change will arrive for, as a snapshot without rows would. */
  private record ClosingJob(VersionVector closable) implements LocalJob {
    @Override
    public VersionVector getVersionVector() {
      return closable;
    }

    @Override
    public void apply(ApplyTransaction transaction) throws SQLException {
      OmittedRows.mergeRows(transaction, closable, Subscription.NONE);
      VersionVectorStore.LOG_START.append(transaction.getConnection(), closable);
      Sql.execute(transaction.getConnection(), "SET LOCAL synchronous_commit = local");
    }
  }

  public RowRecovery(
      Replication replication,
      RecoveryStateReader states,
      Rpc rpc,
      Applier applier,
      SegmentLog log,
      ConnectionPool pool) {
    this.pool = pool;
    this.replication = replication;
    this.rpc = rpc;
    this.applier = applier;
    this.log = log;
    surplus = states.surplus();
    rpc.register(
        GET_STATE,
        (senderId, unused) -> {
          replication.captureCommitted().get(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
          return states.readState();
        });
    rpc.register(
        REQUEST,
        (senderId, unused) -> {
          requestDeadline = Deadline.after(REQUEST_LIFETIME);
          RowRecoveryRule.Decision last = decision;
          return new Response(last.getPermission(senderId), last.silentIds());
        });
  }

  /** Returns why the network cannot converge with this office, if it has kept a surplus. */
  public List<String> describeDelays() {
    return Stream.ofNullable(delay).toList();
  }

  /** One thread calls it at each {@link #INTERVAL}. */
  public void runPass() throws InterruptedException {
    if (getCoordinatorId() != replication.getOfficeId()) {
      requestRecovery();
    } else if (requestDeadline.isExpired() || !replication.hasRows()) {
      decision = RowRecoveryRule.Decision.NONE;
    } else {
      runRound();
    }
  }

  /**
   * An office that is being promoted waits for the old head office's changes at partial offices.
   */
  private int getCoordinatorId() {
    return replication.getPromotions().listPending().stream()
        .map(attempt -> attempt.office().id())
        .reduce(replication.getTopology().getHead().id(), (earlier, later) -> later);
  }

  /** A surplus is normal for a moment after each new link. */
  private void requestRecovery() throws InterruptedException {
    VersionVector current = surplus.getChanges();
    boolean isKept = !current.intersect(previousSurplus).isEmpty();
    previousSurplus = current;
    if (!isKept) {
      delay = null;
      return;
    }
    Topology topology = replication.getTopology();
    Response response = new Response(VersionVector.EMPTY, Set.of(getCoordinatorId()));
    try {
      response = rpc.call(getCoordinatorId(), REQUEST, new Json.Empty(), CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("the request for row recovery will be repeated", e);
    }
    surplus.setPermission(response.permission());
    delay =
        "it has up to %s changes of other offices that its parent lacks; %s"
            .formatted(
                Units.formatCount(current.getCount()),
                response.silentIds().isEmpty()
                    ? "they arrive there from an office without a subscription, or else by row recovery"
                    : "row recovery waits until %s can be reached or is retired"
                        .formatted(
                            response.silentIds().stream()
                                .map(topology::getName)
                                .sorted()
                                .collect(Collectors.joining(", "))));
  }

  private void runRound() throws InterruptedException {
    Map<Integer, CompletableFuture<@Nullable RecoveryState>> calls = new HashMap<>();
    for (int officeId : getActiveIds()) {
      calls.put(
          officeId,
          rpc.callAsync(officeId, GET_STATE, new Json.Empty(), CALL_TIMEOUT)
              .<@Nullable RecoveryState>handle((state, failure) -> state));
    }
    Map<Integer, RecoveryState> states = new HashMap<>();
    try {
      for (Map.Entry<Integer, CompletableFuture<@Nullable RecoveryState>> call : calls.entrySet()) {
        RecoveryState state = call.getValue().get();
        if (state != null) {
          states.put(call.getKey(), state);
        }
      }
      Topology topology = replication.getTopology();
      Set<Integer> activeIds = getActiveIds();
      decision =
          rule.recordRound(
              states,
              activeIds,
              Sets.filter(activeIds, id -> !topology.isPartial(id)),
              replication.getAppliedVersionVector());
      closeCounters(decision.closable(), activeIds);
    } catch (ExecutionException | SQLException e) {
      LOG.warn("row recovery will be repeated: {}", e.getMessage());
    }
  }

  private Set<Integer> getActiveIds() {
    return replication.getTopology().getActiveOffices().stream()
        .map(Office::id)
        .filter(id -> replication.getPromotions().findFence(id) == null)
        .collect(Collectors.toSet());
  }

  private void closeCounters(VersionVector closable, Set<Integer> activeIds)
      throws InterruptedException, ExecutionException, SQLException {
    if (!closable.isEmpty()) {
      VersionVector retired = closable.filterOffices(id -> !activeIds.contains(id));
      pool.run(connection -> ClosedChanges.insertChanges(connection, retired));
      applier.runExclusively(new ClosingJob(closable)).get();
      log.raiseLogStart(closable);
      LOG.warn(
          "row recovery has ended; up to {} changes were replaced, or destroyed with their only copy",
          closable.getCount());
    }
  }
}
