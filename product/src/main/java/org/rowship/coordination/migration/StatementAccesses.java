package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.platform.database.Sql;

/**
 * Resolves the {@link CodeAccesses} of a statement, and of the functions, views and triggers that
 * it can reach. Unlike the access statistics, the result does not depend on an office's rows.
 */
final class StatementAccesses {
  private final Connection connection;

  /** The replicated tables, as an SQL array. */
  private final String tableOids;

  /** The check of an absent parent fails by itself, so only the head office refuses such checks. */
  private final boolean isReplay;

  private final Set<String> visitedSources = new HashSet<>();
  private boolean readsReplicatedRows;
  private boolean writesLocalTable;
  private boolean hasImplicitScans;
  private boolean hasUnknownReads;

  /** A row of {@code rowship.resolve_relation}. */
  private record ResolvedRelation(
      boolean isRowSource,
      boolean isLocal,
      boolean isReferenced,
      boolean isReferencing,
      String viewQuery,
      List<String> triggerFunctions) {}

  /** Runs with the script's role and search path, after {@code statement}. */
  StatementAccesses(Connection connection, String tableOids, String statement, boolean isReplay)
      throws SQLException {
    this.isReplay = isReplay;
    this.connection = connection;
    this.tableOids = tableOids;
    addSource(statement);
  }

  /**
   * {@code hasScanned} means that the statement has scanned a replicated table. That is no read if
   * DDL or a foreign key check explains it.
   */
  boolean readsReplicatedRows(boolean hasScanned) {
    return readsReplicatedRows || (hasScanned && (hasUnknownReads || !hasImplicitScans));
  }

  boolean writesLocalTable() {
    return writesLocalTable;
  }

  private void addSource(String source) throws SQLException {
    if (!visitedSources.add(source)) {
      return;
    }
    CodeAccesses accesses = new CodeAccesses(source);
    for (CodeAccesses.Relation target : accesses.getDdlTargets()) {
      List<ResolvedRelation> relations = resolveRelation(target, 0);
      hasImplicitScans |= relations.isEmpty();
      for (ResolvedRelation relation : relations) {
        hasImplicitScans |=
            relation.isRowSource() || relation.isReferenced() || relation.isReferencing();
      }
    }
    hasUnknownReads |= accesses.hasComputedSql();
    for (CodeAccesses.Relation read : accesses.getReads()) {
      List<ResolvedRelation> relations = resolveRelation(read, 0);
      hasUnknownReads |= relations.isEmpty();
      for (ResolvedRelation relation : relations) {
        readsReplicatedRows |= relation.isRowSource();
        addSource(relation.viewQuery());
      }
    }
    for (CodeAccesses.Write write : accesses.getWrites()) {
      List<ResolvedRelation> relations = resolveRelation(write.target(), write.eventMask());
      writesLocalTable |= relations.isEmpty();
      for (ResolvedRelation relation : relations) {
        writesLocalTable |= relation.isLocal();
        hasImplicitScans |= relation.isReferenced() && write.eventMask() != CodeAccesses.INSERT;
        hasImplicitScans |= relation.isReferencing() && isReplay;
        addFunctions(relation.triggerFunctions());
      }
    }
    addFunctions(accesses.getCalledNames());
  }

  private void addFunctions(Collection<String> names) throws SQLException {
    if (names.isEmpty()) {
      return;
    }
    List<String> sources = new ArrayList<>();
    Sql.forEachRow(
        connection,
        "SELECT * FROM rowship.list_function_sources(?::pg_catalog.name[])",
        row -> {
          if (row.getBoolean("is_sql")) {
            sources.add(row.getString("source"));
          } else {
            hasUnknownReads = true;
          }
        },
        (Object) names.toArray(String[]::new));
    for (String source : sources) {
      addSource(source);
    }
  }

  private List<ResolvedRelation> resolveRelation(CodeAccesses.Relation relation, int eventMask)
      throws SQLException {
    return Sql.query(
        connection,
        "SELECT * FROM rowship.resolve_relation(?::pg_catalog.name, ?::pg_catalog.name, pg_catalog.current_schemas(true), ?, ?::pg_catalog.oid[])",
        row ->
            new ResolvedRelation(
                row.getBoolean(1),
                row.getBoolean(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getString(5),
                Sql.getStrings(row, 6)),
        relation.schema(),
        relation.name(),
        eventMask,
        tableOids);
  }
}
