package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.Evictor.Version;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.rowship.replication.constraint.ViolationStore.Entry;
import org.rowship.replication.constraint.ViolationStore.Scope;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.StoredChanges;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.storage.store.WinnerReader;

/**
 * Logs the rows of one table whose foreign key has no parent, or that violate a relaxed check. The
 * rows themselves stay.
 */
final class OrphanChecker {
  private final Connection connection;
  private final TableConstraints table;
  private final ViolationStore violations;
  private final PendingChecks checks;
  private final int officeId;
  private boolean hasLocalDelete;
  private boolean hasUndecidedEntry;

  /**
   * Rows without their values.
   *
   * @param orphans each with the names of the foreign keys that it violates
   * @param undecided rows whose parent an open transaction is removing
   */
  private record Result(Map<Change, List<String>> orphans, List<Change> undecided) {}

  OrphanChecker(Connection connection, TableConstraints table, int officeId) {
    this.connection = connection;
    this.table = table;
    this.officeId = officeId;
    violations = new ViolationStore(connection, table.schemaVersion(), ViolationStore.ORPHAN);
    checks = new PendingChecks(connection);
  }

  /**
   * Adds an unreported entry for each orphan among {@code keys}, whose checks are still queued.
   * Returns those orphans.
   */
  List<RowKey> checkRows(List<Change> keys, DependencyVector dependencyVector) throws SQLException {
    Result result = findOrphans(keys);
    if (!result.undecided().isEmpty()) {
      checks.addRows(result.undecided(), dependencyVector);
    }
    logOrphans(List.copyOf(result.orphans().keySet()));
    return result.orphans().keySet().stream().map(Change::key).toList();
  }

  /**
   * Any queued change may have overtaken the one that supplies the parent or removes the child. A
   * row that has changed since its check is logged as it is now, and checked again before its
   * report.
   */
  private void logOrphans(List<Change> orphans) throws SQLException {
    if (!orphans.isEmpty()) {
      DependencyVector awaited = checks.readDependencyVector();
      new WinnerReader(connection, table.schemaVersion())
          .forEachRowGroup(orphans, group -> violations.insertEntries(group.rows(), awaited));
    }
  }

  /**
   * Deletes the entries of rows that are no longer orphans, and reports the certain ones. Returns
   * false if an entry depends on an open transaction.
   *
   * @param keys the reported entries to examine, or null for all
   */
  boolean settleOrphans(VersionVector applied, @Nullable Set<RowKey> keys) throws SQLException {
    OrphanAcceptances acceptances = OrphanAcceptances.createAtHeadOffice(connection, table);
    if (keys == null) {
      violations.forEachPage(Scope.ALL, page -> settlePage(page, applied, acceptances));
    } else {
      violations.forEachPage(keys, page -> settlePage(page, applied, acceptances));
    }
    // The first pass can add entries.
    violations.forEachPage(Scope.UNREPORTED, page -> settlePage(page, applied, acceptances));
    if (acceptances != null) {
      acceptances.passOnAcceptances();
    }
    if (hasLocalDelete) {
      queueWholeTable();
    }
    return !hasUndecidedEntry;
  }

  /** Such a delete may be a change of an orphan's primary key, which format 2 did not queue. */
  private boolean containsLocalDelete(List<Change> keys) throws SQLException {
    return new TombstoneStore(connection, table.schemaVersion())
        .readStamps(keys).stream().anyMatch(tombstone -> tombstone.id().getOfficeId() == officeId);
  }

  private void queueWholeTable() throws SQLException {
    for (ForeignKey key : table.foreignKeys()) {
      checks.addWholeTable(key.childTableId(), key.name());
    }
  }

  private void settlePage(
      List<Entry> page, VersionVector applied, @Nullable OrphanAcceptances acceptances)
      throws SQLException {
    Result result = findOrphans(page.stream().map(Entry::change).toList());
    Set<Version> orphans =
        result.orphans().keySet().stream().map(Version::new).collect(Collectors.toSet());
    Set<RowKey> undecided =
        result.undecided().stream().map(Change::key).collect(Collectors.toSet());
    Set<Version> logged =
        page.stream().map(entry -> new Version(entry.change())).collect(Collectors.toSet());
    List<Change> cleared = new ArrayList<>();
    List<Change> certain = new ArrayList<>();
    for (Entry entry : page) {
      if (!orphans.contains(new Version(entry.change()))) {
        cleared.add(entry.change());
      } else if (entry.needsReport(applied)) {
        certain.add(entry.change());
      }
    }
    hasUndecidedEntry |= cleared.removeIf(row -> undecided.contains(row.key()));
    hasLocalDelete |= containsLocalDelete(cleared);
    violations.markReported(certain);
    // A local edit of an orphan's other columns is not queued, and leaves it an orphan.
    logOrphans(
        result.orphans().keySet().stream()
            .filter(row -> !logged.contains(new Version(row)))
            .toList());
    if (acceptances == null) {
      violations.deleteEntries(cleared);
    } else {
      acceptances.endExceededAcceptances(result.orphans());
      acceptances.closeEntries(cleared);
    }
    violations.updateForeignKeys(result.orphans());
  }

  /**
   * A local delete of the parent may have checked its references before the child was committed.
   * Such a parent has an xmax and cannot be locked. The lock is tried only for rows with an xmax.
   */
  private Result findOrphans(List<Change> keys) throws SQLException {
    Result result = new Result(new HashMap<>(), new ArrayList<>());
    if (!table.needsRowChecks()) {
      return result;
    }
    List<String> checkNames = table.listRowCheckNames();
    ChangeRelation relation = ChangeRelation.ofKeys(table.schemaVersion(), keys);
    Sql.forEachRow(
        connection,
        "SELECT %s, ARRAY[%s] FROM %s, %s, LATERAL (SELECT *, tableoid FROM %s t WHERE %s OFFSET 0) t WHERE %s"
            .formatted(
                StoredChanges.getRowStampRecord(table.schemaVersion()),
                String.join(", ", listViolationConditions(false)),
                relation.toSql(),
                table.selectKey(),
                table.schemaVersion().tableName(),
                table.probeKey(),
                String.join(" OR ", listViolationConditions(true))),
        row -> {
          Boolean[] areViolated = (Boolean[]) row.getArray(2).getArray();
          List<String> names =
              IntStream.range(0, areViolated.length)
                  .filter(index -> Boolean.TRUE.equals(areViolated[index]))
                  .mapToObj(checkNames::get)
                  .toList();
          if (names.isEmpty()) {
            result.undecided().add(StoredChanges.readChange(row));
          } else {
            result.orphans().put(StoredChanges.readChange(row), names);
          }
        },
        relation.getParameters());
    return result;
  }

  /**
   * Returns, for each foreign key, the condition that its parent is missing or, with {@code
   * locksParent}, being removed. The violations of the relaxed checks follow.
   */
  private List<String> listViolationConditions(boolean locksParent) {
    List<String> alternatives = new ArrayList<>();
    for (ForeignKey key : table.foreignKeys()) {
      alternatives.add(
          key.getViolationCondition(
              locksParent && key.isParentLockable()
                  ? "CASE WHEN %s THEN true ELSE %s END"
                      .formatted(
                          key.matchParents(" AND p.xmax = '0' OFFSET 0"),
                          key.matchParents(" FOR KEY SHARE SKIP LOCKED"))
                  : key.matchParents(" OFFSET 0")));
    }
    table.relaxedChecks().forEach(check -> alternatives.add(check.violationCondition()));
    return alternatives;
  }
}
