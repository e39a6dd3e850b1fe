package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** A backlog with busy rows is written ahead, and its replica triggers still fire in order. */
@Timeout(300)
class QueuedUpdateIT {
  private static final List<String> OFFICES = List.of("head", "depot");
  private static final String HAS_WRITTEN_AHEAD =
      "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock' AND NOT granted)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "parcel: {}\ntotal: {}\nvehicle: {}\nlabel: {}",
              """
              CREATE TABLE vehicle (id int PRIMARY KEY, code int UNIQUE, value int);
              CREATE TABLE parcel (id bigint PRIMARY KEY DEFAULT rowship.next_key(), code int REFERENCES vehicle, value int);
              CREATE TABLE total (id int, code int, value int, PRIMARY KEY (id, code)) PARTITION BY HASH (id);
              CREATE TABLE total_0 PARTITION OF total FOR VALUES WITH (MODULUS 2, REMAINDER 0);
              CREATE TABLE total_1 PARTITION OF total FOR VALUES WITH (MODULUS 2, REMAINDER 1);
              CREATE TABLE label (id int PRIMARY KEY);
              CREATE TABLE audit (position int, entry text, is_queued boolean);
              CREATE INDEX ON audit (position);
              CREATE TABLE pause (); CREATE SEQUENCE call_count; COMMENT ON SEQUENCE call_count IS 'rowship: local';
              GRANT ALL ON audit, pause, call_count TO PUBLIC;
              CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE stack text; BEGIN
                WHILE EXISTS (SELECT FROM public.pause) LOOP PERFORM pg_sleep(0.02); END LOOP;
                PERFORM nextval('public.call_count');
                GET DIAGNOSTICS stack = PG_CONTEXT;
                -- The position is right only if the trigger sees what all earlier ones wrote.
                INSERT INTO public.audit VALUES ((SELECT coalesce(max(position), 0) + 1 FROM public.audit),
                  concat_ws(' ', TG_TABLE_NAME, TG_OP, OLD.id, OLD.code, OLD.value, NEW.id, NEW.code, NEW.value), stack ~ 'run_queued_update');
                RETURN NULL;
              END $$;
              CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION record_change();
              CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON total FOR EACH ROW EXECUTE FUNCTION record_change();
              CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON vehicle FOR EACH ROW EXECUTE FUNCTION record_change();
              ALTER TABLE parcel ENABLE ALWAYS TRIGGER record_change;
              ALTER TABLE total ENABLE ALWAYS TRIGGER record_change;
              ALTER TABLE vehicle ENABLE ALWAYS TRIGGER record_change;
              """)
          .withSeed(
              """
              INSERT INTO vehicle SELECT n, n, 0 FROM generate_series(0, 60) n;
              INSERT INTO total VALUES (1, 1, 0), (2, 1, 0), (3, 1, 0)""")
          .withOtherPostgres("head");

  @AfterEach
  void dropTestFunctions() throws SQLException {
    cluster.execute("head", "DELETE FROM pause");
    for (String office : OFFICES) {
      cluster.execute(office, "DROP FUNCTION IF EXISTS extra_function CASCADE");
    }
  }

  /** More vehicles repeat than have an address, and some change their unique value or return. */
  @Test
  void auditOfBusyRowsEqualsThatOfTheOrigin() throws Exception {
    applyBacklog(
        "SELECT",
        """
        UPDATE total SET value = value + 1 WHERE id = 1 + n % 3;
        UPDATE vehicle SET value = value + 1, code = CASE WHEN n % 397 = 0 THEN -code ELSE code END WHERE id = 1 + n % 50;
        IF n % 613 = 0 THEN DELETE FROM total WHERE id = 2; INSERT INTO total VALUES (2, 1, 0); END IF;
        """);
    assertAuditsEqual("");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM audit WHERE is_queued"))
        .isPositive();
  }

  /** The head office's version outranks each of the depot's, so no update finds its base. */
  @Test
  void busyRowWithAConflictLeavesTheOtherChangesInOrder() throws Exception {
    applyBacklog(
        "DO 'BEGIN FOR n IN 1..2000 LOOP UPDATE vehicle SET value = -n WHERE id = 60; END LOOP; END'",
        "UPDATE vehicle SET value = n WHERE id = 60;");
    assertAuditsEqual("parcel");
    assertThat(cluster.queryLong("head", "SELECT value FROM vehicle WHERE id = 60"))
        .isEqualTo(-2000);
    assertThat(
            cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict WHERE state = 'open'"))
        .isEqualTo(1);
    assertThat(
            cluster.queryLong(
                "head", "SELECT last_value - (SELECT count(*) FROM audit) FROM call_count"))
        .as("triggers that were rolled back")
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRIGGER extra AFTER UPDATE ON total FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION extra_function() | true",
        "TRIGGER extra AFTER UPDATE ON total FOR EACH ROW EXECUTE FUNCTION extra_function() | PG_TRIGGER_DEPTH() = 1",
        "CONSTRAINT TRIGGER extra AFTER UPDATE ON total INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION extra_function() | true"
      })
  void triggerThatCouldTellPreventsQueuedUpdates(String definition) throws Exception {
    createExtraTrigger(
        definition.substring(0, definition.indexOf('|')),
        "INSERT INTO public.audit SELECT -1, 'extra' WHERE "
            + definition.substring(definition.indexOf('|') + 1));
    // Behind two live batches, no batch with a shared key writes ahead until they end.
    applyBacklog(
        "SELECT",
        "UPDATE total SET value = value + 1 WHERE id = 1;",
        HAS_WRITTEN_AHEAD
            + " OR (SELECT count(DISTINCT pid) FROM pg_locks WHERE relation = 'parcel'::regclass) >= 4");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM audit WHERE entry = 'extra'"))
        .isEqualTo(1500);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM audit WHERE is_queued")).isZero();
  }

  @Test
  void triggerOfAQueuedUpdateCannotWriteAReplicatedTable() throws Exception {
    createExtraTrigger(
        "TRIGGER extra AFTER UPDATE ON total FOR EACH ROW EXECUTE FUNCTION extra_function()",
        """
        GET DIAGNOSTICS stack = PG_CONTEXT;
        IF stack ~ 'run_queued_update' THEN INSERT INTO public.label VALUES (NEW.value); END IF""");
    applyBacklog("SELECT", "UPDATE total SET value = value + 1 WHERE id = 1;");
    assertAuditsEqual("");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM label")).isZero();
    assertThat(
            cluster.queryLong(
                "head", "SELECT last_value - (SELECT count(*) FROM audit) FROM call_count"))
        .as("triggers that were rolled back")
        .isPositive();
  }

  private static void createExtraTrigger(String definition, String statement) throws SQLException {
    cluster.waitUntilConverged();
    cluster.execute(
        "head",
        """
        CREATE FUNCTION extra_function() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE stack text; BEGIN %s; RETURN NULL; END $$;
        CREATE %s; ALTER TABLE total ENABLE REPLICA TRIGGER extra
        """
            .formatted(statement, definition));
  }

  private static void applyBacklog(String headEdit, String busyUpdates) throws Exception {
    applyBacklog(headEdit, busyUpdates, HAS_WRITTEN_AHEAD);
  }

  /**
   * Each of the depot's transactions inserts three parcels and then runs {@code busyUpdates}. The
   * head office's first trigger pauses until {@code resumeCondition} holds.
   */
  private static void applyBacklog(String headEdit, String busyUpdates, String resumeCondition)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", headEdit);
    for (String office : OFFICES) {
      cluster.execute(office, "TRUNCATE audit; SELECT setval('call_count', 1, false)");
    }
    cluster.execute(
        "depot",
        """
        DO $$ BEGIN FOR n IN 1..1500 LOOP
          SET LOCAL synchronous_commit = off;
          INSERT INTO parcel (code, value) SELECT 0, generate_series(1, 3); %s COMMIT;
        END LOOP; END $$
        """
            .formatted(busyUpdates));
    cluster.execute("head", "INSERT INTO pause DEFAULT VALUES");
    cluster.healLink("depot");
    cluster.waitUntilValue("head", "SELECT (" + resumeCondition + ")::int", 1);
    cluster.execute("head", "DELETE FROM pause");
    cluster.waitUntilConverged();
  }

  private static void assertAuditsEqual(String tablePrefix) throws SQLException {
    String query =
        "SELECT entry FROM audit WHERE entry LIKE '" + tablePrefix + "%' ORDER BY position";
    assertThat(cluster.queryStrings("head", query))
        .hasSizeGreaterThanOrEqualTo(4500)
        .isEqualTo(cluster.queryStrings("depot", query));
  }
}
