package org.rowship.agent;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rowship.apply.LaneStatus;
import org.rowship.core.knowledge.Knowledge;
import org.rowship.core.topology.Topology;
import org.rowship.migration.SchemaVersions;
import org.rowship.ship.PeerStatus;

/** The progress of one office's replication. All methods are thread-safe and do not block. */
public interface Replication {
  int getOfficeId();

  /** Returns the origin that this office's new changes carry. */
  long getOrigin();

  Topology getTopology();

  /** Returns what this office has received or sealed. A crash can lose the newest part. */
  Knowledge getLoggedKnowledge();

  /** Returns what is visible in this office's tables, unsealed local changes aside. */
  Knowledge getAppliedKnowledge();

  /** Returns the applied changes whose effects on constraint violations are visible too. */
  default Knowledge getCheckedKnowledge() {
    return getAppliedKnowledge();
  }

  /**
   * Completes once each local transaction that committed before the call is in the log. So are the
   * changes of each migration that the result states as applied.
   */
  CompletableFuture<SchemaVersions> sealCommitted();

  /** Completes once each commit that was visible at the call would survive a crash. */
  CompletableFuture<Void> flushCommits();

  /** Returns false until a new or rebuilt office has its first copy of the rows. */
  boolean hasRows();

  /**
   * Returns the neighbors whose knowledge this office has not yet applied since its database
   * started. While there is one, the office may be running from an old disk.
   */
  List<Integer> getUnmergedNeighborIds();

  /** Returns the offices with an open link, which can briefly include a former neighbor. */
  List<Integer> getConnectedIds();

  /** Returns one entry for each neighbor. */
  List<PeerStatus> getPeerStatuses();

  /** Returns one entry for each lane that cannot be applied at present. */
  List<LaneStatus> getBlockedLanes();

  /** Calls {@code listener}, which must not block, after each commit of received changes. */
  void addApplyListener(Runnable listener);
}
