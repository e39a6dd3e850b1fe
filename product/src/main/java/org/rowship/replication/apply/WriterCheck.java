package org.rowship.replication.apply;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.WriterRule;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;

/**
 * Keeps the edits that violate the {@link WriterRule}, and those of the {@link RetirementCheck},
 * out of the tables. Their channel waits until they are set aside. A row's rank never falls, so the
 * check needs no lock.
 */
public final class WriterCheck {
  private static final String CAUSE_PREFIX = "an edit violates the list of writers: ";
  private static final String LATE_EDIT_PREFIX = "a late edit waits to be set aside: ";

  private WriterCheck() {}

  /** Returns whether this check has caused the blocked channel's {@code cause}. */
  public static boolean describesViolation(String cause) {
    return cause.contains(CAUSE_PREFIX) || describesLateEdit(cause);
  }

  public static boolean describesLateEdit(String cause) {
    return cause.contains(LATE_EDIT_PREFIX);
  }

  /** {@code changes} must have the schema versions of their origins. */
  static void checkChanges(ApplyTransaction transaction, List<Change> changes) throws SQLException {
    requireNoRejection(transaction, findRejectedChanges(transaction, changes, Map.of()));
  }

  static void requireNoRejection(ApplyTransaction transaction, List<Change> rejected)
      throws SQLException {
    if (!rejected.isEmpty()) {
      throw new SQLException(
          describeViolation(transaction.getCatalog(), rejected.get(0)), SqlStates.NOT_A_WRITER);
    }
  }

  /** {@code predecessors} are unapplied changes from earlier blocks of the same segment. */
  static List<Change> findRejectedChanges(
      ApplyTransaction transaction, List<Change> changes, Map<RowKey, Change> predecessors)
      throws SQLException {
    List<Change> violations = transaction.getCatalog().getWriterRule().findViolations(changes);
    List<Change> rejected = filterByStoredStamp(transaction, violations, WriterRule::wouldWin);
    List<Change> lateEdits =
        RetirementCheck.findRejectedChanges(transaction, changes, predecessors);
    return lateEdits.isEmpty()
        ? rejected
        : Stream.concat(rejected.stream(), lateEdits.stream()).toList();
  }

  static List<Change> filterByStoredStamp(
      ApplyTransaction transaction,
      List<Change> violations,
      BiPredicate<Change, @Nullable Stamp> isRejected)
      throws SQLException {
    Catalog catalog = transaction.getCatalog();
    if (violations.isEmpty()) {
      return violations;
    }
    List<Change> rejected = new ArrayList<>();
    for (List<Change> group : Change.groupByTable(violations)) {
      Table table = catalog.findTable(group.get(0).key().tableId());
      if (table != null) {
        Map<RowKey, Stamp> stored = readStamps(transaction, table.schemaVersion(), group);
        group.stream()
            .filter(change -> !catalog.isExpired(change.key()))
            .filter(change -> isRejected.test(change, stored.get(change.key())))
            .forEach(rejected::add);
      }
    }
    return rejected;
  }

  static String describeViolation(Catalog catalog, Change change) throws SQLException {
    if (catalog.getWriterRule().findViolations(List.of(change)).isEmpty()) {
      return LATE_EDIT_PREFIX
          + "office %d has written %s after its retirement"
              .formatted(
                  change.id().getOfficeId(), catalog.getTable(change.key().tableId()).name());
    }
    return CAUSE_PREFIX
        + "office %d has written %s, whose writers are: %s"
            .formatted(
                change.id().getOfficeId(),
                catalog.getTable(change.key().tableId()).name(),
                catalog.getWriterRule().getWriters(change));
  }

  private static Map<RowKey, Stamp> readStamps(
      ApplyTransaction transaction, SchemaVersion schemaVersion, List<Change> keys)
      throws SQLException {
    Map<RowKey, Stamp> stamps = new HashMap<>();
    for (Change stored :
        Iterables.concat(
            transaction.getTombstoneStore(schemaVersion).readStamps(keys),
            transaction.getRowStore(schemaVersion).readStamps(keys, false))) {
      stamps.put(stored.key(), stored.stamp());
    }
    return stamps;
  }
}
