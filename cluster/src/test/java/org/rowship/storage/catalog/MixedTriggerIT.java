package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** A replica trigger that both maintains local data and cascades is refused. */
class MixedTriggerIT {
  private static final String CASCADE = "DELETE FROM note";
  private static final String CASCADE_REFUSAL = "deletes from note, which no insert trigger fills";
  private static final String CONDITION =
      "SELECT pg_get_triggerdef(oid) ~ 'skips_trigger.false' FROM pg_trigger WHERE tgname = 'on_delete'";
  private static final String ENABLE =
      "ALTER TABLE %s ENABLE ALWAYS TRIGGER on_insert, ENABLE ALWAYS TRIGGER on_delete";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "parcel: {}",
          """
          CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE crate (id int PRIMARY KEY);
          CREATE TABLE total (n int); CREATE TABLE entry (); CREATE TABLE note ()
          """);

  /** Without {@code insertBody}, both triggers have the delete trigger's function. */
  private static void createTriggers(String table, String insertBody, String deleteBody)
      throws Exception {
    cluster.execute(
        "head",
        """
        CREATE FUNCTION on_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %2$s; RETURN NULL; END $$;
        CREATE FUNCTION on_delete() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %3$s; RETURN NULL; END $$;
        CREATE TRIGGER on_insert AFTER INSERT ON %1$s FOR EACH ROW EXECUTE FUNCTION %4$s();
        CREATE TRIGGER on_delete AFTER DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION on_delete()
        """
            .formatted(
                table, insertBody, deleteBody, insertBody == null ? "on_delete" : "on_insert"));
  }

  @AfterEach
  void dropTriggers() throws Exception {
    cluster.execute("head", "DROP FUNCTION on_insert, on_delete CASCADE");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          @ IF TG_OP = 'INSERT' THEN INSERT INTO entry DEFAULT VALUES; ELSE DELETE FROM entry; DELETE FROM note; END IF @ deletes from note
          UPDATE total SET n = n + 1 @ UPDATE total SET n = n - 1; DELETE FROM note @ maintains total
          INSERT INTO entry DEFAULT VALUES @ DELETE FROM entry; UPDATE note SET id = NULL @ maintains entry
          @ INSERT INTO entry DEFAULT VALUES; UPDATE note SET parcel_id = NULL WHERE parcel_id = OLD.id @ updates note
          @ INSERT INTO entry DEFAULT VALUES; UPDATE public."note" n SET deleted_at = now() WHERE n.parcel_id = OLD.id @ updates note
          @ INSERT INTO entry DEFAULT VALUES; DECLARE k int := OLD.id; BEGIN UPDATE note SET is_orphan = true WHERE parcel_id = k; END @ updates note
          @ UPDATE note SET parcel_id = NEW.id WHERE parcel_id = OLD.id; UPDATE note SET parcel_id = 0 WHERE parcel_id = OLD.id @ updates note
          INSERT INTO note VALUES (NEW.id) @ UPDATE note SET parcel_id = NULL WHERE parcel_id = OLD.id @ updates note
          @ INSERT INTO entry DEFAULT VALUES; EXECUTE format('DELETE FROM public.%I WHERE id = $1', 'note') USING OLD.id @ deletes from note
          @ INSERT INTO entry DEFAULT VALUES; EXECUTE 'DELETE FROM ' || TG_ARGV[0] @ deletes from a table with a computed name
          @ INSERT INTO entry DEFAULT VALUES; EXECUTE format('UPDATE %I SET id = NULL WHERE id = $1', 'note') USING OLD.id @ updates note
          """)
  void refusesToEnableIt(String insertBody, String deleteBody, String cause) throws Exception {
    createTriggers("parcel", insertBody, deleteBody);
    assertThatThrownBy(() -> cluster.execute("head", ENABLE.formatted("parcel")))
        .hasMessageContainingAll("on_delete on public.parcel " + cause, "function of their own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IF TG_OP = 'INSERT' THEN UPDATE total SET n = n + 1; ELSE UPDATE total SET n = n - 1; END IF",
        "IF TG_OP = 'INSERT' THEN UPDATE total SET n = n + 1 WHERE k = NEW.id; ELSE UPDATE total SET n = n - 1 WHERE k = OLD.id AND n > 0; END IF",
        "UPDATE total SET n = n + coalesce(NEW.id, 0) - coalesce(OLD.id, 0)",
        "UPDATE total SET n = n - 1 WHERE k = OLD.id; INSERT INTO total VALUES (NEW.id, 1) ON CONFLICT (k) DO UPDATE SET n = total.n + 1",
        "DECLARE key int := coalesce(NEW.id, OLD.id); BEGIN UPDATE total SET is_stale = true WHERE k = key; END",
        "UPDATE total SET n = (SELECT count(*) FROM parcel)",
        "UPDATE total SET (n, s) = (n - 1, s - OLD.id) WHERE k = OLD.id; UPDATE total SET (n, s) = (n + 1, s + NEW.id) WHERE k = NEW.id",
        "UPDATE total SET a[OLD.id] = a[OLD.id] - 1; UPDATE total SET a[NEW.id] = a[NEW.id] + 1",
        "UPDATE total SET removed = removed + 1 WHERE k = OLD.id; UPDATE total SET added = added + 1 WHERE k = NEW.id",
        "DECLARE key int := OLD.id; BEGIN IF key IS NULL THEN key := NEW.id; END IF; UPDATE total SET is_stale = true WHERE k = key; END",
        "UPDATE total SET n = (SELECT max(id) FROM parcel WHERE id > 0) WHERE n = OLD.id; INSERT INTO total VALUES (NEW.id)",
        "EXECUTE format('DELETE FROM %I', TG_ARGV[0]); EXECUTE format('INSERT INTO %I SELECT $1', TG_ARGV[0]) USING NEW.id"
      })
  void totalOrCopySeesARemoval(String body) throws Exception {
    createTriggers("parcel", null, body);
    cluster.execute("head", ENABLE.formatted("parcel"));
    assertThat(cluster.queryStrings("head", CONDITION)).containsExactly("f");
  }

  @Test
  void cascadeFromAnEarlierReleaseDoesNotSeeARemoval() throws Exception {
    createTriggers(
        "parcel",
        null,
        "INSERT INTO entry DEFAULT VALUES; UPDATE note SET id = NULL WHERE id = OLD.id");
    // The event trigger does not refuse the agent, which replays old migrations and upgrades.
    cluster.execute("head", "SET application_name = rowship; " + ENABLE.formatted("parcel"));
    assertThat(cluster.queryStrings("head", CONDITION)).containsExactly("t");
  }

  @Test
  void acceptsAFunctionThatSkipsItsCascadeForARemoval() throws Exception {
    createTriggers(
        "parcel", null, "IF NOT rowship.is_internal_write() THEN DELETE FROM note; END IF");
    cluster.execute("head", ENABLE.formatted("parcel"));
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT tgenabled FROM pg_trigger WHERE tgname = 'on_delete' AND tgqual IS NULL"))
        .containsExactly("A");
  }

  @Test
  void refusesItInAMigration() throws Exception {
    createTriggers("parcel", null, CASCADE);
    cluster.applyMigration(ENABLE.formatted("parcel")).assertFailure(CASCADE_REFUSAL);
  }

  @Test
  void refusesToAddItsTable() throws Exception {
    createTriggers("crate", null, CASCADE);
    cluster.execute("head", ENABLE.formatted("crate"));
    cluster.runCommand("table", "add", "crate").assertFailure(CASCADE_REFUSAL);
  }

  @Test
  void reportsAnExistingOneWithoutBlockingOtherCommands() throws Exception {
    createTriggers("parcel", null, "NULL");
    cluster.execute("head", ENABLE.formatted("parcel"));
    cluster.execute(
        "head",
        "CREATE OR REPLACE FUNCTION on_delete() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM note; RETURN NULL; END'");
    cluster.execute("head", "ALTER TABLE parcel SET (fillfactor = 90)");
    assertThat(cluster.runCommand("doctor").stdout()).contains(CASCADE_REFUSAL);
  }
}
