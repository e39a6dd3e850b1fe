package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Which delete triggers get the condition that hides the removal of a row that can return. */
class TriggerPairIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "parcel: {}", "CREATE TABLE parcel (id int PRIMARY KEY)");

  /** The arguments are the bodies of the two triggers, and whether the second sees a removal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          PERFORM add_entry(NEW.id) @ PERFORM remove_entry(OLD.id) @ true
          INSERT INTO entry VALUES (NEW.id) @ /* Update parcel, set note. */ DELETE FROM entry @ true
          INSERT INTO entry VALUES (NEW.id) @ RAISE NOTICE 'update parcel'; UPDATE public."entry" e SET id = 0 @ true
          INSERT INTO entry VALUES (NEW.id) @ EXECUTE format('DELETE FROM %I', 'entry') @ true
          EXECUTE format('INSERT INTO %s_copy VALUES (1)', TG_RELNAME) @ EXECUTE format('DELETE FROM %s_copy', TG_RELNAME) @ true
          PERFORM write_audit() @ PERFORM write_audit() @ true
          PERFORM write_audit() @ PERFORM write_audit(); DELETE FROM bilješka @ false
          PERFORM write_audit() @ PERFORM write_audit(); DELETE FROM "Local Note" @ false
          PERFORM write_audit() @ PERFORM write_audit(); EXECUTE format('DELETE FROM %I', 'note') @ false
          PERFORM write_audit() @ PERFORM write_audit(); EXECUTE 'DELETE FROM ' || TG_RELNAME || '_note' @ false
          PERFORM write_audit() @ PERFORM write_audit(); IF remove_entry(OLD.id) IS NULL THEN END IF @ false
          INSERT INTO public.record DEFAULT VALUES @ DELETE FROM crm.record @ false
          INSERT INTO crm.record DEFAULT VALUES @ DELETE FROM "crm".record @ true
          INSERT INTO public.record DEFAULT VALUES @ DELETE FROM record @ true
          INSERT INTO record DEFAULT VALUES @ DELETE FROM public.record @ true
          INSERT INTO record DEFAULT VALUES @ DELETE FROM crm.record @ false
          INSERT INTO crm.record DEFAULT VALUES @ DELETE FROM record @ false
          INSERT INTO crm.office DEFAULT VALUES @ DELETE FROM office @ true
          INSERT INTO crm.record DEFAULT VALUES @ PERFORM remove_record() @ true
          INSERT INTO record DEFAULT VALUES @ PERFORM remove_record() @ false
          INSERT INTO public.record DEFAULT VALUES @ EXECUTE format('DELETE FROM %I', 'record') @ true
          INSERT INTO crm.record DEFAULT VALUES @ EXECUTE format('DELETE FROM %s', 'crm.record') @ true
          INSERT INTO record DEFAULT VALUES @ EXECUTE format('DELETE FROM %I.%I', 'crm', 'record') @ false
          PERFORM write_audit() FROM note @ PERFORM write_audit(); DELETE FROM note @ false
          """)
  void deleteTriggerSeesARemovalOnlyIfInsertsUndoItsWrites(
      String insertBody, String deleteBody, boolean seesRemoval) throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          """
          CREATE SCHEMA crm; CREATE TABLE crm.record (); CREATE TABLE record ();
          CREATE FUNCTION remove_record() RETURNS void LANGUAGE sql SET search_path = "$user", crm, public AS 'DELETE FROM record';
          CREATE TABLE crm.office (); CREATE TABLE audit (); CREATE TABLE note ();
          CREATE TABLE entry (id int); CREATE TABLE bilješka (); CREATE TABLE "Local Note" ();
          CREATE FUNCTION add_entry(int) RETURNS void LANGUAGE sql AS 'INSERT INTO entry VALUES ($1)';
          CREATE FUNCTION remove_entry(int) RETURNS void LANGUAGE sql BEGIN ATOMIC DELETE FROM entry WHERE id = $1; END;
          """);
      Sql.execute(
          connection,
          """
          CREATE FUNCTION write_audit() RETURNS void LANGUAGE sql AS 'INSERT INTO audit DEFAULT VALUES';
          CREATE FUNCTION on_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
          CREATE FUNCTION on_delete() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
          CREATE TRIGGER on_insert AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION on_insert();
          CREATE TRIGGER on_delete AFTER DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION on_delete();
          SET LOCAL standard_conforming_strings = off;
          ALTER TABLE parcel ENABLE ALWAYS TRIGGER on_insert, ENABLE ALWAYS TRIGGER on_delete
          """
              .formatted(insertBody, deleteBody));
      assertThat(
              Sql.queryBoolean(
                  connection, "SELECT tgqual IS NULL FROM pg_trigger WHERE tgname = 'on_delete'"))
          .isEqualTo(seesRemoval);
      connection.rollback();
    }
  }
}
