package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;

/**
 * The definition of one table's shadow. It is read again under the final lock, where any DDL that
 * makes the shadow unusable yields an unequal value.
 *
 * @param members the table and its partitions, parents first
 */
record ShadowRelation(List<Member> members, List<Index> indexes) {
  /** A partitioned shadow needs only the index that {@code ON CONFLICT} infers. */
  private static final String INDEXES =
      """
      SELECT rowship.get_shadow_name(indrelid), definition, coalesce(spcname, ''), indisunique, indisprimary, c.relkind = 'I',
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conindid = index_oid AND contype <> 'f' AND indisexclusion),
        'index_' || index_oid
      FROM rowship.get_table_tree(?::regclass) member, rowship.describe_indexes(member) JOIN pg_index ON indexrelid = index_oid
        JOIN pg_class c ON c.oid = index_oid LEFT JOIN pg_tablespace s ON s.oid = c.reltablespace
      WHERE c.relkind = 'i' OR indisprimary AND NOT c.relispartition ORDER BY indnatts DESC, indisprimary, index_oid
      """;

  record Member(
      String liveName, String shadowName, boolean hasFiles, String ddl, String writableColumns) {
    /** Returns the statement that copies the live rows, which have the alias {@code t}. */
    String getCopyStatement() {
      return "INSERT INTO %1$s (%2$s) SELECT %2$s FROM %3$s t"
          .formatted(shadowName, writableColumns, liveName);
    }
  }

  record Index(
      String shadowName,
      String definition,
      String tablespace,
      boolean isUnique,
      boolean isPrimary,
      boolean isPartitioned,
      @Nullable String exclusionConstraint,
      String name) {
    /**
     * {@code ADD PRIMARY KEY} would wait for a dump, and {@code CREATE UNIQUE INDEX} does not.
     * Concurrent builds could choose the same default name.
     */
    String getDdl() {
      // The runs of each worker's sort fit the processor's cache.
      return "SELECT set_config('default_tablespace', %s, true)"
              .formatted(Sql.quoteLiteral(tablespace))
          + (definition.startsWith(" USING btree")
              ? ", set_config('maintenance_work_mem', '16MB', true)"
              : "")
          + (exclusionConstraint != null
              ? "; ALTER TABLE "
                  + shadowName
                  + " ADD CONSTRAINT "
                  + name
                  + " "
                  + exclusionConstraint.replaceFirst(" DEFERRABLE( INITIALLY DEFERRED)?$", "")
              : "; CREATE "
                  + (isUnique ? "UNIQUE " : "")
                  + "INDEX "
                  + name
                  + " ON "
                  + shadowName
                  + definition);
    }
  }

  static ShadowRelation read(Connection connection, String liveName) throws SQLException {
    return ApplicationSettings.callWithFixedSettings(
        connection, fixed -> readQualified(fixed, liveName));
  }

  private static ShadowRelation readQualified(Connection connection, String liveName)
      throws SQLException {
    return new ShadowRelation(
        Sql.query(
            connection,
            Sql.readScript("shadow_definition.sql"),
            row ->
                new Member(
                    row.getString(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getString(5)),
            liveName),
        Sql.query(
            connection,
            INDEXES,
            row ->
                new Index(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    row.getString(7),
                    row.getString(8)),
            liveName));
  }

  /** Creates the shadow of {@code liveName}, empty and without indexes. */
  static ShadowRelation create(Connection connection, String liveName) throws SQLException {
    ShadowRelation relation = read(connection, liveName);
    for (Member member : relation.members) {
      Sql.execute(connection, "SET default_tablespace = ''; " + member.ddl);
    }
    return relation;
  }

  /** PostgreSQL would otherwise use one worker for each 32 MB of sort memory. */
  void enableParallelBuilds(Connection connection) throws SQLException {
    for (Member leaf : getLeaves()) {
      if (Sql.queryBoolean(
          connection,
          "SELECT pg_relation_size(?::regclass) > pg_size_bytes('64MB')",
          leaf.shadowName)) {
        Sql.execute(connection, "ALTER TABLE " + leaf.shadowName + " SET (parallel_workers = 3)");
      }
    }
  }

  void exchangeFiles(Connection connection) throws SQLException {
    for (Member leaf : getLeaves()) {
      Sql.forEachRow(
          connection, "SELECT rowship.exchange_files(?::regclass)", row -> {}, leaf.liveName);
    }
  }

  List<String> getLiveNames() {
    return members.stream().map(Member::liveName).toList();
  }

  Member getRoot() {
    return members.get(0);
  }

  List<Member> getLeaves() {
    return members.stream().filter(Member::hasFiles).toList();
  }
}
