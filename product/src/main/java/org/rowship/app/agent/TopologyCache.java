package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.coordination.membership.TreeFile;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.link.CloseReason;
import org.rowship.platform.link.PeerCheck;
import org.rowship.platform.task.Deadline;

/**
 * The tree in {@code rowship.office}, or the configured one until that table has rows. A parent
 * that this office has found, and a child whose row it has lost, override it until their changes
 * arrive.
 */
final class TopologyCache implements Supplier<Topology> {
  /** A refused child dials again much sooner. */
  private static final Duration UNKNOWN_DIALER_TIMEOUT = Duration.ofMinutes(1);

  private final int officeId;
  private final Topology configured;
  private final TreeFile treeFile;
  private final Set<Office> returnedChildren = new HashSet<>();
  private final Map<Integer, Deadline> unknownDialerDeadlines = new HashMap<>();
  private Topology stored;
  private List<TreeFile.Row> lostRows = List.of();
  private @Nullable Office foundParent;
  private volatile Topology topology;
  private volatile Set<Integer> lateEditorIds = Set.of();

  TopologyCache(int officeId, Topology configured, TreeFile treeFile) {
    this.officeId = officeId;
    this.configured = configured;
    this.treeFile = treeFile;
    stored = configured;
    topology = configured;
  }

  @Override
  public Topology get() {
    return topology;
  }

  /** Returns whether a retired office may hand over its edits. */
  boolean acceptsLateEdits(int retiredId) {
    return lateEditorIds.contains(retiredId);
  }

  /** Returns the offices as the files name them, whose addresses can be newer than the tree's. */
  synchronized List<Office> listFileOffices() {
    return Stream.concat(listLostOffices().stream(), configured.offices().stream()).toList();
  }

  private synchronized List<Office> listLostOffices() {
    return lostRows.stream().map(TreeFile.Row::office).toList();
  }

  /** Only the ID, name and address of {@code parent} count. */
  synchronized void setFoundParent(Office parent) {
    foundParent = parent;
    updateTopology();
  }

  /** Implements {@link PeerCheck}. */
  @Nullable CloseReason findRefusal(int peerId, boolean isDialed) {
    String text = isDialed ? findLostRetirement(peerId) : recordDialer(peerId);
    return text == null ? null : CloseReason.ofText(text);
  }

  /** Returns the reason to refuse {@code peerId} if only its lost row retires it, or else null. */
  private synchronized @Nullable String findLostRetirement(int peerId) {
    Office peer = topology.findOffice(peerId);
    if (peer == null
        || peer.retired()
        || listLostOffices().stream().noneMatch(row -> row.id() == peerId && row.retired())) {
      return null;
    }
    return "%s was retired, but the database of %s has lost that change; if no office has it, retire it again, or delete tree.json there and restart that agent"
        .formatted(peer.name(), topology.getName(officeId));
  }

  /**
   * Makes {@code peerId} a child if its lost row says so. Returns the reason to refuse it if that
   * row has retired it or refused its late edits, or else null.
   */
  private synchronized @Nullable String recordDialer(int peerId) {
    String refusal = findLostRetirement(peerId);
    if (refusal != null) {
      return refusal;
    }
    if (acceptsLateEdits(peerId)
        && lostRows.stream()
            .anyMatch(row -> row.office().id() == peerId && row.refusesLateEdits())) {
      return "late edits of %s were refused, but the database of %s has lost that change; to accept them, delete tree.json there and restart that agent"
          .formatted(topology.getName(peerId), topology.getName(officeId));
    }
    for (Office row : listLostOffices()) {
      if (row.id() == peerId && row.parentId() == officeId && !row.retired()) {
        returnedChildren.add(row);
        updateTopology();
      }
    }
    if (topology.findOffice(peerId) == null) {
      unknownDialerDeadlines.put(peerId, Deadline.after(UNKNOWN_DIALER_TIMEOUT));
    }
    return null;
  }

  /**
   * Returns the offices that dial with a valid certificate, but whose rows this office lacks and
   * has no neighbor to get from.
   */
  synchronized Set<Integer> getUnknownDialerIds() {
    unknownDialerDeadlines
        .entrySet()
        .removeIf(
            entry -> entry.getValue().isExpired() || topology.findOffice(entry.getKey()) != null);
    return topology.getNeighborIds(officeId).isEmpty()
        ? Set.copyOf(unknownDialerDeadlines.keySet())
        : Set.of();
  }

  /**
   * Stops admitting each child that has lost its row too, so that it returns to the parent in the
   * table. Only the thread of {@link #refresh} calls this, and that call completes it.
   */
  void expireLostRows(
      IntFunction<@Nullable VersionVector> caughtUpVersionVectors, VersionVector applied) {
    for (int childId : listReturnedChildIds()) {
      VersionVector childChanges = caughtUpVersionVectors.apply(childId);
      // The child may have an earlier row that makes it a child too.
      if (childChanges != null && applied.containsAll(childChanges)) {
        treeFile.deleteUndeliverableRow(childId, childChanges);
      }
    }
  }

  private synchronized List<Integer> listReturnedChildIds() {
    return returnedChildren.stream().map(Office::id).toList();
  }

  /** One thread calls this. The others never wait for its queries. */
  void refresh(Connection connection, VersionVector applied) throws SQLException {
    List<TreeFile.Row> newLostRows = treeFile.saveRows(connection, applied);
    List<Office> offices = OfficeTable.readOffices(connection);
    Set<Integer> newLateEditorIds =
        offices.stream().anyMatch(Office::retired)
            ? OfficeTable.readLateEditorIds(connection)
            : Set.of();
    setRows(offices, newLostRows, newLateEditorIds);
  }

  private synchronized void setRows(
      List<Office> offices, List<TreeFile.Row> newLostRows, Set<Integer> newLateEditorIds) {
    lateEditorIds = newLateEditorIds;
    lostRows = newLostRows;
    boolean hasChanged = returnedChildren.retainAll(listLostOffices());
    if (!offices.isEmpty() && !offices.equals(stored.offices())) {
      Topology next = new Topology(offices);
      if (next.getParentId(officeId) != stored.getParentId(officeId)
          || !Objects.equals(getParentAddress(next), getParentAddress(stored))) {
        foundParent = null;
      }
      stored = next;
      hasChanged = true;
    }
    if (hasChanged) {
      updateTopology();
    }
  }

  private @Nullable String getParentAddress(Topology tree) {
    Office parent = tree.findOffice(tree.getParentId(officeId));
    return parent == null ? null : parent.address();
  }

  private void updateTopology() {
    Map<Integer, Office> offices = new LinkedHashMap<>();
    stored.offices().forEach(office -> offices.put(office.id(), office));
    if (!offices.containsKey(officeId)) {
      // A first copy can be older than this office's invitation.
      for (int id : MembershipRules.getPathToRoot(configured, officeId)) {
        offices.computeIfAbsent(id, configured::findOffice);
      }
    }
    for (Office child : returnedChildren) {
      offices.merge(child.id(), child, (row, unused) -> row.retired() ? row : child);
    }
    Office parent = foundParent;
    if (parent != null) {
      Office row = stored.findOffice(parent.id());
      int grandparentId =
          row == null || MembershipRules.getPathToRoot(stored, row.id()).contains(officeId)
              ? stored.getHead().id()
              : row.parentId();
      offices.put(
          parent.id(),
          new Office(
              parent.id(),
              parent.name(),
              grandparentId,
              parent.address(),
              row != null && row.retired()));
      offices.computeIfPresent(officeId, (id, office) -> office.withParent(parent.id()));
    }
    topology = MembershipRules.repairTree(new Topology(List.copyOf(offices.values())));
  }
}
