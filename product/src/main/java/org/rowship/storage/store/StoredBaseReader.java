package org.rowship.storage.store;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.delta.BaseReader;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.KeyProbe;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the unchanged columns of deltas from the replicated tables, with one query a table. */
final class StoredBaseReader {
  private static final Logger LOG = LoggerFactory.getLogger(StoredBaseReader.class);

  /**
   * A link's frames wait for the queries, and the holder of a table lock can wait for that link.
   */
  private static final String SETTINGS =
      """
      SET lock_timeout = '20ms'; SET statement_timeout = '2s'; SET plan_cache_mode = force_generic_plan;
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off
      """;

  private record StoredBase(int index, byte[] values) {}

  private final Connection connection;
  private final Map<SchemaVersion, String> queriesBySchemaVersion =
      CacheBuilder.newBuilder().weakKeys().<SchemaVersion, String>build().asMap();

  StoredBaseReader(Connection connection) throws SQLException {
    this.connection = connection;
    Sql.execute(connection, SETTINGS);
  }

  /** See {@link BaseReader.Lookup}. It throws only if the connection is lost. */
  List<byte @Nullable []> readBases(Catalog catalog, List<Change> deltas, long maxBytes)
      throws SQLException {
    List<byte @Nullable []> bases = new ArrayList<>(Collections.nCopies(deltas.size(), null));
    IdentityHashMap<Table, List<Integer>> indexesByTable = new IdentityHashMap<>();
    for (int index = 0; index < deltas.size(); index++) {
      Table table = catalog.findTable(deltas.get(index).key().tableId());
      if (table != null && table.schemaVersion().id() == deltas.get(index).schemaVersionId()) {
        indexesByTable.computeIfAbsent(table, unused -> new ArrayList<>()).add(index);
      }
    }
    long freeBytes = maxBytes;
    for (Map.Entry<Table, List<Integer>> entry : indexesByTable.entrySet()) {
      List<Integer> indexes = entry.getValue();
      try {
        for (StoredBase base :
            readTable(
                entry.getKey().schemaVersion(),
                indexes.stream().map(deltas::get).toList(),
                freeBytes)) {
          bases.set(indexes.get(base.index), base.values);
          freeBytes -= base.values.length;
        }
      } catch (SQLException | MalformedDataException e) {
        if (connection.isClosed()) {
          throw e;
        }
        LOG.debug(
            "the bases in {} cannot be read, so whole rows are requested",
            entry.getKey().name(),
            e);
      }
    }
    return bases;
  }

  private List<StoredBase> readTable(
      SchemaVersion schemaVersion, List<Change> deltas, long maxBytes) throws SQLException {
    ChangeRelation relation =
        ChangeRelation.ofKeys(schemaVersion, deltas)
            .withBase()
            .withNumber("mask", WireType.INT8, Change::unchangedColumns);
    return Sql.query(
        connection,
        queriesBySchemaVersion.computeIfAbsent(
            schemaVersion, unused -> createQuery(schemaVersion, relation)),
        row -> new StoredBase(row.getInt(1), row.getBytes(2)),
        ObjectArrays.concat(relation.getParameters(), maxBytes));
  }

  /** A changed column is not read, since its old value can be far larger than its new one. */
  private static String createQuery(SchemaVersion schemaVersion, ChangeRelation relation) {
    List<String> values = new ArrayList<>();
    for (Column column : schemaVersion.valueColumns()) {
      values.add(
          "CASE WHEN u.mask & (1::int8 << %s) <> 0 THEN %s END"
              .formatted(values.size() % Long.SIZE, column.toWire("t")));
    }
    return """
        SELECT n, image FROM (SELECT n, image, sum(length(image)) OVER (ROWS UNBOUNDED PRECEDING) AS total_bytes FROM (
          SELECT u.n, record_send(ROW(%s)) AS image FROM %s, %s t
          WHERE %s AND t._origin = u.base_origin AND t._origin_counter = u.base_counter OFFSET 0) b) b
        WHERE total_bytes <= ?
        """
        .formatted(
            String.join(", ", values),
            relation.toSql(),
            schemaVersion.tableName(),
            KeyProbe.forWireKey(schemaVersion).getCondition(true));
  }
}
