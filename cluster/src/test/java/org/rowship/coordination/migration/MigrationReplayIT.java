package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The head office refuses a migration, or every other office can run it. */
final class MigrationReplayIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              """
              item: {}
              claim: {}
              scan: {}
              pickup: {}
              rate: {token: true, token_condition: "public.is_contract(kind)"}""",
              """
              CREATE SEQUENCE item_seq;
              CREATE TABLE item (id bigint PRIMARY KEY, weight int);
              CREATE DOMAIN amount AS int;
              CREATE TABLE reason (code text PRIMARY KEY);
              CREATE TABLE claim (id int PRIMARY KEY, total amount, reason text REFERENCES reason);
              CREATE TABLE archive (id bigint, weight int);
              CREATE TABLE scan_note (scan_id int);
              CREATE TABLE truck (id int PRIMARY KEY, plate varchar(10));
              CREATE TABLE scan (id int PRIMARY KEY, weight int, position bigint GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (id);
              COMMENT ON SEQUENCE scan_position_seq IS 'rowship: local';
              CREATE TABLE scan_default PARTITION OF scan DEFAULT;
              CREATE TABLE pickup (id int PRIMARY KEY) PARTITION BY RANGE (id);
              CREATE TABLE pickup_0 PARTITION OF pickup FOR VALUES FROM (0) TO (10);
              CREATE TABLE rate (id int PRIMARY KEY, kind text);
              CREATE FUNCTION get_contract_kind() RETURNS text IMMUTABLE RETURN 'contract';
              CREATE FUNCTION is_contract(kind text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE
                AS $$ BEGIN
                  IF kind = 'legacy' THEN RETURN (SELECT count(*) FROM public.legacy_kind) > public.get_legacy_limit (); END IF;
                  RETURN kind = public.get_contract_kind(); -- Not public.get_spot_kind().
                END $$;
              CREATE TABLE legacy_kind (name text);
              CREATE FUNCTION get_legacy_limit() RETURNS int RETURN 1;
              CREATE FUNCTION get_spot_kind() RETURNS text RETURN 'spot';
              CREATE FUNCTION reset_keys() RETURNS bigint LANGUAGE sql AS $$ SELECT setval('item_seq', max(id)) FROM item $$;
              CREATE FUNCTION repair_database() RETURNS bigint LANGUAGE sql AS 'SELECT reset_keys()';
              """)
          .withOtherPostgres("hub-1")
          .withSeed("INSERT INTO item VALUES (1, 5)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE item ADD valid tstzrange DEFAULT tstzrange('now', 'infinity') | must be a constant
          ALTER TABLE item ADD days date[] DEFAULT '{2020-01-01,Tomorrow}' | must be a constant
          ALTER TABLE item ADD due timestamp DEFAULT $$today 08:00$$ | must be a constant
          CREATE DOMAIN day AS date DEFAULT 'today'; ALTER TABLE item ADD due day | must be a constant
          ALTER TABLE claim ADD priority int, ALTER priority SET DEFAULT 5 | must be a constant
          ALTER TABLE item ALTER weight TYPE bigint /* kilograms; now grams */ USING weight * 1000 | USING
          SELECT setval('item_seq', (SELECT max(id) FROM item)) | sets the sequence public.item_seq
          SELECT pg_catalog.setval('item_seq', (SELECT max(id) + 1000 FROM item)) | sets the sequence
          SELECT repair_database() | ran no DDL
          ALTER SEQUENCE item_seq RESTART | sets the sequence
          CREATE TABLE copy AS SELECT id, weight FROM item; ALTER TABLE item DROP weight | reads replicated rows
          DELETE FROM archive WHERE weight = 0 AND id NOT IN (SELECT id FROM item) | reads replicated rows
          UPDATE archive SET id = NULL WHERE weight = 0 AND id NOT IN (SELECT id FROM scan) | reads replicated rows
          CREATE TABLE scan_50 PARTITION OF scan FOR VALUES FROM (50) TO (60); DELETE FROM scan_note WHERE scan_id NOT IN (SELECT id FROM scan WHERE id = 50) | reads replicated rows
          DO 'BEGIN INSERT INTO archive SELECT id FROM item WHERE weight < 0; END' | has a statement that changes rows
          CREATE MATERIALIZED VIEW ids AS SELECT id FROM item; DELETE FROM archive WHERE id NOT IN (TABLE ids) | reads replicated rows
          DO 'BEGIN IF false THEN INSERT INTO archive SELECT id FROM public."item"; END IF; END' | has a statement that changes rows
          DO 'BEGIN IF NOT EXISTS (TABLE item) THEN TRUNCATE archive; END IF; END' | has a statement that changes rows
          CREATE VIEW ids AS SELECT id FROM item; CREATE PROCEDURE copy_ids() BEGIN ATOMIC INSERT INTO archive TABLE ids; END; CALL copy_ids() | ran no DDL
          CREATE FUNCTION copy_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive SELECT id FROM item; RETURN OLD; END'; CREATE TRIGGER copy AFTER DELETE ON scan_note FOR EACH ROW EXECUTE FUNCTION copy_item(); INSERT INTO scan_note VALUES (1); DELETE FROM scan_note | reads replicated rows
          DO 'BEGIN CREATE INDEX ON item (weight); INSERT INTO archive SELECT id FROM item; END' | has a statement that changes rows
          DO $$ BEGIN CREATE INDEX ON item (weight); EXECUTE format('INSERT INTO archive SELECT id FROM %I', 'item'); END $$ | changes rows, a sequence or a role
          DO 'BEGIN INSERT INTO archive SELECT id FROM item; ALTER TABLE item RENAME TO article; END' | has a statement that changes rows
          DO 'BEGIN DELETE FROM reason WHERE code NOT IN (SELECT reason FROM claim); END' | has a statement that changes rows
          DO 'BEGIN CREATE INDEX ON claim (total); WITH item AS (TABLE item) INSERT INTO archive SELECT id FROM item; END' | changes rows, a sequence or a role
          DO 'BEGIN CREATE INDEX ON claim (total); INSERT INTO archive SELECT id FROM unnest(ARRAY[1]) WITH ORDINALITY u, item; END' | has a statement that changes rows
          DO $$ DECLARE q text := 'TABLE item'; BEGIN EXECUTE format('CREATE TABLE copy AS %s', q); CREATE INDEX ON claim (total); END $$ | reads replicated rows
          DO $$ BEGIN CREATE TABLE copy (body xml); INSERT INTO copy SELECT table_to_xml('item', true, true, ''); END $$ | has a statement that changes rows
          SELECT id INTO copy FROM claim; SELECT 1 | is not accepted
          SELECT id INTO copy FROM archive; -- The end | is not accepted
          CREATE TABLE copy AS TABLE claim | reads replicated rows
          INSERT INTO archive SELECT id, weight FROM item WHERE id = 1 | reads replicated rows
          DO 'BEGIN INSERT INTO archive SELECT max(id) FROM item; END' | has a statement that changes rows
          CREATE MATERIALIZED VIEW keys AS SELECT id FROM item; CREATE UNIQUE INDEX ON keys (id); REFRESH MATERIALIZED VIEW CONCURRENTLY keys | CONCURRENTLY
          CREATE MATERIALIZED VIEW keys AS SELECT 1 AS id; CREATE UNIQUE INDEX ON keys (id); CREATE PROCEDURE refresh_keys() LANGUAGE sql AS 'REFRESH MATERIALIZED VIEW CONCURRENTLY keys'; CALL refresh_keys() | not PL/pgSQL
          CREATE MATERIALIZED VIEW keys AS SELECT 1 AS id; CREATE UNIQUE INDEX ON keys (id); DO $$ BEGIN EXECUTE format('REFRESH MATERIALIZED VIEW %s keys', 'CONCURRENTLY'); END $$ | CONCURRENTLY
          ALTER TABLE item ADD days date[] DEFAULT '{today}'; ALTER TABLE archive ADD CHECK (id > 0) NOT VALID | must be a constant
          ALTER TABLE claim RENAME TO "system_user" | keyword only from PostgreSQL 16
          PREPARE probe AS SELECT 1 | is not accepted
          DO $$ DECLARE code text; BEGIN FOR code IN SELECT weight FROM archive WHERE id < 0 LOOP EXECUTE code; END LOOP; END $$ | reads a local table
          DO $$ BEGIN EXECUTE 'DELETE FROM item WHERE false'; END $$ | changes rows, a sequence or a role
          DO $$ BEGIN EXECUTE 'CREATE TABLE note (); TRUNCATE archive'; END $$ | changes rows, a sequence or a role
          DO $$ BEGIN IF to_regclass('report') IS NOT NULL THEN REFRESH MATERIALIZED VIEW report; END IF; END $$ | refreshes a view
          DO $$ DECLARE n int := 1; BEGIN CREATE TABLE copy AS SELECT n; END $$ | fails outside it
          DO $$ BEGIN EXECUTE concat('ALTER TABLE item ALTER weight TYPE bigint US', 'ING weight * 2'); END $$ | USING
          ALTER FUNCTION is_contract RENAME TO is_contract_kind | token_condition
          ALTER TABLE pickup_0 ADD CHECK (id > 0) | --allow-constraints
          ALTER DOMAIN amount SET NOT NULL | --allow-constraints
          ALTER TABLE item ADD half int GENERATED ALWAYS AS (id % 2) STORED NOT NULL | --allow-constraints
          DROP FUNCTION get_contract_kind | token_condition
          ALTER FUNCTION get_legacy_limit RENAME TO get_old_limit | the function public.get_legacy_limit()
          ALTER TABLE legacy_kind RENAME TO old_kind | the relation public.legacy_kind
          ALTER TABLE item ADD height int; /* Replaces legacy/*.sql */ CREATE INDEX ON item (height); | unterminated /* comment
          `ALTER TABLE item ADD height int;\u3000` | is not accepted
          """)
  void refusesScript(String script, String expectedError) throws Exception {
    // The second nextval moves item_seq past max(id), so that setval to max(id) changes it.
    cluster.execute(
        "head", "INSERT INTO item VALUES (nextval('item_seq')); SELECT nextval('item_seq')");
    String stateQuery =
        "SELECT (s.*, v.last_value, (SELECT count(*) FROM rowship.migration))::text FROM pg_sequence s, item_seq v WHERE seqrelid = v.tableoid";
    String state = cluster.queryString("head", stateQuery);
    assertThatThrownBy(() -> issueScript(script)).hasMessageContaining(expectedError);
    assertThat(cluster.queryString("head", stateQuery)).isEqualTo(state);
  }

  @Test
  void acceptsStatementsThatOnlyResembleRefusedOnes() throws Exception {
    issueScript(
        """
        SELECT max(id) FROM item;
        SELECT pg_catalog.set_config('search_path', 'public', false);
        ALTER TABLE item ADD remark text DEFAULT 'call today';
        ALTER TABLE item ADD tags text[] NOT NULL DEFAULT '{a,b}', ADD code varchar(3) DEFAULT 'a';
        ALTER TABLE item ALTER code TYPE text;
        ALTER TABLE item ADD valid_from date DEFAULT '2020-01-01', ADD hint text DEFAULT 'Ship it now';
        COMMENT ON TABLE item IS 'Items are now versioned';
        CREATE TYPE urgency AS ENUM ('today', 'tomorrow');
        ALTER TABLE item ADD parity int GENERATED ALWAYS AS (id % 2) STORED;
        CREATE DOMAIN grade AS int NOT NULL;
        ALTER TABLE claim ADD grade grade DEFAULT 1;
        ALTER TABLE claim ADD item_id bigint REFERENCES item;
        INSERT INTO archive VALUES (1, 1), (2, 2);
        UPDATE archive SET weight = 3 WHERE id NOT IN (SELECT scan_id FROM scan_note);
        WITH removed AS (DELETE FROM archive WHERE id = 2 RETURNING id) SELECT count(*) FROM removed;
        DROP FUNCTION get_spot_kind;
        CREATE OR REPLACE FUNCTION get_legacy_limit() RETURNS int RETURN 2;
        /*/ A copy; of local rows */ CREATE TABLE archive_copy AS TABLE archive;
        CREATE SEQUENCE label_seq;
        SELECT setval('label_seq', 100);
        ALTER SEQUENCE item_seq CACHE 1;
        CREATE FUNCTION count_items() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM item; END;
        """);
    for (String office : cluster.getOfficeNames()) {
      waitUntilEqual("item");
      cluster.execute(office, "INSERT INTO item (id) VALUES (nextval('item_seq'))");
    }
    waitUntilEqual("item");
    assertThat(cluster.queryStrings("head", "SELECT DISTINCT id >> 51 FROM item WHERE id > 1"))
        .containsExactlyInAnyOrder("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO 'BEGIN CREATE INDEX ON item (weight); END'; INSERT INTO archive VALUES (77)",
        "INSERT INTO reason VALUES ('a'); UPDATE reason SET code = 'b'; DELETE FROM reason; INSERT INTO archive VALUES (77)"
      })
  void runsALocalWriteAtEachOffice(String script) throws Exception {
    issueScript(script);
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "DELETE FROM archive WHERE id = 77 RETURNING id"))
          .containsExactly("77");
    }
  }

  @Test
  void parsesEachLiteralEquallyAtEachOffice() throws Exception {
    issueScript(
        """
        SET standard_conforming_strings = off;
        CREATE TABLE pattern (source text);
        INSERT INTO pattern VALUES ('\\\\d');
        DO $$ BEGIN PERFORM 1; END $$; INSERT INTO pattern VALUES ('\\\\w'); -- The end
        """);
    waitUntilEqual("item");
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "TABLE pattern"))
          .containsExactlyInAnyOrder("\\\\d", "\\\\w");
    }
  }

  @Test
  void keepsEachSequenceIfAScriptSetsTheCurrentValueOfTheHeadOffice() throws Exception {
    String stateQuery =
        "SELECT (s.*, last_value, is_called)::text FROM pg_sequence s, item_seq v WHERE seqrelid = v.tableoid";
    long headKey = cluster.queryLong("head", "SELECT nextval('item_seq')");
    cluster.execute("depot-1", "SELECT nextval('item_seq')");
    String depotState = cluster.queryString("depot-1", stateQuery);
    issueScript("SELECT setval('item_seq', %s)".formatted(headKey));
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("depot-1", stateQuery)).isEqualTo(depotState);
  }

  @Test
  void appliesANewIncrementToTheNextKey() throws Exception {
    long lastKey = cluster.queryLong("depot-1", "SELECT nextval('item_seq')");
    issueScript("ALTER SEQUENCE item_seq INCREMENT BY 50");
    waitUntilEqual("item");
    assertThat(cluster.queryLong("depot-1", "SELECT nextval('item_seq')")).isEqualTo(lastKey + 50);
  }

  @Test
  void movesRowsFromTheDefaultPartitionIntoANewOne() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO scan VALUES (15, 1), (25, 2)");
    cluster
        .applyMigration(
            """
            CREATE TABLE scan_10 PARTITION OF scan FOR VALUES FROM (10) TO (20);
            ALTER TABLE scan ADD CHECK (weight > 0), ADD zone text DEFAULT 'north';
            CREATE MATERIALIZED VIEW scan_total AS SELECT sum(weight) FROM scan
            """,
            "--allow-constraints")
        .assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilEqual("scan");
    assertThat(
            cluster.queryStrings(
                "depot-1", "SELECT (tableoid::regclass, id, zone)::text FROM scan"))
        .containsExactlyInAnyOrder("(scan_10,15,north)", "(scan_default,25,north)");
    assertThat(cluster.queryLong("depot-1", "TABLE scan_total")).isEqualTo(3);
    assertThatThrownBy(() -> cluster.execute("depot-1", "UPDATE scan SET weight = 0"))
        .hasMessageContaining("scan_weight_check");
  }

  @Test
  void refusesASnapshotThatLacksTheMovedRows() throws Exception {
    String countQuery = "SELECT count(*) FROM scan WHERE id = 45";
    waitUntilEqual("scan");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO scan VALUES (45, 1)");
    issueScript("CREATE TABLE scan_40 PARTITION OF scan FOR VALUES FROM (40) TO (50)");
    try (Connection reader = cluster.connect("depot-1")) {
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.start("depot-1", ProcessKind.AGENT);
      waitUntilEqual("scan");
      assertThatThrownBy(() -> Sql.queryLong(reader, countQuery))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      Sql.execute(reader, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(Sql.queryLong(reader, countQuery)).isEqualTo(1);
    }
    cluster.execute("depot-1", "DELETE FROM scan WHERE id = 45");
    waitUntilEqual("scan");
    try (Connection admin = cluster.connectAsAdmin("depot-1")) {
      Waits.waitUntilAsserted(
          () -> {
            MovedRowGuard.tryRemoveChecks(admin);
            assertThat(Sql.queryStrings(admin, "SELECT stxname FROM pg_statistic_ext")).isEmpty();
          });
    }
  }

  /** Only the depot has the trigger. */
  @Test
  void givesALocalWriteTheRowsThatAreBeingMoved() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        """
        INSERT INTO scan VALUES (35, 1);
        CREATE FUNCTION copy_scan() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.scan_id := (SELECT id FROM scan WHERE id = 35); RETURN NEW; END';
        CREATE TRIGGER copy_scan BEFORE INSERT ON scan_note FOR EACH ROW EXECUTE FUNCTION copy_scan()""");
    issueScript(
        "CREATE TABLE scan_35 PARTITION OF scan FOR VALUES FROM (35) TO (36); INSERT INTO scan_note VALUES (0); DELETE FROM scan_note WHERE scan_id = 0");
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilEqual("scan");
    assertThat(cluster.queryStrings("depot-1", "DELETE FROM scan_note RETURNING scan_id"))
        .containsExactly("35");
    cluster.execute("depot-1", "DROP FUNCTION copy_scan CASCADE; DELETE FROM scan WHERE id = 35");
    waitUntilEqual("scan");
  }

  @Test
  void printsTheDdlOfARefusedBlock() throws Exception {
    String ddl = "CREATE INDEX -- By weight\n  ON item (weight);\n";
    cluster
        .applyMigration("DO 'BEGIN " + ddl + "PERFORM FROM archive; END'")
        .assertFailure("It ran this DDL:\n" + ddl);
  }

  @Test
  void replacesABlockByTheDdlThatItRan() throws Exception {
    cluster.execute("head", "CREATE TABLE head_only ()");
    String output =
        cluster
            .applyMigration(
                """
                DO $$ BEGIN
                  CREATE SCHEMA billing;
                  BEGIN CREATE TABLE abandoned (); CREATE DOMAIN amount AS text; EXCEPTION WHEN duplicate_object THEN NULL; END;
                  SET LOCAL search_path = billing;
                  IF to_regclass('public.head_only') IS NOT NULL THEN
                    EXECUTE E'CREATE TABLE bill ("a;" int); COMMENT ON TABLE bill IS ''"x"\\n''';
                  END IF;
                  FOR number IN 1..2 LOOP CREATE INDEX ON bill ("a;"); END LOOP;
                  SET LOCAL search_path = public;
                END $$;
                DO 'BEGIN IF false THEN DROP TABLE archive; END IF; END';
                CREATE TABLE bill ()""")
            .assertSuccess()
            .stderr();
    assertThat(output).contains("\nCREATE TABLE bill (\"a;\" int);\n", "ran no DDL");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT concat(oid::regclass, obj_description(oid)) FROM pg_class WHERE relname ~ '^(bill|abandoned)'"))
          .containsExactlyInAnyOrder(
              "bill", "billing.bill\"x\"\n", "billing.\"bill_a;_idx\"", "billing.\"bill_a;_idx1\"");
    }
  }

  @Test
  void refusesAnIndexThatNeedsTheSearchPathInAnotherRolesFunction() throws Exception {
    cluster.executeAsAdmin(
        "head",
        """
        CREATE FUNCTION public.halve(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 2';
        CREATE FUNCTION public.quarter(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT halve(halve($1))'""");
    assertThatThrownBy(() -> issueScript("CREATE INDEX ON archive (quarter(id))"))
        .hasMessageContaining("ALTER FUNCTION public.quarter(bigint) SET search_path");
    cluster.applyMigration("CREATE INDEX ON archive (halve(id))", "--dry-run").assertSuccess();
  }

  /** A cursor keeps the MVCC snapshot of its statement. */
  @Test
  void refusesAStableFunctionWhoseStatementLacksTheMovedRows() throws Exception {
    waitUntilEqual("scan");
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        """
        INSERT INTO scan VALUES (75, 1);
        CREATE FUNCTION count_stable() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (%1$s); END';
        CREATE FUNCTION count_sql() RETURNS bigint STABLE RETURN (%1$s);
        CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (%1$s); END';
        """
            .formatted("SELECT count(*) FROM scan WHERE id = 75"));
    issueScript("CREATE TABLE scan_70 PARTITION OF scan FOR VALUES FROM (70) TO (80)");
    try (Connection reader = cluster.connect("depot-1")) {
      Sql.execute(reader, "BEGIN");
      for (String name : List.of("count_stable", "count_sql", "count_volatile")) {
        Sql.execute(reader, "DECLARE %1$s CURSOR FOR SELECT %1$s()".formatted(name));
      }
      cluster.start("depot-1", ProcessKind.AGENT);
      waitUntilEqual("scan");
      assertThat(Sql.queryLong(reader, "FETCH count_volatile")).isEqualTo(1);
      for (String name : List.of("count_stable", "count_sql")) {
        Sql.execute(reader, "SAVEPOINT attempt");
        assertThatThrownBy(() -> Sql.queryLong(reader, "FETCH " + name))
            .hasFieldOrPropertyWithValue("SQLState", "40001");
        Sql.execute(reader, "ROLLBACK TO attempt");
        assertThat(Sql.queryLong(reader, "SELECT " + name + "()")).isEqualTo(1);
      }
    }
    cluster.execute("depot-1", "DELETE FROM scan WHERE id = 75");
    waitUntilEqual("scan");
  }

  @Test
  void leavesNoCheckOnATableThatIsCreatedLikeAPartitionWithMovedRows() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO scan VALUES (85, 1)");
    issueScript("CREATE TABLE scan_80 PARTITION OF scan FOR VALUES FROM (80) TO (90)");
    issueScript("CREATE TABLE scan_copy (LIKE scan_80 INCLUDING ALL)");
    try (Connection reader = cluster.connect("depot-1")) {
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.start("depot-1", ProcessKind.AGENT);
      waitUntilEqual("scan");
      assertThat(cluster.queryStrings("depot-1", "SELECT stxrelid::regclass FROM pg_statistic_ext"))
          .contains("scan_80")
          .doesNotContain("scan_copy");
    }
    cluster.execute("depot-1", "DELETE FROM scan WHERE id = 85");
    waitUntilEqual("scan");
  }

  @Test
  void checksTheParentsOfLocalRowsWhileOtherRowsAreBeingMoved() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO scan VALUES (65, 1); INSERT INTO scan_note VALUES (1)");
    issueScript(
        """
        CREATE TABLE scan_60 PARTITION OF scan FOR VALUES FROM (60) TO (70);
        CREATE TABLE item_note (item_id bigint REFERENCES item);
        INSERT INTO item_note TABLE scan_note""");
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", "TABLE item_note")).containsExactly("1");
    cluster.execute("depot-1", "DELETE FROM scan WHERE id = 65; DELETE FROM scan_note");
    cluster.waitUntilConverged();
  }

  @Test
  void validatesALocalForeignKeyWithTheRowsThatAreBeingMoved() throws Exception {
    issueScript(
        "CREATE TABLE retyped_note (scan_id int REFERENCES scan ON DELETE CASCADE); CREATE TABLE unchecked_note (scan_id int)");
    cluster.waitUntilConverged();
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute(
        "depot-1",
        """
        INSERT INTO scan VALUES (150, 1), (250, 2);
        INSERT INTO retyped_note VALUES (150), (250);
        INSERT INTO unchecked_note VALUES (150), (151)""");
    issueScript(
        """
        DO $$ BEGIN
          CREATE TABLE scan_150 PARTITION OF scan FOR VALUES FROM (150) TO (160);
          ALTER TABLE scan ADD lane text DEFAULT 'east';
          ALTER TABLE retyped_note ALTER scan_id TYPE bigint;
        END $$;
        SET search_path = pg_catalog;
        ALTER TABLE public.unchecked_note ADD FOREIGN KEY (scan_id) REFERENCES public.scan;
        SET search_path = public;
        ALTER TABLE retyped_note ALTER scan_id TYPE int;
        CREATE TABLE later_note (scan_id int)""");
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilFailure("depot-1", "(scan_id)=(151)");
    cluster.execute("depot-1", "DELETE FROM unchecked_note WHERE scan_id = 151");
    waitUntilEqual("scan");
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT (s.tableoid::regclass, id, lane)::text FROM retyped_note JOIN scan s ON id = scan_id"))
        .containsExactlyInAnyOrder("(scan_150,150,east)", "(scan_default,250,east)");
    assertThat(
            cluster.queryStrings(
                "depot-1",
                "SELECT DISTINCT relowner FROM pg_class WHERE relname IN ('scan', 'later_note')"))
        .hasSize(1);
    issueScript("DROP TABLE retyped_note, unchecked_note");
    cluster.waitUntilConverged();
    cluster.execute("depot-1", "DELETE FROM scan WHERE id IN (150, 250)");
    waitUntilEqual("scan");
  }

  @Test
  void createsThePartitionsOfTheHeadOffice() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO pickup VALUES (3)");
    issueScript(
        """
        DO $$ DECLARE n int := (SELECT coalesce(max(id), 1) FROM pickup); BEGIN
          EXECUTE format('CREATE TABLE pickup_%s PARTITION OF pickup FOR VALUES FROM (%1$s0) TO (%1$s9)', n);
        END $$""");
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilEqual("pickup");
    cluster.execute("depot-1", "INSERT INTO pickup VALUES (11)");
    waitUntilEqual("pickup");
    assertThat(cluster.queryStrings("depot-1", "SELECT relid FROM pg_partition_tree('pickup')"))
        .containsExactlyInAnyOrder("pickup", "pickup_0", "pickup_1");
  }

  /** The hub's PostgreSQL builds both without the search path, if it is version 17 or later. */
  @Test
  void buildsAnIndexAndAViewWhoseFunctionsHaveUnqualifiedNames() throws Exception {
    issueScript(
        """
        INSERT INTO archive VALUES (9, 9);
        CREATE FUNCTION get_factor() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1000';
        CREATE FUNCTION to_grams(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT $1 * get_factor()';
        CREATE INDEX ON item (to_grams(weight));
        CREATE FUNCTION get_weight() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT weight FROM item WHERE id = 1); END';
        CREATE VIEW first_weight AS SELECT get_weight();
        CREATE MATERIALIZED VIEW stored_weight AS TABLE first_weight
        """);
    waitUntilEqual("item");
    assertThat(cluster.queryLong("hub-1", "TABLE stored_weight")).isEqualTo(5);
  }

  /** From version 17, PostgreSQL attaches no table that has an identity column. */
  @Test
  void attachesAPartitionThatHasCopiedAnIdentity() throws Exception {
    issueScript(
        """
        CREATE TABLE "Scan 90" (LIKE scan INCLUDING ALL);
        ALTER TABLE scan ATTACH PARTITION public."Scan 90" FOR VALUES FROM (90) TO (100)""");
    cluster.execute("head", "INSERT INTO scan VALUES (95, 1)");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM scan WHERE id = 95", 1);
    assertThat(cluster.queryStrings("hub-1", "DELETE FROM \"Scan 90\" RETURNING id"))
        .containsExactly("95");
    cluster.waitUntilConverged();
  }

  @Test
  void correctsObjectsThatAFunctionCreates() throws Exception {
    issueScript(
        """
        CREATE FUNCTION create_objects() RETURNS void LANGUAGE plpgsql AS $$ DECLARE attname text; BEGIN
          CREATE FUNCTION get_ratio() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
          CREATE FUNCTION to_pounds(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT $1 * get_ratio()';
          IF true THEN CREATE INDEX item_pounds ON item (to_pounds(weight)); END IF;
          FOR bound IN 900..920 BY 10 LOOP
            attname := 'Scan''s ' || bound;
            EXECUTE format('CREATE TABLE %I (LIKE scan INCLUDING ALL)', attname);
            EXECUTE format('ALTER TABLE scan ATTACH PARTITION %I FOR VALUES FROM (%s) TO (%s)', attname, bound, bound + 10);
          END LOOP;
        END $$;
        SELECT create_objects()""");
    cluster.waitUntilValue("hub-1", "SELECT to_regclass('public.item_pounds') IS NOT NULL", "t");
    assertThat(
            cluster.queryLong(
                "hub-1",
                "SELECT count(*) FROM pg_class WHERE relispartition AND relkind = 'r' AND relname LIKE 'Scan''s%'"))
        .isEqualTo(3);
    cluster.waitUntilConverged();
  }

  @Test
  void acceptsRefusedWordsWhereTheyHaveNoEffect() throws Exception {
    issueScript(
        """
        CREATE FUNCTION refresh_report() RETURNS void LANGUAGE plpgsql AS 'BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY report; END';
        COMMENT ON FUNCTION refresh_report IS 'Runs REFRESH MATERIALIZED VIEW CONCURRENTLY';
        CREATE TABLE item_archive AS TABLE item WITH NO DATA;
        ALTER TABLE item_archive ADD due text DEFAULT 'later' CHECK (due IN ('today', 'later'));
        ALTER TABLE item ADD pickup_time time DEFAULT '09:00'""");
    issueScript("ALTER TABLE item ADD filter jsonb DEFAULT '[\"today\", \"09:00:00\"]'");
    waitUntilEqual("item");
    assertThat(cluster.queryStrings("hub-1", "SELECT filter ->> 0 FROM item WHERE id = 1"))
        .containsExactly("today");
  }

  @Test
  void acceptsAPlainRefreshBesideAnUncalledConcurrentOne() throws Exception {
    issueScript(
        """
        CREATE MATERIALIZED VIEW constant AS SELECT 7 AS id WITH NO DATA;
        CREATE UNIQUE INDEX ON constant (id);
        REFRESH MATERIALIZED VIEW constant; -- Later: REFRESH MATERIALIZED VIEW CONCURRENTLY
        DO $$ BEGIN
          CREATE PROCEDURE refresh_constant() LANGUAGE sql AS 'REFRESH MATERIALIZED VIEW CONCURRENTLY constant';
        END $$""");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("hub-1", "TABLE constant")).isEqualTo(7);
  }

  /** The head office has no row that fires the trigger. */
  @Test
  void populatesAViewThatATriggerRefreshesConcurrently() throws Exception {
    issueScript(
        """
        CREATE TABLE setting (value int);
        CREATE MATERIALIZED VIEW setting_source AS SELECT 2 AS value WITH NO DATA;
        CREATE MATERIALIZED VIEW "Setting list" AS TABLE setting INTERSECT TABLE setting_source WITH NO DATA;
        CREATE MATERIALIZED VIEW unrelated AS TABLE setting WITH NO DATA;
        CREATE UNIQUE INDEX ON "Setting list" (value);
        CREATE UNIQUE INDEX ON unrelated (value);
        CREATE PROCEDURE refresh_list() LANGUAGE sql AS 'REFRESH MATERIALIZED VIEW CONCURRENTLY "Setting list"';
        CREATE FUNCTION handle_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CALL refresh_list(); RETURN NULL; END';
        CREATE TRIGGER refresh AFTER UPDATE ON setting FOR EACH ROW EXECUTE FUNCTION handle_update()""");
    cluster.waitUntilConverged();
    List<String> offices = List.of("hub-1", "depot-1");
    for (String office : offices) {
      cluster.execute(office, "INSERT INTO setting VALUES (1)");
    }
    issueScript("UPDATE setting SET value = 2");
    cluster.waitUntilConverged();
    for (String office : offices) {
      assertThat(cluster.queryLong(office, "TABLE \"Setting list\"")).isEqualTo(2);
      assertThatThrownBy(() -> cluster.execute(office, "TABLE unrelated"))
          .hasMessageContaining("has not been populated");
    }
  }

  @Test
  void givesUniqueIndexesAndConstraintsTheNamesOfTheHeadOffice() throws Exception {
    String namesQuery =
        "SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = 'rate'::regclass AND indisunique UNION ALL SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conname ~ '^rate.*check$'";
    cluster.execute("head", "CREATE INDEX ON rate (id, kind)");
    cluster.execute(
        "depot-1",
        "CREATE INDEX ON rate (kind, id); CREATE INDEX by_kind ON rate (kind); ALTER TABLE rate ADD CHECK (id <> -1)");
    cluster
        .applyMigration(
            """
            CREATE UNIQUE INDEX ON rate (id, kind); CREATE UNIQUE INDEX ON rate (kind, id);
            CREATE UNIQUE INDEX IF NOT EXISTS by_kind ON rate (id, lower(kind)); ALTER TABLE rate ADD CHECK (id <> -2)""",
            "--allow-constraints")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", namesQuery))
        .hasSize(5)
        .containsExactlyInAnyOrderElementsOf(cluster.queryStrings("head", namesQuery));

    cluster.execute("hub-1", "ALTER INDEX by_kind RENAME TO renamed");
    issueScript(
        "DROP INDEX IF EXISTS rate_id_kind_idx1, rate_kind_id_idx, by_kind; ALTER TABLE rate DROP CONSTRAINT rate_id_check");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, namesQuery)).containsExactly("rate_pkey");
    }
  }

  @Test
  void waitsWhileAScriptWouldLeaveOtherUniqueIndexes() throws Exception {
    cluster.execute("head", "CREATE INDEX by_total ON claim (total)");
    cluster.execute("hub-1", "CREATE INDEX by_total ON claim (total)");
    issueScript("CREATE UNIQUE INDEX IF NOT EXISTS by_total ON claim (total)");
    waitUntilFailure("depot-1", "would have the unique indexes [by_total], but has []");
    cluster.execute("depot-1", "CREATE INDEX by_total ON claim (total)");
    cluster.waitUntilConverged();
  }

  @Test
  void addsATableOnceItEqualsThatOfTheHeadOffice() throws Exception {
    cluster.execute(
        "depot-1", "ALTER TABLE truck ALTER plate TYPE text; INSERT INTO truck VALUES (2, 'b')");
    cluster.execute("head", "INSERT INTO truck VALUES (1, 'a')");
    cluster.runCommand("table", "add", "truck").assertSuccess();
    waitUntilFailure("depot-1", "the columns of public.truck differ");
    cluster.execute("depot-1", "ALTER TABLE truck ALTER plate TYPE varchar(10)");
    waitUntilEqual("truck");
    assertThat(cluster.queryStrings("head", "SELECT plate FROM truck"))
        .containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void addsATableOnceItsIndexHasThePredicateOfTheHeadOffice() throws Exception {
    String index = "CREATE UNIQUE INDEX invoice_code ON invoice (code, (json ->> 'a')) WHERE ";
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          "CREATE TABLE invoice (id int PRIMARY KEY DEFAULT 0, code text DEFAULT '', state varchar, json jsonb)");
      cluster.execute(
          office, index + (office.equals("depot-1") ? "state <> 'c'" : "state IN ('a', 'b')"));
    }
    cluster.execute("hub-1", "ALTER TABLE invoice ADD CHECK (id > 0), ALTER code SET NOT NULL");
    cluster.runCommand("table", "add", "invoice").assertSuccess();
    waitUntilFailure("depot-1", "unique indexes of public.invoice differ");
    String dumpedIndex =
        cluster.queryString("head", "SELECT pg_get_indexdef('invoice_code'::regclass)");
    cluster.execute("depot-1", "DROP INDEX invoice_code; " + dumpedIndex);
    waitUntilEqual("invoice");
  }

  @Test
  void addsATableOnceItHasTheBoundsAndGeneratedValuesOfTheHeadOffice() throws Exception {
    String script =
        """
        DROP TABLE IF EXISTS pallet;
        CREATE TABLE pallet (id int PRIMARY KEY DEFAULT 0, multiple int GENERATED ALWAYS AS (id * %1$s) STORED) PARTITION BY RANGE (id);
        CREATE TABLE pallet_0 PARTITION OF pallet FOR VALUES FROM (0) TO (%1$s)""";
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, script.formatted(office.equals("depot-1") ? 20 : 10));
    }
    cluster.runCommand("table", "add", "pallet").assertSuccess();
    waitUntilFailure("depot-1", "generation expressions of public.pallet and the partition bounds");
    cluster.execute("depot-1", script.formatted(10));
    waitUntilEqual("pallet");
  }

  @Test
  void refusesToAddATableThatPostgresVersionsNameDifferently() throws Exception {
    cluster.execute("head", "CREATE TABLE \"json_value\" (id int PRIMARY KEY)");
    cluster.runCommand("table", "add", "json_value").assertFailure("has the name json_value");
  }

  @Test
  void refusesToAddATableOfAnExtension() throws Exception {
    cluster.execute("head", "CREATE TABLE projection (id int PRIMARY KEY)");
    cluster.executeAsAdmin("head", "ALTER EXTENSION plpgsql ADD TABLE projection");
    cluster
        .runCommand("table", "add", "projection")
        .assertFailure("belongs to the extension plpgsql");
  }

  private static void waitUntilFailure(String office, String cause) {
    Waits.waitUntilAsserted(
        () ->
            assertThat(cluster.queryString(office, "SELECT cause FROM rowship.migration_failure"))
                .contains(cause));
  }

  private static void issueScript(String script) throws Exception {
    new MigrationIssuer(
            OfficeDirectory.open(cluster.getOffice("head").getDirectory()),
            new MigrationIssuer.Options(false, false, false))
        .issueMigration(SchemaChange.ofScript("test", script, null));
  }

  private static void waitUntilEqual(String table) throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of(table));
  }
}
