package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.shipping.Message;
import org.rowship.core.topology.Promotion;
import org.rowship.core.topology.Promotions;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.Json;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.routing.Router;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.ColumnNames;
import org.rowship.storage.catalog.DiscardedColumns;
import org.rowship.storage.store.LateValues;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the late edits that follow a migration which a promotion has not accepted. No active office
 * will ever have their schema version, or accept their values, so they go to {@code
 * rowship.discarded_value}.
 */
public final class UnacceptedEdits {
  static final String REQUEST_TOPIC = "membership.column-names-request";
  static final String REPLY_TOPIC = "membership.column-names-reply";

  private static final String PENDING_MIGRATION =
      "a late edit follows a migration that has not run here yet";
  private static final Logger LOG = LoggerFactory.getLogger(UnacceptedEdits.class);

  private final int peerId;
  private final ConnectionPool pool;
  private final CatalogCache catalogs;
  private final Supplier<Promotions> promotions;
  private final Map<Integer, ColumnNames> namesBySchemaVersionId = new HashMap<>();

  private record Reply(int schemaVersionId, ColumnNames names) {}

  /** Asks the retired office, and returns once {@link #hasNames} is true or it cannot answer. */
  @FunctionalInterface
  interface NameRequester {
    void requestNames(int schemaVersionId) throws InterruptedException;
  }

  UnacceptedEdits(
      int peerId, ConnectionPool pool, CatalogCache catalogs, Supplier<Promotions> promotions) {
    this.peerId = peerId;
    this.pool = pool;
    this.catalogs = catalogs;
    this.promotions = promotions;
  }

  /** Makes this office answer the requests of the office that takes its late edits. */
  public static void serveColumnNames(Router router, CatalogCache catalogs) {
    router.subscribe(
        REQUEST_TOPIC,
        (senderId, body) -> {
          int id = Json.decode(body, Integer.class);
          router.send(
              senderId, REPLY_TOPIC, Json.encode(new Reply(id, catalogs.get().getColumnNames(id))));
        });
  }

  void handleMessage(Message message) {
    if (message instanceof Message.Routed routed && routed.topic().equals(REPLY_TOPIC)) {
      try {
        Reply reply = Json.decode(routed.body(), Reply.class);
        namesBySchemaVersionId.put(reply.schemaVersionId(), reply.names());
      } catch (IllegalArgumentException e) {
        throw new MalformedDataException(String.valueOf(e.getMessage()));
      }
    }
  }

  boolean hasNames(int schemaVersionId) {
    return namesBySchemaVersionId.get(schemaVersionId) != null;
  }

  /**
   * Saves those of {@code changes} that no office can apply, and returns the others. The caller
   * logs their counters afterwards, so the same flush makes both durable.
   */
  List<Change> saveUnacceptedChanges(List<Change> changes, NameRequester requester)
      throws SQLException, InterruptedException {
    List<Change> known = saveUnknownChanges(changes, requester);
    if (known.isEmpty() || findAcceptedVersion().isEmpty()) {
      return known;
    } else if (!pool.call(this::hasAcceptedMigrations)) {
      throw new LinkException(PENDING_MIGRATION);
    }
    List<Change> rejected;
    try {
      pool.call(catalogs::refresh);
      rejected =
          pool.call(connection -> RejectedEdits.findRejectedChanges(connection, catalogs, known));
    } catch (SQLException e) {
      if (!SqlStates.isLockFailure(e) && !SqlStates.hasState(e, "42...")) {
        throw e;
      }
      throw new LinkException("a late edit waits for a lock or a migration: " + e.getMessage());
    }
    saveChanges(rejected, id -> namesBySchemaVersionId.put(id, catalogs.get().getColumnNames(id)));
    Set<ChangeId> rejectedIds = rejected.stream().map(Change::id).collect(Collectors.toSet());
    return known.stream().filter(change -> !rejectedIds.contains(change.id())).toList();
  }

  private List<Change> saveUnknownChanges(List<Change> changes, NameRequester requester)
      throws SQLException, InterruptedException {
    Catalog cached = catalogs.get();
    if (changes.stream().noneMatch(change -> isUnknown(cached, change))) {
      return changes;
    } else if (!changes.stream()
            .allMatch(change -> !isUnknown(cached, change) || cached.isRemoved(change))
        && !pool.call(this::hasAcceptedMigrations)) {
      throw new LinkException(PENDING_MIGRATION);
    }
    Catalog catalog = pool.call(catalogs::refresh);
    Map<Boolean, List<Change>> changesByIsUnknown =
        changes.stream().collect(Collectors.partitioningBy(change -> isUnknown(catalog, change)));
    saveChanges(changesByIsUnknown.getOrDefault(true, List.of()), requester);
    return changesByIsUnknown.getOrDefault(false, List.of());
  }

  private void saveChanges(List<Change> changes, NameRequester requester)
      throws SQLException, InterruptedException {
    for (List<Change> group :
        changes.stream()
            .filter(change -> !change.isNeverEdited())
            .collect(
                Collectors.groupingBy(
                    change -> List.of(change.key().tableId(), change.schemaVersionId())))
            .values()) {
      saveGroup(group, requester);
    }
  }

  private void saveGroup(List<Change> changes, NameRequester requester)
      throws SQLException, InterruptedException {
    int id = changes.get(0).schemaVersionId();
    boolean isFirstGroup = !hasNames(id);
    if (isFirstGroup) {
      requester.requestNames(id);
      namesBySchemaVersionId.putIfAbsent(id, ColumnNames.UNKNOWN);
    }
    DiscardedColumns columns =
        namesBySchemaVersionId.getOrDefault(id, ColumnNames.UNKNOWN).describeChanges(changes);
    pool.run(connection -> LateValues.insertEntries(connection, columns, changes));
    if (isFirstGroup) {
      LOG.warn(
          "late edits of {} follow a migration that never left the old head office; they are kept in rowship.discarded_value, with migration 0",
          columns.tableName());
    }
  }

  /** Returns whether this office has run each migration of the peer that it will ever get. */
  private boolean hasAcceptedMigrations(Connection connection) throws SQLException {
    int appliedVersion =
        Sql.queryInt(
            connection,
            "SELECT coalesce(max(version), 0) FROM rowship.migration WHERE applied_at IS NOT NULL");
    return findAcceptedVersion().orElse(Integer.MAX_VALUE) <= appliedVersion;
  }

  /** Returns the last migration that was accepted by a promotion which has retired the peer. */
  private OptionalInt findAcceptedVersion() {
    return promotions.get().listCommitted().stream()
        .filter(promotion -> promotion.retiredIds().contains(peerId))
        .mapToInt(Promotion::migrationVersion)
        .min();
  }

  private static boolean isUnknown(Catalog catalog, Change change) {
    return !change.isLink() && !catalog.hasSchemaVersion(change.schemaVersionId());
  }
}
