package org.rowship.app.setup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.VisibleVersionVector;

/** Counts the edits that the network can lose when one office leaves it. */
final class UnshippedEdits {
  private static final int READ_COUNT = 1000;
  private static final int READ_BYTES = 1 << 20;

  private final Connection connection;
  private final int officeId;
  private final List<Table> tables;

  UnshippedEdits(Connection connection, int officeId, List<Table> tables) {
    this.connection = connection;
    this.officeId = officeId;
    this.tables = tables;
  }

  /**
   * Counts the edits that no remaining full office has saved or acknowledged. The office's
   * descendants may leave with it, unless it is the head office.
   */
  long countEdits() throws SQLException {
    Topology topology = OfficeTable.readTopology(connection).orElse(new Topology(List.of()));
    int parentId = topology.getParentId(officeId);
    Marks marks = new Marks(connection);
    VersionVector shipped = VersionVector.EMPTY;
    List<Integer> channels = new ArrayList<>();
    for (Office office : topology.offices()) {
      if (office.id() == officeId
          || office.retired()
          || (parentId != Office.NONE
              && topology.getNextHopId(officeId, office.id()) != parentId)) {
        channels.add(office.id());
      } else if (!office.isPartial()) {
        shipped = shipped.union(marks.get(office.id()).versionVector());
      }
    }
    if (channels.size() == topology.offices().size()) {
      return 0;
    } else if (shipped.isEmpty()) {
      // Before any office has joined, the log starts after the rows that init found.
      shipped = VersionVectorStore.LOG_START.read(connection);
    }
    VersionVector visible = VisibleVersionVector.readVersionVector(connection);
    VersionVector unshipped = VersionVector.EMPTY;
    long loggedCount = 0;
    for (int channel : channels) {
      unshipped = unshipped.union(visible.filterOffice(channel).subtract(shipped));
      loggedCount +=
          countLoggedEdits(
              channel, marks.get(officeId).getPosition(channel).position(), visible.union(shipped));
    }
    return loggedCount + (unshipped.isEmpty() ? 0 : countStoredEdits(unshipped));
  }

  /**
   * Counts the changes in the segments after {@code position} that {@code excluded} does not cover.
   */
  private long countLoggedEdits(int channel, long position, VersionVector excluded)
      throws SQLException {
    PostgresSegmentStore store = new PostgresSegmentStore(connection);
    long changeCount = 0;
    List<LogEntry> entries = store.readEntries(channel, position, READ_COUNT, READ_BYTES);
    while (!entries.isEmpty()) {
      for (LogEntry entry : entries) {
        changeCount += entry.segment().isCoveredBy(excluded) ? 0 : entry.segment().rowCount();
      }
      entries =
          store.readEntries(
              channel, entries.get(entries.size() - 1).end().position(), READ_COUNT, READ_BYTES);
    }
    return changeCount;
  }

  /** Unused counters and changes of Rowship's own tables are no edits. */
  private long countStoredEdits(VersionVector changes) throws SQLException {
    StringBuilder stamps = new StringBuilder("SELECT origin, counter FROM rowship.conflict_entry");
    for (Table table : tables) {
      stamps.append(
          " UNION ALL SELECT _origin, _origin_counter FROM %s UNION ALL SELECT origin, counter FROM %s"
              .formatted(table.name(), new TombstoneTable(table.schemaVersion()).getName()));
    }
    Map<Long, CounterSet> counters = changes.asMap();
    return Sql.queryLong(
        connection,
        "SELECT count(*) FROM (%s) s JOIN unnest(?::int8[], ?::int8multirange[]) u (origin, counters) USING (origin) WHERE counter <@ counters"
            .formatted(stamps),
        counters.keySet().toArray(Long[]::new),
        counters.values().stream().map(CounterSet::toString).toArray(String[]::new));
  }
}
