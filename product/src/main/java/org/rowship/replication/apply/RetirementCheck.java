package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.RetirementRule;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Table;

/** Finds the changes that a {@link RetirementRule} rejects. Active offices cost no query. */
public final class RetirementCheck {
  /** A retirement has no new parent, and a refusal of late edits has no old one either. */
  private static final String READ_TIMES =
      """
      SELECT min(micros) FILTER (WHERE old_parent_id <> 0), min(micros) FILTER (WHERE old_parent_id = 0)
      FROM rowship.office_move, int8(extract(epoch FROM _edited_at - timestamptz '2000-01-01 UTC') * 1e6) micros
      WHERE office_id = ? AND new_parent_id = 0
      """;

  private RetirementCheck() {}

  /** Returns whether a rule of {@code officeId} can reject any of {@code changes}. */
  public static boolean mayRejectChanges(
      Connection connection, Topology topology, int officeId, VersionVector changes)
      throws SQLException {
    for (Office office : topology.offices()) {
      if (office.retired()
          && !changes.filterOffice(office.id()).isEmpty()
          && readRule(connection, topology, officeId, office.id()).hasCutoff()) {
        return true;
      }
    }
    return false;
  }

  /** Fails like {@link WriterCheck#checkChanges}, but only for late edits. */
  public static void checkChanges(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    WriterCheck.requireNoRejection(
        transaction, findRejectedChanges(transaction, changes, Map.of()));
  }

  /** {@code predecessors} are unapplied changes from earlier blocks of the same segment. */
  static List<Change> findRejectedChanges(
      ApplyTransaction transaction, List<Change> changes, Map<RowKey, Change> predecessors)
      throws SQLException {
    Set<Integer> retiredIds =
        transaction.getTopology().offices().stream()
            .filter(Office::retired)
            .map(Office::id)
            .collect(Collectors.toSet());
    if (retiredIds.isEmpty()) {
      return List.of();
    }
    Map<Integer, List<Change>> changesByOfficeId = new HashMap<>();
    for (Change change : changes) {
      if (retiredIds.contains(change.id().getOfficeId())) {
        changesByOfficeId
            .computeIfAbsent(change.id().getOfficeId(), id -> new ArrayList<>())
            .add(change);
      }
    }
    List<Change> rejected = new ArrayList<>();
    for (Map.Entry<Integer, List<Change>> entry : changesByOfficeId.entrySet()) {
      RetirementRule rule =
          readRule(
              transaction.getConnection(),
              transaction.getTopology(),
              transaction.getOfficeId(),
              entry.getKey());
      Map<RowKey, Change> firstChanges = new HashMap<>();
      for (Change change : entry.getValue()) {
        if (!change.isLink()) {
          firstChanges.putIfAbsent(change.key(), predecessors.getOrDefault(change.key(), change));
        }
      }
      rejected.addAll(
          WriterCheck.filterByStoredStamp(
              transaction,
              entry.getValue().stream()
                  .filter(change -> rule.isLate(change) && isUserTable(transaction, change))
                  .toList(),
              (change, stored) ->
                  rule.rejects(change, stored)
                      || rule.rejectsSuccessor(change, stored, firstChanges.get(change.key()))));
    }
    return rejected;
  }

  /**
   * Returns {@code changes} without the edits that an office saved after its retirement, and
   * without the token releases that repeat them.
   */
  public static List<Change> omitLateEdits(Connection connection, List<Change> changes)
      throws SQLException {
    Map<Integer, RetirementRule> rulesByOfficeId = new HashMap<>();
    List<Change> timely = new ArrayList<>();
    for (Change change : changes) {
      int officeId = change.id().getOfficeId();
      RetirementRule rule = rulesByOfficeId.get(officeId);
      if (rule == null) {
        rule = readRule(connection, /* isHeadOffice= */ true, officeId);
        rulesByOfficeId.put(officeId, rule);
      }
      if (change.stamp().editedAtMicros() <= rule.cutoffMicros()) {
        timely.add(change);
      }
    }
    return timely;
  }

  /**
   * Returns the changes of a protected row that precede its first late edit. The result is empty
   * unless {@code changes} are a chain from one retired office that has such an edit.
   */
  static List<Change> findChangesBeforeLateEdit(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    if (changes.size() < 2 || changes.get(0).stamp().tokenHolder() == 0) {
      return List.of();
    }
    int officeId = changes.get(0).id().getOfficeId();
    for (int index = 1; index < changes.size(); index++) {
      Change change = changes.get(index);
      if (change.id().getOfficeId() != officeId
          || !change.base().equals(changes.get(index - 1).id())) {
        return List.of();
      }
    }
    if (transaction.getTopology().offices().stream()
        .noneMatch(office -> office.id() == officeId && office.retired())) {
      return List.of();
    }
    int timelyCount = omitLateEdits(transaction.getConnection(), changes).size();
    return timelyCount == 0
            || timelyCount == changes.size()
            || changes.get(timelyCount - 1).isLink()
        ? List.of()
        : changes.subList(0, timelyCount);
  }

  private static boolean isUserTable(ApplyTransaction transaction, Change change) {
    Table table = transaction.getCatalog().findTable(change.key().tableId());
    return table != null && !table.isInternal() && !transaction.getCatalog().isRemoved(change);
  }

  private static RetirementRule readRule(
      Connection connection, Topology topology, int officeId, int retiredId) throws SQLException {
    return readRule(connection, topology.getHead().id() == officeId, retiredId);
  }

  private static RetirementRule readRule(Connection connection, boolean isHeadOffice, int retiredId)
      throws SQLException {
    return Sql.queryOne(
        connection,
        READ_TIMES,
        row ->
            RetirementRule.create(
                isHeadOffice, row.getObject(1, Long.class), row.getObject(2, Long.class)),
        retiredId);
  }
}
