package org.rowship.operations.comparison;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.Subscription;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.version.FormatVersion;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.KeyProbe;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.ScopeSql;
import org.rowship.storage.catalog.StampColumns;
import org.rowship.storage.catalog.SubsetStore;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TextFormGuard;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.StoredChanges;

/**
 * SQL that hashes the heads of one table: its rows, evicted or not, tombstones, open losers and
 * missing bases.
 */
final class HeadQueries {
  static final String BUCKET =
      "(hash_array_extended(ARRAY[h.key], 0) & " + (ComparisonProtocol.BUCKET_COUNT - 1) + ")::int";

  /**
   * A record's hash is linear in its columns, so it is mixed once more, as a seed. Otherwise two
   * rows could exchange a value without changing their sum. Images make the comparison bit-exact.
   */
  private static final String HASH =
      "hashint4extended(0, hash_record_extended(ROW(h.key, h.origin, h.counter, h.version, h.edited_at, h.token_epoch, h.token_holder, h.row_values), 0))";

  static final String DIGEST_COLUMNS =
      "h.key, h.origin, h.counter, "
          + HASH
          + ", h.role, h.visible_hash, timestamptz_send(h.edited_at), h.is_captured, "
          + BUCKET
          + " AS bucket";

  private static final String GENERATED_COLUMNS =
      "SELECT format(', t.%I::text COLLATE \"C\"', attname) FROM pg_attribute WHERE attrelid = ?::regclass AND attgenerated <> '' AND NOT attisdropped ORDER BY attname";

  private final SchemaVersion schemaVersion;
  private final VersionVector inTransit;
  private final @Nullable KeyRange range;

  /** SQL for a row's {@link HeadDigest.Detail#visibleHash}, or null if digests have no details. */
  private final @Nullable String visibleHash;

  private final Table table;

  /**
   * A partial office has {@link Subscription#NONE} here, so that a row outside its own is a
   * difference.
   */
  private final Subscription subscription;

  private HeadQueries(
      Table table,
      Subscription subscription,
      VersionVector inTransit,
      @Nullable KeyRange range,
      @Nullable String visibleHash) {
    this.table = table;
    this.subscription = subscription;
    schemaVersion = table.schemaVersion();
    this.inTransit = inTransit;
    this.range = range;

    this.visibleHash = visibleHash;
  }

  static HeadQueries createForScan(
      Connection connection, Table scanned, ComparisonProtocol.Scan scan) throws SQLException {
    if (!scan.keepsNestedXml()) {
      throw new IllegalArgumentException(
          FormatVersion.describeUnsupportedPeer("an office in this comparison"));
    }
    SchemaVersion table = scanned.schemaVersion();
    String columns =
        String.join("", Sql.queryStrings(connection, GENERATED_COLUMNS, table.tableName()));
    String visibleHash =
        "hashint4extended(1, hash_record_extended(ROW(%s%s), 0)) | 1"
            .formatted(new TombstoneTable(table).getCompactKey("t"), columns);
    // An image is a text form. Other rows keep the plain hash.
    var conditions = TextFormGuard.getInexactConditions(connection, table.tableName()).values();
    if (!conditions.isEmpty()) {
      visibleHash += " # CASE WHEN " + String.join(" OR ", conditions) + " THEN 2 ELSE 0 END";
    }
    Subscription subscription =
        scan.subscription() == null || SubsetStore.readLocalSubscription(connection).isPartial()
            ? Subscription.NONE
            : scan.subscription();
    return new HeadQueries(scanned, subscription, scan.inTransit(), scan.range(), visibleHash);
  }

  HeadQueries withoutRange() {
    return new HeadQueries(table, subscription, inTransit, null, visibleHash);
  }

  /** Returns queries with the same hashes that cover the whole table, without details. */
  HeadQueries withoutScan() {
    return new HeadQueries(table, Subscription.NONE, VersionVector.EMPTY, null, null);
  }

  SchemaVersion getSchemaVersion() {
    return schemaVersion;
  }

  /** Returns whether {@code key} is among the compared keys. */
  boolean isCompared(RowKey key) {
    return subscription.holdsKey(key, table.scope());
  }

  /** Returns SQL for {@link HeadDigest#computeSummand}. */
  String getSummand() {
    return visibleHash == null ? HASH : HASH + " # h.visible_hash";
  }

  /** Returns the relation {@code h} of the heads in the range. */
  String getRelation() {
    return getRelation("true", "true", "true");
  }

  private String isInRange(KeyRange.Index index) {
    return range == null ? "true" : range.getCondition(schemaVersion, index);
  }

  /** Returns the condition that some snapshots lack the change with this ID. */
  String isInTransit(String origin, String counter) {
    if (inTransit.isEmpty()) {
      return "false";
    }
    return inTransit.asMap().entrySet().stream()
        .map(
            entry ->
                "WHEN %2$s THEN %1$s >= %3$s AND %1$s <@ '%4$s'::int8multirange"
                    .formatted(
                        counter, entry.getKey(), entry.getValue().getBound(0), entry.getValue()))
        .collect(Collectors.joining(" ", "CASE " + origin + " ", " END"));
  }

  /**
   * Each office deletes resolved losers at its own time, so they are left out once all know that
   * they are resolved. While a resolved loser or its resolution is in transit, the loser also
   * counts as a missing base, so the row is in transit for offices with the loser and for those
   * without.
   */
  private String getRelation(String rowCondition, String sideCondition, String tombstoneCondition) {
    String isComparedKey = " AND " + ScopeSql.getKeyCondition(table, subscription, "t.key");
    String sideDetails = visibleHash == null ? "NULL::int8, true" : "0::int8, true";
    return """
        (SELECT %1$s AS key, t._origin AS origin, t._origin_counter AS counter, t._version AS version, t._edited_at AS edited_at,
          t._token_epoch::int8 AS token_epoch, t._token_holder::int4 AS token_holder, %2$s AS row_values, 'ROW'::text AS role,
          (%12$s)::int8 AS visible_hash, t._counter <> %13$s AS is_captured
        FROM %3$s t WHERE %4$s
        UNION ALL SELECT t.key, %7$s, e.row_values, CASE WHEN e.key IS NULL THEN 'TOMBSTONE' ELSE 'ROW' END, %14$s
          FROM %10$s t LEFT JOIN rowship.violation e ON %8$s WHERE %11$s
        UNION ALL SELECT t.key, %6$s, t.row_values, 'LOSER', %14$s FROM rowship.conflict_entry t WHERE %5$s AND t.is_head AND %15$s
          AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = t.conflict_id AND (%9$s) IS NOT TRUE)
        UNION ALL SELECT t.key, t.origin, t.counter, 0, 'epoch', 0, 0, NULL, 'MISSING_BASE', %14$s
          FROM rowship.conflict_entry t WHERE %5$s AND t.is_head AND %16$s
            AND EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = t.conflict_id AND (%9$s))
        UNION ALL SELECT t.key, t.origin, t.counter, 0, 'epoch', 0, 0, NULL, 'MISSING_BASE', %14$s
          FROM rowship.missing_base t WHERE %5$s AND %16$s) h
        """
        .formatted(
            schemaVersion.getKeyImage("t"),
            schemaVersion.getValuesImage("t"),
            schemaVersion.tableName(),
            rowCondition
                + " AND "
                + ScopeSql.getRowCondition(table, subscription, "t")
                + " AND "
                + isInRange(KeyRange.Index.ROWS),
            "t.table_id = " + schemaVersion.tableId() + " AND " + sideCondition + isComparedKey,
            ChangeRelation.STAMP,
            "t." + ChangeRelation.STAMP.replace(", ", ", t."),
            StoredChanges.IS_EVICTION,
            isInTransit("r._origin", "r._origin_counter")
                + " OR "
                + isInTransit("t.origin", "t.counter"),
            new TombstoneTable(schemaVersion).getSubquery(),
            tombstoneCondition + isComparedKey + " AND " + isInRange(KeyRange.Index.TOMBSTONES),
            visibleHash == null ? "NULL" : visibleHash,
            StampColumns.UNSET_COUNTER,
            sideDetails,
            isInRange(KeyRange.Index.LOSERS),
            range == null);
  }

  /** Looks {@code keys} up by index, and passes {@link #DIGEST_COLUMNS} to {@code consumer}. */
  void forEachDigest(Connection connection, List<String> keys, Sql.RowConsumer consumer)
      throws SQLException {
    ChangeRelation relation =
        new ChangeRelation(toChanges(keys)).withRowKey().withKeyColumns(schemaVersion.keyColumns());
    Sql.forEachRow(
        connection,
        "SELECT x.* FROM %s, LATERAL (SELECT %s FROM %s WHERE h.key = u.key OFFSET 0) x"
            .formatted(
                relation.toSql(),
                DIGEST_COLUMNS,
                getRelation(
                    KeyProbe.forWireKey(schemaVersion).getCondition(false),
                    "t.key = u.key",
                    "t.compact_key = " + new TombstoneTable(schemaVersion).compactImage("u.key"))),
        consumer,
        relation.getParameters());
  }

  Map<String, List<HeadDigest>> readDigests(Connection connection, List<String> keys)
      throws SQLException {
    Map<String, List<HeadDigest>> digests = new HashMap<>();
    forEachDigest(connection, keys, row -> addDigest(digests, row));
    return digests;
  }

  List<String> formatKeys(Connection connection, List<String> keys) throws SQLException {
    ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, toChanges(keys));

    return Sql.queryStrings(
        connection,
        "SELECT (SELECT to_jsonb(k.*) FROM (SELECT %s) k)::text FROM %s ORDER BY u.n"
            .formatted(ChangeRelation.selectTypedKey(schemaVersion), relation.toSql()),
        relation.getParameters());
  }

  /** Returns changes of which only the key is set. */
  List<Change> toChanges(List<String> keys) {
    return keys.stream()
        .map(key -> new RowKey(schemaVersion.tableId(), Base64.getDecoder().decode(key)))
        .map(key -> Change.ofKey(key, schemaVersion.id()))
        .toList();
  }

  static String encodeKey(byte[] image) {
    return Base64.getEncoder().encodeToString(image);
  }

  /** Reads {@link #DIGEST_COLUMNS}. */
  static HeadDigest addDigest(Map<String, List<HeadDigest>> digests, ResultSet row)
      throws SQLException {
    HeadDigest.Detail detail = null;
    if (row.getObject(6) != null) {
      byte[] editedAt = row.getBytes(7);
      detail =
          new HeadDigest.Detail(
              editedAt == null ? 0 : Longs.fromByteArray(editedAt),
              row.getLong(6),
              row.getBoolean(8));
    }
    HeadDigest digest =
        new HeadDigest(
            row.getLong(2),
            row.getLong(3),
            row.getLong(4),
            HeadDigest.Role.valueOf(row.getString(5)),
            detail);
    digests.computeIfAbsent(encodeKey(row.getBytes(1)), key -> new ArrayList<>(1)).add(digest);
    return digest;
  }
}
