package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.replication.constraint.TableConstraints.ForeignKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which local tables have rows whose replicated parent is gone. Such a row has no stamp and
 * needs no key, so it is no conflict: the office's status names its foreign key.
 */
public final class LocalOrphans {
  private static final Logger LOG = LoggerFactory.getLogger(LocalOrphans.class);

  private final Connection connection;
  private final Map<String, ForeignKey> keysByName;

  LocalOrphans(Connection connection, Constraints.Definitions definitions) {
    this.connection = connection;
    keysByName =
        definitions.tables().values().stream()
            .flatMap(table -> table.incomingKeys().stream())
            .filter(ForeignKey::hasLocalChild)
            .collect(Collectors.toMap(ForeignKey::name, key -> key));
  }

  /** Returns a sentence for each foreign key that has orphans. */
  public static List<String> describeOrphans(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT name FROM rowship.local_foreign_key WHERE has_orphans ORDER BY 1",
        row ->
            "a local table has rows that violate the foreign key %s; correct or delete them, or insert their parents; rowship.local_foreign_key has a query that lists them"
                .formatted(row.getString(1)));
  }

  /** Returns the foreign keys of local tables whose rows the caller's role cannot read. */
  public static List<String> findUnreadableKeys(Connection connection) throws SQLException {
    return Sql.queryStrings(
        connection,
        """
        SELECT conrelid::regclass || '.' || conname FROM pg_constraint JOIN rowship.replicated_table ON relation IN (confrelid, pg_partition_root(confrelid))
        WHERE contype = 'f' AND conparentid = 0 AND NOT (rowship.can_read_table(conrelid) AND NOT row_security_active(conrelid)) ORDER BY 1
        """);
  }

  /** Scans the tables whose foreign keys are new, have orphans, or could not be checked. */
  void scanTables() throws SQLException {
    Sql.update(
        connection,
        "DELETE FROM rowship.local_foreign_key WHERE name <> ALL (?)",
        (Object) keysByName.keySet().toArray(String[]::new));
    List<String> validNames =
        Sql.queryStrings(
            connection, "SELECT name FROM rowship.local_foreign_key WHERE NOT has_orphans");
    for (ForeignKey key : keysByName.values()) {
      if (!validNames.contains(key.name())) {
        recordResult(key, findAnyRow(key.selectOrphans("1")));
      }
    }
  }

  /** Checks the rows that reference the removed values of {@code checkIds}. */
  void checkRemovals(String name, long[] checkIds) throws SQLException {
    ForeignKey key = keysByName.get(name);
    if (key != null) {
      Boolean hasOrphans =
          findAnyRow(new PendingChecks(connection).selectCandidates(key, "1", checkIds));
      if (!Boolean.FALSE.equals(hasOrphans)) {
        recordResult(key, hasOrphans);
      }
    }
  }

  /** Returns null if the query fails. A locked or altered local table must delay no other check. */
  private @Nullable Boolean findAnyRow(String query) throws SQLException {
    Sql.execute(connection, "SAVEPOINT local_table; SET LOCAL enable_seqscan = on");
    try {
      // A plan for the first row would probe the parent for each row of a table without orphans.
      return Sql.queryBoolean(
          connection, "WITH orphan AS MATERIALIZED (" + query + ") SELECT EXISTS (TABLE orphan)");
    } catch (SQLException e) {
      LOG.debug("checking a local table failed, and will be repeated", e);
      return null;
    } finally {
      Sql.execute(connection, "ROLLBACK TO local_table; RELEASE local_table");
    }
  }

  private void recordResult(ForeignKey key, @Nullable Boolean hasOrphans) throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.local_foreign_key AS k VALUES (?, ?::boolean, ?) ON CONFLICT (name) DO UPDATE
        SET has_orphans = coalesce(excluded.has_orphans, nullif(k.has_orphans, false)), orphan_query = excluded.orphan_query
        WHERE k IS DISTINCT FROM excluded
        """,
        key.name(),
        hasOrphans,
        key.selectOrphans("*"));
  }
}
