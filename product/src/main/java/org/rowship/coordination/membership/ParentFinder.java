package org.rowship.coordination.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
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
 * Finds the new parent of an office that was moved but cannot learn of it through the tree. While
 * the head office is unreachable, it asks other offices whether they admit it, and then the parents
 * that they name. The known parent is dialed all the while.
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
  private static final int MAX_INTERVAL_FACTOR = 10;
  private static final int CHILDLESS_CANDIDATE_COUNT = 3;

  private final Replication replication;
  private final Rpc rpc;
  private final LinkConfig config;
  private final Supplier<List<Office>> fileOffices;
  private final Consumer<Office> onParentFound;
  private final AtomicBoolean isRetired = new AtomicBoolean();
  private Deadline nextPing = Deadline.now();
  private int searchCount;

  public ParentFinder(
      Replication replication,
      Router router,
      Rpc rpc,
      LinkConfig config,
      Supplier<List<Office>> fileOffices,
      Consumer<Office> onParentFound) {
    this.fileOffices = fileOffices;
    this.replication = replication;
    this.rpc = rpc;
    this.config = config;
    this.onParentFound = onParentFound;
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
    return replication.getNeighborIds().stream()
        .map(replication::getLastCloseReason)
        .anyMatch(reason -> reason != null && reason.statesRetirementOf(office.name()));
  }

  /** Runs until the thread is interrupted. At the head office, it returns at once. */
  public void run() throws InterruptedException {
    while (replication.getParentId() != Office.NONE) {
      Thread.sleep(MIN_INTERVAL.toMillis() * Math.min(MAX_INTERVAL_FACTOR, 1 + searchCount / 10));
      if (isHeadReachable()) {
        searchCount = 0;
      } else {
        searchParent();
      }
    }
  }

  private boolean isHeadReachable() throws InterruptedException {
    if (!replication.isParentConnected()) {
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
    Topology topology = replication.getTopology();
    Office parent = topology.findOffice(topology.getParentId(config.officeId()));
    Deque<Office> candidates = new ArrayDeque<>(listCandidates(topology));
    Set<String> probedEndpoints = new HashSet<>();
    String parentEndpoint = parent == null ? "" : getEndpoint(parent);
    if (replication.isParentConnected()) {
      probedEndpoints.add(parentEndpoint);
    }
    for (Office candidate = candidates.poll(); candidate != null; candidate = candidates.poll()) {
      Office member = topology.findOffice(candidate.id());
      if (candidate.id() == config.officeId()
          || candidate.retired()
          || (member != null && member.retired())
          || !probedEndpoints.add(getEndpoint(candidate))) {
        continue;
      }
      AdmissionProbe.Result result = probeOffice(candidate);
      if (result.referral() != null) {
        candidates.addFirst(result.referral());
      } else if (result.isAdmitted() && !getEndpoint(candidate).equals(parentEndpoint)) {
        LOG.info(
            "{} admits this office as its child, and is now dialed as the parent",
            candidate.name());
        onParentFound.accept(candidate);
        searchCount = 0;
        return;
      }
    }
    searchCount++;
  }

  private static String getEndpoint(Office office) {
    return office.id() + "@" + office.address();
  }

  /** A socket ignores interrupts, so the probe has its own thread and cannot delay a restart. */
  private AdmissionProbe.Result probeOffice(Office candidate) throws InterruptedException {
    CompletableFuture<AdmissionProbe.Result> result =
        CompletableFuture.supplyAsync(
            () -> AdmissionProbe.probeOffice(config, candidate), ThreadPools.getBackgroundPool());
    try {
      return result.get(MIN_INTERVAL.toMillis() * MAX_INTERVAL_FACTOR, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return AdmissionProbe.Result.NO_ANSWER;
    }
  }

  /** Returns each office that has children, and in rotation a few of the others. */
  private List<Office> listCandidates(Topology topology) {
    List<Office> offices = new ArrayList<>(topology.offices());
    offices.addAll(fileOffices.get());
    Set<String> endpoints = new HashSet<>();
    List<Office> candidates = new ArrayList<>();
    List<Office> childless = new ArrayList<>();
    for (Office office : offices) {
      if (office.address() != null && endpoints.add(getEndpoint(office)) && !office.retired()) {
        (offices.stream().anyMatch(child -> child.parentId() == office.id())
                ? candidates
                : childless)
            .add(office);
      }
    }
    Collections.rotate(childless, searchCount * CHILDLESS_CANDIDATE_COUNT);
    candidates.addAll(childless.subList(0, Math.min(CHILDLESS_CANDIDATE_COUNT, childless.size())));
    return candidates;
  }
}
