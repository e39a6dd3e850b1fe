package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.startScript;
import static org.rowship.replication.Fixtures.waitUntilBlocked;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.TombstoneStore;
import org.rowship.testing.TestCluster;

/** The agent and a local insert exclude each other from an absent key, and from no other. */
final class KeyLockIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "item: {}",
          """
          CREATE TYPE state AS ENUM ('new?');
          CREATE TABLE item (id int PRIMARY KEY, name varchar(3) NOT NULL DEFAULT 'a', state state NOT NULL DEFAULT 'new?',
            due date NOT NULL DEFAULT now(), opens time NOT NULL DEFAULT now(), tags int[] NOT NULL DEFAULT '{}',
            code uuid NOT NULL DEFAULT gen_random_uuid(), data jsonb NOT NULL DEFAULT '{}', is_paid bool NOT NULL DEFAULT false,
            line int GENERATED ALWAYS AS IDENTITY, location point);
          COMMENT ON SEQUENCE item_line_seq IS 'rowship: local';
          CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END';
          """);

  /** The application's plans are cached before the DDL changes how keys are locked. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          100 | SELECT | SELECT
          200 | ALTER TABLE item ADD CONSTRAINT named CHECK (name <> '') | ALTER TABLE item DROP CONSTRAINT named
          300 | CREATE INDEX ratio ON item ((1 / length(name))) | DROP INDEX ratio
          400 | CREATE TRIGGER audit AFTER INSERT ON item EXECUTE FUNCTION refuse_row(); ALTER TABLE item ENABLE REPLICA TRIGGER audit | DROP TRIGGER audit ON item
          """)
  void insertAndAgentWaitForEachOther(int key, String ddl, String undo) throws Exception {
    String insert = "INSERT INTO item (id) VALUES (%s)";
    try (Connection application = cluster.connect("head");
        Connection agent =
            new Database(cluster.getOffice("head").getServer().getAdminUrl()).connect()) {
      Sql.execute(application, insert.formatted(key + 1));
      cluster.execute("head", ddl);
      Sql.execute(agent, "SET session_replication_role = replica; SET lock_timeout = '1s'");
      int tableId =
          (int)
              cluster.queryLong(
                  "head",
                  "SELECT table_id FROM rowship.replicated_table WHERE relation = 'public.item'::regclass");
      SchemaVersion schemaVersion =
          CatalogReader.readCatalog(agent).getTable(tableId).schemaVersion();
      TombstoneStore tombstones = new TombstoneStore(agent, schemaVersion);
      byte[] image =
          Sql.queryOne(agent, "SELECT record_send(ROW(?::int8))", row -> row.getBytes(1), key);
      List<Change> delete =
          List.of(
              new Change(
                  new RowKey(tableId, image),
                  schemaVersion.id(),
                  null,
                  new Stamp(new ChangeId(1, 1), 7, 0, 0, 0),
                  ChangeId.NONE));
      agent.setAutoCommit(false);

      Sql.execute(application, "BEGIN; " + insert.formatted(key));
      assertThatThrownBy(() -> tombstones.lockKeys(delete)).hasMessageContaining("lock timeout");
      agent.rollback();
      Sql.execute(application, "ROLLBACK; BEGIN; " + insert.formatted(key + 2));

      tombstones.lockKeys(delete);
      Sql.execute(application, insert.formatted(key + 3));
      Future<Boolean> blocked = startScript(application, insert.formatted(key));
      waitUntilBlocked(cluster, "head");
      tombstones.writeTombstones(delete);
      agent.commit();
      blocked.get();
      assertThat(Fixtures.queryLong(application, "SELECT _version FROM item WHERE id = " + key))
          .isEqualTo(8);
    } finally {
      cluster.execute("head", undo);
    }
  }

  @Test
  void publicationWaitsForAnInsertWithoutAPlaceholder() throws Exception {
    String publish =
        "SET lock_timeout = '1s'; CREATE PUBLICATION feed FOR TABLE item; DROP PUBLICATION feed";
    try (Connection open = beginTransaction(cluster, "head", "INSERT INTO item (id) VALUES (50)")) {
      assertThatThrownBy(() -> cluster.executeAsAdmin("head", publish))
          .hasMessageContaining("lock timeout");
      open.commit();
    }
    cluster.executeAsAdmin("head", publish.replace("1s", "0"));
  }

  @Test
  void serializableWritesOfDifferentKeysCommit() throws SQLException {
    String insert =
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO item (id) VALUES (%s)";
    // The second round re-inserts the keys.
    for (int round = 0; round < 2; round++) {
      try (Connection first = beginTransaction(cluster, "head", insert.formatted(1));
          Connection second = beginTransaction(cluster, "head", insert.formatted(2))) {
        Sql.execute(first, "INSERT INTO item (id) VALUES (3)");
        Sql.execute(second, "INSERT INTO item (id) VALUES (4)");
        first.commit();
        second.commit();
      }
      assertThat(cluster.queryLong("head", "SELECT sum(_version) FROM item WHERE id < 5"))
          .isEqualTo(4 + 8L * round);
      cluster.execute("head", "DELETE FROM item WHERE id < 5");
    }
  }
}
