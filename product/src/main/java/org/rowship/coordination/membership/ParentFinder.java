package org.rowship.coordination.membership;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.ParentSearch;
import org.rowship.core.topology.ParentSearch.Answer;
import org.rowship.platform.link.AdmissionProbe;
import org.rowship.platform.link.LinkConfig;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.ThreadPools;
import org.rowship.replication.progress.Replication;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ParentSearch} while the head office is unreachable. The known parent is dialed
 * all the while. While fallbacks connect the other offices, only their root searches, and the route
 * delivers what it finds. The others keep a rare search, for a move away from hubs that are all cut
 * off for good.
 */
public final class ParentFinder {
  public static final Endpoint<Boolean, Boolean> PING =
      new Endpoint<>("membership/ping", Boolean.class, Boolean.class);

  /** Tells an office that it is retired, so that it stays with the parent that takes its edits. */
  static final String RETIRED_TOPIC = "membership.retired";

  private static final Logger LOG = LoggerFactory.getLogger(ParentFinder.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(3);
  private static final Duration PING_INTERVAL = Duration.ofSeconds(30);
  private static final Duration INTERVAL_WITH_FALLBACK = Duration.ofMinutes(5);
  private static final int MAX_INTERVAL_FACTOR = 10;

  /**
   * Each search costs each parent a TLS handshake. With this interval for each office, a parent has
   * about seven a second, even if all offices search.
   */
  private static final Duration INTERVAL_PER_OFFICE = Duration.ofMillis(150);

  private final Replication replication;
  private final Rpc rpc;
  private final LinkConfig config;
  private final MembershipState membership;
  private final AtomicBoolean isRetired = new AtomicBoolean();
  private Deadline nextPing = Deadline.now();
  private int searchCount;

  public ParentFinder(
      Replication replication,
      Router router,
      Rpc rpc,
      LinkConfig config,
      MembershipState membership) {
    this.membership = membership;
    this.replication = replication;
    this.rpc = rpc;
    this.config = config;

    rpc.register(PING, (senderId, request) -> true);
    router.subscribe(
        RETIRED_TOPIC,
        (senderId, body) -> {
          if (!isRetired.getAndSet(true)) {
            LOG.warn(
                "this office is retired: it gets no changes, and its edits lose every conflict");
          }
        });
  }

  /** Returns whether a neighbor or the membership has stated that this office is retired. */
  public boolean isRetired() {
    Office office = replication.getTopology().findOffice(config.officeId());
    if (office == null || office.retired() || isRetired.get()) {
      return office != null;
    }
    // A parent that refuses late edits states the retirement only as it closes the link.
    return replication.getCandidateNeighborIds().stream()
        .map(replication::getLastCloseReason)
        .anyMatch(reason -> reason != null && reason.statesRetirementOf(office.name()));
  }

  /** Runs until the thread is interrupted. At the head office, it returns at once. */
  public void run() throws InterruptedException {
    Deadline nextSearch = Deadline.after(INTERVAL_WITH_FALLBACK);
    while (replication.getParentId() != Office.NONE) {
      Thread.sleep(getIntervalMillis());
      if (isHeadReachable()) {
        searchCount = 0;
      } else if (replication.getRouteStatus().canRelyOnRoute(config.officeId())
          && !nextSearch.isExpired()) {
        continue;
      } else {
        searchParent();
      }
      nextSearch = Deadline.after(INTERVAL_WITH_FALLBACK);
    }
  }

  /** The random part spreads the searches of offices that have lost their parent together. */
  private long getIntervalMillis() {
    long networkMillis =
        INTERVAL_PER_OFFICE.toMillis() * replication.getTopology().getActiveOffices().size();
    return Math.max(
        MIN_INTERVAL.toMillis() * Math.min(MAX_INTERVAL_FACTOR, 1 + searchCount / 10),
        networkMillis / 2 + ThreadLocalRandom.current().nextLong(networkMillis + 1));
  }

  private boolean isHeadReachable() throws InterruptedException {
    if (!replication.isUplinkConnected()) {
      return false;
    } else if (isRetired.get() || !nextPing.isExpired()) {
      return true;
    }
    try {
      rpc.call(replication.getTopology().getHead().id(), PING, true, PING_TIMEOUT);
      nextPing = Deadline.after(PING_INTERVAL);
      return true;
    } catch (RpcException e) {
      return false;
    }
  }

  private void searchParent() throws InterruptedException {
    Office parent =
        ParentSearch.findParent(
            config.officeId(),
            membership,
            replication.getConnectedIds().contains(replication.getParentId()),
            searchCount++,
            this::probeOffice);
    if (parent != null) {
      LOG.info(
          "{} admits this office as its child, and is now dialed as the parent", parent.name());
      membership.setFoundParent(parent);
      searchCount = 0;
    }
  }

  /** A socket ignores interrupts, so the probe has its own thread and cannot delay a restart. */
  private Answer probeOffice(Office candidate) throws InterruptedException {
    CompletableFuture<Answer> result =
        CompletableFuture.supplyAsync(
            () -> AdmissionProbe.probeOffice(config, candidate), ThreadPools.getBackgroundPool());
    try {
      return result.get(MIN_INTERVAL.toMillis() * MAX_INTERVAL_FACTOR, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return Answer.NONE;
    }
  }
}
