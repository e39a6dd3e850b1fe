package org.rowship.replication.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.log.VersionVectorStore;

/** The shadows of one exchange. Only the loading thread adds to them. */
final class ShadowSet {
  /** They have the entries of all tables, and are exchanged whole. */
  static final List<String> CONFLICT_TABLES =
      List.of("conflict_entry", "missing_base", "violation");

  private final Map<Integer, ShadowTable> tables = new LinkedHashMap<>();
  private final Map<String, ShadowRelation> sideRelations = new LinkedHashMap<>();

  /** The shadows of a replicated table and of its tombstones. */
  record ShadowTable(Table table, ShadowRelation rows, ShadowRelation tombstones) {
    SchemaVersion getLive() {
      return table.schemaVersion();
    }

    SchemaVersion getShadow() {
      return getLive().toShadow(rows.getRoot().shadowName());
    }
  }

  ShadowSet(Connection connection, VersionVector covered) throws SQLException {
    Sql.execute(connection, Sql.readScript("shadow_state.sql"));
    for (String name : Iterables.concat(CONFLICT_TABLES, List.of("exchanged_snapshot"))) {
      sideRelations.put(name, ShadowRelation.create(connection, "rowship." + name));
    }
    Sql.update(
        connection,
        "INSERT INTO rowship_shadow.exchanged_snapshot VALUES (?)",
        (Object) VersionVectorStore.encode(covered));
  }

  ShadowTable addTable(Connection connection, Table table) throws SQLException {
    ShadowTable shadow =
        new ShadowTable(
            table,
            ShadowRelation.create(connection, table.name()),
            ShadowRelation.create(connection, new TombstoneTable(table.schemaVersion()).getName()));
    tables.put(table.id(), shadow);
    return shadow;
  }

  @Nullable ShadowTable findTable(int tableId) {
    return tables.get(tableId);
  }

  Collection<ShadowTable> getTables() {
    return tables.values();
  }

  ShadowRelation getSideRelation(String name) {
    return requireNonNull(sideRelations.get(name));
  }

  Collection<ShadowRelation> getSideRelations() {
    return sideRelations.values();
  }

  List<ShadowRelation> getRelations() {
    return Stream.concat(
            getTables().stream().flatMap(table -> Stream.of(table.rows, table.tombstones)),
            getSideRelations().stream())
        .toList();
  }

  List<ShadowRelation.Member> getMembers() {
    return getRelations().stream().flatMap(relation -> relation.members().stream()).toList();
  }

  List<String> getLiveNames() {
    return getMembers().stream().map(ShadowRelation.Member::liveName).toList();
  }
}
