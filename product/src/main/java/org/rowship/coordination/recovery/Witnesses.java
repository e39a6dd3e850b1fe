package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.History.Witness;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.SegmentStore;

/** Takes witnesses from segments and rows. */
final class Witnesses {
  private Witnesses() {}

  /** Chooses a high counter, since a low one can have been drawn before the histories diverged. */
  static Witness createWitness(SegmentStore store, Segment segment) throws SQLException {
    return readFirstBlock(store, segment).stream()
        .max(Comparator.comparing(Change::id))
        .map(change -> new Witness(change.id(), change.stamp().editedAtMicros()))
        .orElseGet(
            () ->
                new Witness(
                    new ChangeId(segment.origin(), segment.counters().getMax()),
                    Witness.CLOSED_GAP));
  }

  /**
   * Returns the last single counter and the last block counter of {@code segment} that are in
   * {@code candidates}.
   */
  static List<Witness> findWitnesses(SegmentStore store, Segment segment, CounterSet candidates)
      throws SQLException {
    CounterSet shared = segment.counters().subtract(segment.counters().subtract(candidates));
    CounterSet singleCounters = shared.subtract(CounterBlocks.BLOCK_COUNTERS);
    List<Witness> witnesses = new ArrayList<>();
    for (CounterSet counters : List.of(singleCounters, shared.subtract(singleCounters))) {
      if (!counters.isEmpty()) {
        ChangeId id = new ChangeId(segment.origin(), counters.getMax());
        witnesses.add(new Witness(id, findEditTime(store, segment, id)));
      }
    }
    return witnesses;
  }

  /**
   * Returns, for each origin and range of counters, the last of {@code candidates} that is still a
   * row, a tombstone or a loser. It scans all tables, so it is for changes whose segments are
   * deleted.
   */
  static List<Witness> findStoredWitnesses(Connection connection, VersionVector candidates)
      throws SQLException {
    List<String> relations = new ArrayList<>(List.of("rowship.conflict_entry"));
    for (Table table : CatalogReader.readCatalog(connection).getTables()) {
      relations.add(new TombstoneTable(table.schemaVersion()).getName());
      relations.add(
          "(SELECT _origin AS origin, _origin_counter AS counter, _edited_at AS edited_at FROM "
              + table.name()
              + ")");
    }
    String isCandidate =
        candidates.asMap().entrySet().stream()
            .map(
                entry ->
                    "origin = %s AND counter <@ '%s'::int8multirange"
                        .formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(" OR "));
    Map<Map.Entry<Long, Boolean>, Witness> witnesses = new HashMap<>();
    for (String relation : relations) {
      Sql.forEachRow(
          connection,
          "SELECT origin, max(ARRAY[counter, (extract(epoch FROM edited_at - '2000-01-01 UTC') * 1e6)::int8]), counter < %s FROM %s t WHERE %s GROUP BY 1, 3"
              .formatted(CounterBlocks.FIRST_COUNTER, relation, isCandidate),
          row -> {
            Long[] last = (Long[]) row.getArray(2).getArray();
            witnesses.merge(
                Map.entry(row.getLong(1), row.getBoolean(3)),
                new Witness(new ChangeId(row.getLong(1), last[0]), last[1]),
                BinaryOperator.maxBy(Comparator.comparing(Witness::id)));
          });
    }
    return List.copyOf(witnesses.values());
  }

  private static List<Change> readFirstBlock(SegmentStore store, Segment segment)
      throws SQLException {
    return segment.chunkedPayload() == null
        ? segment.decodeBlock()
        : new ChunkReader(store, segment.chunkedPayload()).readBlock();
  }

  static long findEditTime(SegmentStore store, Segment segment, ChangeId id) throws SQLException {
    long editTime = findEditTime(segment.decodeBlock(), id);
    if (segment.chunkedPayload() != null) {
      ChunkReader reader = new ChunkReader(store, segment.chunkedPayload());
      while (editTime == Witness.CLOSED_GAP && reader.hasNextBlock()) {
        editTime = findEditTime(reader.readBlock(), id);
      }
    }
    return editTime;
  }

  private static long findEditTime(List<Change> changes, ChangeId id) {
    return changes.stream()
        .filter(change -> change.id().equals(id))
        .mapToLong(change -> change.stamp().editedAtMicros())
        .findFirst()
        .orElse(Witness.CLOSED_GAP);
  }
}
