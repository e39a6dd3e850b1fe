package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.segment.SnapshotEstimate;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.testing.TestCluster;

/** A user or a migration can alter a table while it is repacked. */
class RepackDdlIT {
  /** The names contain a format specifier and a JDBC placeholder. */
  private static final String TABLE = "\"item %s?\"";

  private static final String SCHEMA =
      """
      CREATE TABLE "item %s?" (id bigint PRIMARY KEY, "label %s?" text, edit_count int NOT NULL);
      CREATE INDEX ON "item %s?" ("label %s?");
      CREATE TABLE other (id bigint PRIMARY KEY);
      CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        NEW.edit_count := NEW.edit_count + 1;
        RETURN NEW;
      END $$;
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "'" + TABLE + "': {}\nother: {}", SCHEMA)
          .withSeed("INSERT INTO " + TABLE + " SELECT i, 'a', 0 FROM generate_series(1, 120000) i");

  @Test
  void replicaTriggerThatIsAddedDuringARepackChangesNoRow() throws Exception {
    Database database =
        OfficeDirectory.open(cluster.getOffice("head").getDirectory()).getDatabase();
    try (Connection connection = database.connect();
        TaskGroup tasks = new TaskGroup()) {
      CatalogCache catalogs = new CatalogCache(connection);
      SnapshotEstimate estimate =
          SnapshotSampler.estimateSnapshot(
              connection, catalogs.get(), VersionVector.of(new ChangeId(1, 1)));
      cluster.execute(
          "head",
          "CREATE TRIGGER count_edit BEFORE UPDATE ON "
              + TABLE
              + " FOR EACH ROW EXECUTE FUNCTION count_edit(); ALTER TABLE "
              + TABLE
              + " ENABLE ALWAYS TRIGGER count_edit");
      long byteCount = queryTableSize();
      new Repacker(database, catalogs, tasks).repackTables(estimate, () -> false);
      assertThat(cluster.queryLong("head", "SELECT sum(edit_count) FROM " + TABLE)).isZero();

      cluster.execute("head", "DROP TRIGGER count_edit ON " + TABLE);
      new Repacker(database, new CatalogCache(connection), tasks)
          .repackTables(estimate, () -> false);
      assertThat(queryTableSize()).isGreaterThan(byteCount * 3 / 2);
    }
  }

  @Test
  void fillfactorThatIsSetDuringARepackIsKept() throws Exception {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      Fillfactors.setTemporarily(connection, "public.other", 46);
      cluster.execute("head", "ALTER TABLE other SET (fillfactor = 70)");
      Fillfactors.restoreOriginals(connection);
      assertThat(queryOptions()).isEqualTo("{fillfactor=70}");

      // The original of an interrupted repack is stale too.
      Fillfactors.setTemporarily(connection, "public.other", 46);
      cluster.execute("head", "ALTER TABLE other SET (fillfactor = 80)");
      Fillfactors.setTemporarily(connection, "public.other", 47);
      Fillfactors.setTemporarily(connection, "public.other", 48);
      Fillfactors.restoreOriginals(connection);
      assertThat(queryOptions()).isEqualTo("{fillfactor=80}");
      assertThat(
              Sql.queryBoolean(connection, "SELECT count(*) = 0 FROM rowship.original_fillfactor"))
          .isTrue();
    }
  }

  private static long queryTableSize() throws Exception {
    return cluster.queryLong("head", "SELECT pg_relation_size(?::regclass)", TABLE);
  }

  private static String queryOptions() throws Exception {
    return cluster.queryString(
        "head", "SELECT reloptions FROM pg_class WHERE oid = 'other'::regclass");
  }
}
