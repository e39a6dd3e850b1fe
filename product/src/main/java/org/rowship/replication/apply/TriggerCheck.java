package org.rowship.replication.apply;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.RowStore;
import org.rowship.storage.store.TombstoneStore;

/** A BEFORE trigger that fires for applied changes can store another row than the origin has. */
public final class TriggerCheck {
  private TriggerCheck() {}

  /** Fails if a table holds one of the applied {@code changes} with other values or another key. */
  public static void checkUnmodified(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    for (Map.Entry<SchemaVersion, List<Change>> group :
        transaction.groupBySchemaVersion(changes).entrySet()) {
      SchemaVersion schemaVersion = group.getKey();
      List<Change> rows =
          new RowStore(transaction.getConnection(), schemaVersion)
              .readRows(group.getValue(), false);
      checkRows(schemaVersion, group.getValue(), rows);
      // Whichever change wins, its key has a row or a tombstone, unless a trigger moved the row.
      List<Change> absent = FastPath.excludeKeys(group.getValue(), rows);
      List<Change> moved =
          FastPath.excludeKeys(
              absent,
              new TombstoneStore(transaction.getConnection(), schemaVersion)
                  .readTombstones(absent));
      if (!moved.isEmpty()) {
        throw createKeyException(schemaVersion, moved.get(0).key());
      }
    }
  }

  private static void checkRows(
      SchemaVersion schemaVersion, List<Change> changes, List<Change> rows) throws SQLException {
    ListMultimap<RowKey, Change> changesByKey = ArrayListMultimap.create();
    Set<ChangeId> ids = new HashSet<>();
    for (Change change : changes) {
      changesByKey.put(change.key(), change);
      ids.add(change.id());
    }
    for (Change stored : rows) {
      if (ids.contains(stored.id())) {
        Change change =
            changesByKey.get(stored.key()).stream()
                .filter(candidate -> candidate.id().equals(stored.id()))
                .findFirst()
                .orElseThrow(() -> createKeyException(schemaVersion, stored.key()));
        if (!Arrays.equals(stored.values(), change.values())) {
          throw createException("a row", schemaVersion);
        }
      }
    }
  }

  private static SQLException createKeyException(SchemaVersion schemaVersion, RowKey key) {
    return createException("the primary key of row " + key, schemaVersion);
  }

  private static SQLException createException(String subject, SchemaVersion schemaVersion) {
    return new SQLException(
        "an ENABLE ALWAYS or ENABLE REPLICA trigger modified %s of %s while it was applied; make it an ordinary trigger"
            .formatted(subject, schemaVersion.tableName()));
  }
}
