package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.testing.TestCluster;

/** A replica trigger that both maintains local data and cascades is refused. */
class MixedTriggerIT {
  private static final String CASCADE = "DELETE FROM note";
  private static final String CASCADE_REFUSAL = "deletes from note, which no insert trigger fills";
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
          """)
  void refusesToEnableIt(String insertBody, String deleteBody, String cause) throws Exception {
    createTriggers("parcel", insertBody, deleteBody);
    assertThatThrownBy(() -> cluster.execute("head", ENABLE.formatted("parcel")))
        .hasMessageContainingAll("on_delete on public.parcel " + cause, "function of their own");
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
