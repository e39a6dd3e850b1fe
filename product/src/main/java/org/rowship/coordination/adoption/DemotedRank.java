package org.rowship.coordination.adoption;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/**
 * A demoted change must lose to the network's row. If that row is a demoted change too, both have
 * version 0 and the edit times decide.
 */
public final class DemotedRank {
  private DemotedRank() {}

  /**
   * Dates each change before the stored version of its row, unless that is a demotion of the same
   * office which is not in {@code networkChanges}. If it is the change's base, the change outranks
   * it.
   *
   * @param networkChanges what the demoted office had in its own log, such as the rows that it once
   *     adopted
   */
  public static List<Change> rankBelowStoredRows(
      Connection connection, Catalog catalog, List<Change> demoted, VersionVector networkChanges)
      throws SQLException {
    Map<RowKey, Stamp> storedStamps = new HashMap<>();
    for (List<Change> group : Change.groupByTable(demoted)) {
      int tableId = group.get(0).key().tableId();
      if (catalog.isRemoved(group.get(0))) {
        continue;
      }
      SchemaVersion schemaVersion = catalog.getTable(tableId).schemaVersion();
      for (Change stored :
          Iterables.concat(
              new RowStore(connection, schemaVersion).readStamps(group, false),
              new TombstoneStore(connection, schemaVersion).readStamps(group))) {
        storedStamps.put(stored.key(), stored.stamp());
      }
    }
    return demoted.stream()
        .map(
            change ->
                rankBelow(
                    change,
                    storedStamps.getOrDefault(change.key(), change.stamp()),
                    networkChanges))
        .toList();
  }

  private static Change rankBelow(Change change, Stamp stored, VersionVector networkChanges) {
    Stamp stamp = change.stamp();
    boolean isOwnEarlierEdit =
        stored.id().getOfficeId() == stamp.id().getOfficeId()
            && !networkChanges.contains(stored.id());
    boolean isBase = stored.id().equals(change.base());
    boolean isBelow = stored.compareTo(stamp) > 0;
    if (isBase ? !isBelow : isOwnEarlierEdit || isBelow) {
      return change;
    }
    Stamp redated =
        new Stamp(
            stamp.id(),
            stamp.version(),
            stored.editedAtMicros() + (isBase ? 1 : -1),
            stamp.tokenHolder(),
            stamp.tokenEpoch());
    return change.withStamp(redated);
  }
}
