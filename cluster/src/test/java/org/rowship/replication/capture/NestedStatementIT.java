package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** A trigger's statement is captured before the statement that fired it, but ships after it. */
class NestedStatementIT {
  private static final String SCHEMA =
      """
      CREATE TABLE rate (id int PRIMARY KEY, route int UNIQUE, body text);
      CREATE TABLE stop (id int PRIMARY KEY, rate_id int REFERENCES rate ON DELETE CASCADE, route int UNIQUE);
      CREATE TABLE leg (id int PRIMARY KEY, route int, UNIQUE (id, route)) PARTITION BY RANGE (id);
      CREATE TABLE leg_low PARTITION OF leg FOR VALUES FROM (0) TO (10); CREATE TABLE leg_high PARTITION OF leg DEFAULT;
      CREATE TABLE stock (id int PRIMARY KEY, quantity int);
      CREATE TABLE node (id int PRIMARY KEY, route int UNIQUE, parent_id int REFERENCES node ON DELETE CASCADE);
      CREATE TABLE slot (id int, route int, region int DEFAULT 0, PRIMARY KEY (id, region), UNIQUE (route, region)) PARTITION BY LIST (region);
      CREATE TABLE slot_default PARTITION OF slot DEFAULT;
      CREATE TABLE audit (position serial, entry text);
      CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.audit (entry) VALUES (concat(left(TG_OP, 1), coalesce(NEW.id, OLD.id))); RETURN NULL; END $$;
      -- Runs the statement in the setting that is named after the event, and not for that statement's own rows.
      CREATE FUNCTION run_nested() RETURNS trigger LANGUAGE plpgsql AS $$
      DECLARE
        name text := concat_ws('_', 'nested.' || TG_WHEN, TG_OP);
        statement text := current_setting(name, true);
      BEGIN
        IF statement <> '' THEN
          PERFORM set_config(name, '', true); EXECUTE statement USING coalesce(NEW.id, OLD.id); PERFORM set_config(name, statement, true);
        END IF;
        RETURN coalesce(NEW, OLD);
      END $$;
      DO $$ DECLARE name text; BEGIN FOREACH name IN ARRAY '{rate,stop,leg,stock,node,slot}'::text[] LOOP EXECUTE format('
        CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION record_change();
        ALTER TABLE %1$s ENABLE REPLICA TRIGGER audit;
        CREATE TRIGGER before_row BEFORE INSERT OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION run_nested();
        CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION run_nested()', name);
      END LOOP; END $$
      """;

  private static final String DELETE_INSERTED_STOCK =
      "SET nested.after_insert = 'DELETE FROM stock WHERE id = $1';";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "rate: {}\nstop: {}\nleg: {}\nnode: {}\nslot: {}\nstock: {token: true}",
          SCHEMA);

  @BeforeEach
  void resetTables() throws SQLException {
    cluster.execute(
        "depot",
        """
        DELETE FROM rate; DELETE FROM leg;
        INSERT INTO rate VALUES (1, 1), (2, 2), (3, 3); INSERT INTO stop VALUES (7, 3, 7); INSERT INTO leg VALUES (4), (5);
        DELETE FROM node; DELETE FROM slot; INSERT INTO node VALUES (1, 1), (2, 2); INSERT INTO slot VALUES (1, 1), (2, 2)
        """);
    clearAudit();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          after_insert  | DELETE FROM rate WHERE id = 1                   | INSERT INTO rate VALUES (9)                     | I9 D1
          after_delete  | UPDATE rate SET route = 1 WHERE id = 2          | DELETE FROM rate WHERE id = 1                   | D1 U2
          after_delete  | DELETE FROM rate WHERE id = 2                   | DELETE FROM rate WHERE id = 1                   | D1 D2
          after_delete  | INSERT INTO rate VALUES (10 + $1, 3 - $1)       | DELETE FROM rate WHERE id < 3                   | D1 D2 I11 I12
          before_delete | UPDATE rate SET route = 9 WHERE id = 2          | DELETE FROM rate WHERE id = 1                   | U2 D1
          after_update  | INSERT INTO rate VALUES (20)                    | UPDATE rate SET id = 9 WHERE id = 1             | D1 I9 I20
          after_delete  | INSERT INTO stop SELECT 8, 1, 7 WHERE $1 = 7    | DELETE FROM rate WHERE id = 3                   | D3 D7 I8
          after_delete  | INSERT INTO rate VALUES (20)                    | UPDATE leg SET id = 14 WHERE id = 4             | D4 I14 I20
          after_update  | INSERT INTO rate VALUES (20)                    | UPDATE leg SET id = 6 WHERE id = 4              | D4 I6 I20
          after_insert  | UPDATE rate SET body = 1 WHERE id = 2           | WITH d AS (DELETE FROM rate WHERE id = 1 RETURNING route) INSERT INTO rate SELECT 9, route FROM d | D1 I9 U2
          """)
  void changesArriveInTheOrderOfTheirWrites(
      String event, String nested, String statement, String expectedAudit) throws Exception {
    cluster.execute("depot", "SET nested.%s = '%s'; %s".formatted(event, nested, statement));
    assertAudit(expectedAudit);
  }

  /** No statement is nested, but the write that reuses the value is captured before the delete. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH d AS (DELETE FROM node WHERE id = 1 RETURNING route) UPDATE node SET route = d.route FROM d WHERE id = 2     | D1 U2
          WITH d AS (DELETE FROM rate WHERE id = 1 RETURNING route) INSERT INTO rate SELECT 9, route FROM d LIMIT 1         | D1 I9
          WITH d AS (DELETE FROM slot WHERE id = 1 RETURNING route) UPDATE slot SET route = (TABLE d LIMIT 1) WHERE id = 2  | D1 U2
          SET enable_seqscan = off; SET enable_bitmapscan = off; UPDATE rate SET id = 16 - 7 * id, route = id - 1 WHERE id < 3 | D1 I9 U2
          WITH u AS (UPDATE rate SET id = 8, route = 8 WHERE id = 1 RETURNING 1) INSERT INTO rate SELECT 9, 1 FROM u LIMIT 1 | D1 I8 I9
          """)
  void deletePrecedesTheLaterWritesOfItsStatement(String statement, String expectedAudit)
      throws Exception {
    // The eviction of row 1 would look like its delete, so it must outrank the other rows.
    cluster.execute(
        "depot",
        "SET rowship.force_edit = on;"
            + "UPDATE node SET id = 1 WHERE id = 1; UPDATE rate SET id = 1 WHERE id = 1; UPDATE slot SET id = 1 WHERE id = 1;"
                .repeat(30));
    clearAudit();
    cluster.execute("depot", statement);
    assertAudit(expectedAudit);
  }

  private static void assertAudit(String expectedAudit) throws SQLException {
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryString(
                "head", "SELECT string_agg(entry, ' ' ORDER BY position) FROM audit"))
        .isEqualTo(expectedAudit);
  }

  @ParameterizedTest
  @CsvSource({"after_update, UPDATE rate SET route = NULL, U", "after_delete, DELETE FROM rate, D"})
  void largeTransactionFreesUniqueValuesBeforeItsTriggersUseThem(
      String event, String statement, String operation) throws Exception {
    cluster.execute("depot", "INSERT INTO rate SELECT n, n FROM generate_series(101, 5100) n");
    clearAudit();
    cluster.execute(
        "depot",
        "SET nested.%s = 'INSERT INTO rate VALUES (-$1, $1)'; %s WHERE id > 100"
            .formatted(event, statement));
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryString(
                "head", "SELECT string_agg(left(entry, 1), '' ORDER BY position) FROM audit"))
        .isEqualTo(operation.repeat(5000) + "I".repeat(5000));
  }

  /** Two copies of these rows exceed the agent's heap. */
  @Test
  void sortsLargeRowsInBoundedMemory() throws Exception {
    cluster.execute(
        "depot",
        """
        SET nested.after_insert = 'UPDATE rate SET route = 9 WHERE id = $1'; INSERT INTO rate VALUES (9); RESET ALL;
        INSERT INTO rate SELECT n, n, repeat(md5(n::text), 1 << 19) FROM generate_series(101, 116) n
        """);
    cluster.waitUntilValue(
        "head", "SELECT count(*) FROM rate WHERE body = repeat(md5(id::text), 1 << 19)", 16);
    assertThat(cluster.readAgentLog("depot")).doesNotContain("OutOfMemoryError");
  }

  /** Key 1 has a tombstone of the head office, which is also the first holder of other keys. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        DELETE_INSERTED_STOCK + "INSERT INTO stock VALUES (1)",
        DELETE_INSERTED_STOCK + "INSERT INTO stock VALUES (2)",
        "SET nested.after_insert = 'DELETE FROM stock'; INSERT INTO stock VALUES (1), (3)",
        "SET nested.after_insert = 'UPDATE stock SET quantity = 1; DELETE FROM stock'; INSERT INTO stock VALUES (2)",
        "SET nested.after_insert = 'UPDATE stock SET id = 3'; INSERT INTO stock VALUES (2)",
        "SET nested.before_insert = 'DELETE FROM stock WHERE id = $1'; INSERT INTO stock VALUES (2), (2)"
      })
  void deletingAnInsertedRowTakesNoToken(String script) throws Exception {
    cluster.execute("head", "CALL rowship.acquire_token('stock', '{\"id\": 1}', '100s')");
    cluster.execute("head", DELETE_INSERTED_STOCK + "INSERT INTO stock VALUES (1)");
    cluster.execute("depot", "CALL rowship.acquire_token('stock', '{\"id\": 3}', '100s')");
    cluster.waitUntilConverged();

    assertThatThrownBy(() -> cluster.execute("depot", script))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("RS001"));

    cluster.execute("depot", DELETE_INSERTED_STOCK + "INSERT INTO stock VALUES (3)");
    cluster.execute("depot", "INSERT INTO stock VALUES (3); DELETE FROM stock");
  }

  private static void clearAudit() throws SQLException {
    cluster.waitUntilConverged();
    cluster.execute("head", "TRUNCATE audit");
  }
}
