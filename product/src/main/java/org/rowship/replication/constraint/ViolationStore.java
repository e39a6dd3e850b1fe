package org.rowship.replication.constraint;

import com.google.common.collect.Iterables;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.StoredChanges;

/** Set-based statements on the entries of one table and one cause in {@code rowship.violation}. */
final class ViolationStore {
  static final String EVICTION = "eviction";
  static final String ORPHAN = "orphan";

  /** The names that {@link #withForeignKeyNames} adds to the relation {@code u}. */
  static final String FOREIGN_KEY_NAMES =
      "ARRAY(SELECT jsonb_array_elements_text(convert_from(u.names, 'UTF8')::jsonb))";

  private static final int PAGE_SIZE = 1000;
  private static final int PAGE_BYTES = 2 << 20;

  /**
   * Each row has the keys of one page. In about descending rank, few evictions depend on later
   * pages.
   */
  private static final String PAGE_KEYS =
      """
      DECLARE violation_pages NO SCROLL CURSOR FOR SELECT array_agg(key)::text FROM (
        SELECT key, (row_number() OVER ranked - 1) / %s AS count_index, sum(length(row_values)) OVER ranked / %s AS size_index
        FROM %s t WHERE %s WINDOW ranked AS (ORDER BY version - token_epoch DESC, edited_at DESC, key ROWS UNBOUNDED PRECEDING)) t
      GROUP BY count_index, size_index ORDER BY count_index, size_index
      """;

  /**
   * Entries can have been added since {@link #PAGE_KEYS} ran, so this stops at a byte limit too.
   * The last column tells whether a higher key has entries.
   */
  private static final String PAGE =
      """
      SELECT %s, t.is_reported, t.frontier, t.detected_at < now() - interval '1 day', t.return_error IS NOT NULL, t.has_successor FROM (
        SELECT t.*, coalesce(sum(length(t.row_values)) OVER (ORDER BY t.key GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0) AS preceding_bytes,
          count(*) OVER (ORDER BY t.key) < count(*) OVER () AS has_successor
        FROM (SELECT DISTINCT unnest(?::text::bytea[])) u (key),
          LATERAL (SELECT * FROM %s t WHERE %s AND t.key = u.key OFFSET 0) t WHERE u.key > ? AND %s) t
      WHERE preceding_bytes <= %s ORDER BY t.key
      """;

  /** A subset of the open entries. */
  enum Scope {
    /** The unreported ones that this transaction has added. */
    NEW("NOT t.is_reported AND t.detected_at = now()"),
    /** Like {@link #NEW}, with those that it has also reported. */
    ADDED("t.detected_at = now()"),
    UNREPORTED("NOT t.is_reported"),
    ALL("true"),
    /** Like {@link #ALL}, and each evicted row that the table has refused is tried again. */
    ALL_WITH_REFUSED("true");

    private final String condition;

    Scope(String condition) {
      this.condition = condition;
    }
  }

  /**
   * An open entry.
   *
   * @param isOverdue whether it has waited so long for its dependency vector that the changes may
   *     be lost
   * @param isRefused whether the table has refused the evicted row's return
   */
  record Entry(
      Change change,
      boolean isReported,
      DependencyVector dependencyVector,
      boolean isOverdue,
      boolean isRefused) {
    boolean needsReport(VersionVector applied) {
      return !isReported && (isOverdue || dependencyVector.isCoveredBy(applied));
    }
  }

  @FunctionalInterface
  interface PageConsumer {
    void accept(List<Entry> page) throws SQLException;
  }

  private final Connection connection;
  private final SchemaVersion schemaVersion;
  private final String tableName;
  private final String cause;
  private final String condition;

  ViolationStore(Connection connection, SchemaVersion schemaVersion, String cause) {
    this.connection = connection;
    this.schemaVersion = schemaVersion;
    this.cause = cause;
    tableName = schemaVersion.getSideSchema() + ".violation";
    condition = "t.table_id = " + schemaVersion.tableId() + " AND t.cause = '" + cause + "'";
  }

  /**
   * Adds unreported entries, which wait for {@code dependencyVector} and the {@link
   * AwaitedDependencies}. A reported entry stays reported.
   */
  void insertEntries(List<Change> changes, DependencyVector dependencyVector) throws SQLException {
    if (!changes.isEmpty()) {
      byte[] awaited =
          DependencyVectorCodec.encode(
              dependencyVector.union(AwaitedDependencies.readDependencyVector(connection)));
      new ConflictStore(connection)
          .insertEntries(
              tableName,
              schemaVersion,
              changes,
              Map.of("cause", "'" + cause + "'", "is_head", "true", "is_reported", "false"));
      updateEntries(
          new ChangeRelation(changes).withBytes("frontier", change -> awaited),
          "is_head = true, frontier = u.frontier, detected_at = CASE WHEN t.is_reported THEN t.detected_at ELSE now() END",
          "true");
    }
  }

  /** Passes the entries that are in {@code scope} at the call. Those of one key share a page. */
  void forEachPage(Scope scope, PageConsumer consumer) throws SQLException {
    Sql.execute(
        connection,
        PAGE_KEYS.formatted(
            PAGE_SIZE, PAGE_BYTES, tableName, condition + " AND t.is_head AND " + scope.condition));
    String query = formatPageQuery(scope);
    for (List<String> keys = fetchKeys(); !keys.isEmpty(); keys = fetchKeys()) {
      readPages(keys.get(0), query, consumer);
    }
    Sql.execute(connection, "CLOSE violation_pages");
  }

  /** Passes the open entries of {@code keys}. */
  void forEachPage(Set<RowKey> keys, PageConsumer consumer) throws SQLException {
    for (List<RowKey> page : Iterables.partition(keys, PAGE_SIZE)) {
      readPages(
          page.stream()
              .map(key -> "\\\\x" + HexFormat.of().formatHex(key.image()))
              .collect(Collectors.joining(",", "{", "}")),
          formatPageQuery(Scope.ALL),
          consumer);
    }
  }

  private String formatPageQuery(Scope scope) {
    return PAGE.formatted(
        StoredChanges.LOSER_RECORD,
        tableName,
        condition + " AND t.is_head",
        scope.condition,
        2 * PAGE_BYTES);
  }

  /** Passes the entries of the array {@code keys}, as one page unless they have grown. */
  private void readPages(String keys, String query, PageConsumer consumer) throws SQLException {
    for (byte[] previousKey = new byte[0]; previousKey != null; ) {
      List<Entry> page = new ArrayList<>();
      AtomicBoolean hasSuccessor = new AtomicBoolean();
      Sql.forEachRow(
          connection,
          query,
          row -> {
            page.add(
                new Entry(
                    StoredChanges.readChange(row),
                    row.getBoolean(2),
                    DependencyVectorCodec.decode(row.getBytes(3)),
                    row.getBoolean(4),
                    row.getBoolean(5)));
            hasSuccessor.set(row.getBoolean(6));
          },
          keys,
          previousKey);
      previousKey = hasSuccessor.get() ? page.get(page.size() - 1).change().key().image() : null;
      if (page.stream().anyMatch(entry -> entry.change().schemaVersionId() != schemaVersion.id())) {
        throw new RetryException("the columns of " + schemaVersion.tableName() + " have changed");
      } else if (!page.isEmpty()) {
        consumer.accept(page);
      }
    }
  }

  private List<String> fetchKeys() throws SQLException {
    return Sql.queryStrings(connection, "FETCH violation_pages");
  }

  /** Records why the table refuses an evicted row. */
  void markRefused(Change row, String error) throws SQLException {
    updateEntries(
        new ChangeRelation(List.of(row))
            .withBytes("error", change -> error.getBytes(StandardCharsets.UTF_8)),
        "colliders = '[]', return_error = convert_from(u.error, 'UTF8')",
        "t.return_error IS DISTINCT FROM convert_from(u.error, 'UTF8')");
  }

  /** Has the losers of these keys examined again, since an evicted winner cannot be merged. */
  void requeueMerges(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    Sql.update(
        connection,
        // In a plain join, the partial index on is_head could be scanned whole as the outer
        // relation.
        "UPDATE %s SET is_examined = false WHERE ctid = ANY (ARRAY(SELECT t.ctid FROM %s, LATERAL (SELECT ctid FROM %1$s t WHERE (t.table_id, t.key) = (u.table_id, u.key) AND t.is_head AND t.is_examined OFFSET 0) t))"
            .formatted(schemaVersion.getSideSchema() + ".conflict_entry", relation.toSql()),
        relation.getParameters());
  }

  void markReported(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      updateEntries(new ChangeRelation(changes), "is_reported = true", "true");
    }
  }

  /** Closes the entries of evicted rows that a later change has replaced. */
  void markSuperseded(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      TombstoneTable tombstones = new TombstoneTable(schemaVersion);
      updateEntries(
          new ChangeRelation(changes),
          "is_head = false",
          "NOT EXISTS (SELECT FROM %s d WHERE (d.compact_key, d.origin, d.counter) = (%s, t.origin, t.counter) OFFSET 0)"
              .formatted(tombstones.getName(), tombstones.compactImage("t.key")));
      deleteEntries(changes, "NOT t.is_head AND NOT t.is_reported");
      requeueMerges(changes);
    }
  }

  /** Stores what blocks each evicted row. Only entries for which that has changed are written. */
  void updateColliders(Map<Change, Colliders> colliders) throws SQLException {
    if (colliders.isEmpty()) {
      return;
    }
    ChangeRelation relation =
        new ChangeRelation(List.copyOf(colliders.keySet()))
            .withBytes(
                "colliders",
                change -> getColliders(colliders, change).toJson().getBytes(StandardCharsets.UTF_8))
            .withNumber(
                "is_exclusion",
                WireType.INT4,
                change -> getColliders(colliders, change).list().get(0).isExclusion() ? 1 : 0);
    String json = "convert_from(u.colliders, 'UTF8')::jsonb";
    updateEntries(
        relation,
        "colliders = " + json + ", is_exclusion = u.is_exclusion = 1, return_error = NULL",
        "t.colliders <> " + json);
  }

  /** Stores which foreign keys each orphan violates. */
  void updateForeignKeys(Map<Change, List<String>> orphans) throws SQLException {
    if (!orphans.isEmpty()) {
      updateEntries(
          withForeignKeyNames(orphans),
          "foreign_key_names = " + FOREIGN_KEY_NAMES,
          "t.foreign_key_names IS DISTINCT FROM " + FOREIGN_KEY_NAMES);
    }
  }

  static ChangeRelation withForeignKeyNames(Map<Change, List<String>> orphans) {
    return new ChangeRelation(List.copyOf(orphans.keySet()))
        .withBytes(
            "names",
            row ->
                Json.encodeText(Objects.requireNonNull(orphans.get(row)).stream().sorted().toList())
                    .getBytes(StandardCharsets.UTF_8));
  }

  private static Colliders getColliders(Map<Change, Colliders> colliders, Change change) {
    return Objects.requireNonNull(colliders.get(change));
  }

  void deleteEntries(List<Change> changes) throws SQLException {
    deleteEntries(changes, "true");
  }

  private void deleteEntries(List<Change> changes, String filter) throws SQLException {
    if (!changes.isEmpty()) {
      executeUpdate("DELETE FROM " + tableName + " t USING ", new ChangeRelation(changes), filter);
    }
  }

  void updateEntries(ChangeRelation relation, String assignments, String filter)
      throws SQLException {
    executeUpdate("UPDATE " + tableName + " t SET " + assignments + " FROM ", relation, filter);
  }

  /**
   * Each condition depends on {@code u}, which forces an index probe for each key. With a constant
   * one, a plan for a small table would scan {@code u} for each entry.
   */
  private void executeUpdate(String statementStart, ChangeRelation relation, String filter)
      throws SQLException {
    relation.withRowKey().withId();
    Sql.update(
        connection,
        "%s%s%s AND t.cause = CASE WHEN u.n >= 0 THEN '%s' END AND t.origin = u.origin AND t.counter = u.counter AND %s"
            .formatted(statementStart, relation.toSql(), ChangeRelation.KEY_MATCH, cause, filter),
        relation.getParameters());
  }
}
