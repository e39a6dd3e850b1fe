package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.MembershipRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * The tree in {@code rowship.office}, or the configured one until that table has rows. A parent
 * that this office has found overrides the stored one until a move of this office arrives.
 */
final class TopologyCache implements Supplier<Topology> {
  private final int officeId;
  private List<Office> storedOffices;
  private int foundParentId = Office.NONE;
  private volatile Topology topology;
  private volatile Set<Integer> lateEditorIds = Set.of();

  TopologyCache(int officeId, Topology configured) {
    this.officeId = officeId;
    storedOffices = configured.offices();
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

  synchronized void setFoundParent(int parentId) {
    foundParentId = parentId;
    updateTopology();
  }

  synchronized void refresh(Connection connection) throws SQLException {
    List<Office> offices = OfficeTable.readOffices(connection);
    if (!offices.isEmpty() && !offices.equals(storedOffices)) {
      if (new Topology(offices).getParentId(officeId)
          != new Topology(storedOffices).getParentId(officeId)) {
        foundParentId = Office.NONE;
      }
      storedOffices = offices;
      updateTopology();
    }
    if (offices.stream().anyMatch(Office::retired)) {
      lateEditorIds = OfficeTable.readLateEditorIds(connection);
    }
  }

  private void updateTopology() {
    topology =
        MembershipRules.repairTree(
            new Topology(
                storedOffices.stream()
                    .map(
                        office ->
                            office.id() == officeId && foundParentId != Office.NONE
                                ? office.withParent(foundParentId)
                                : office)
                    .toList()));
  }
}
