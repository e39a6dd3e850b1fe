package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.app.setup.TestDatabase.APPLICATION_ROLE;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** Runs {@code init} and {@code join} on further databases of one server. */
final class SetupIT {
  private static final String ITEM = "CREATE TABLE item (id bigserial PRIMARY KEY, name text);";

  private static final String NUMBER =
      "CREATE SEQUENCE number; CREATE FUNCTION draw_number() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('number')$$;";

  private static final String PRIVILEGES =
      """
      SELECT concat_ws(' ', name, privilege_type, regexp_replace(grantee::regrole::text, '(rowship_[a-z]+)_.*', '\\1')) FROM (
        SELECT relname::text, relowner, relacl FROM pg_class WHERE relnamespace = 'rowship'::regnamespace
        UNION ALL SELECT proname, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE pronamespace = 'rowship'::regnamespace
        UNION ALL SELECT nspname, nspowner, nspacl FROM pg_namespace WHERE nspname ~ '^rowship') o (name, owner, acl), aclexplode(acl)
      WHERE grantee <> owner ORDER BY 1
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", ITEM)
          .withPostgresSetting("max_replication_slots", "20")
          .withPostgresSetting("max_wal_senders", "20");

  @TempDir Path directory;

  private Path writeNetwork(String... tables) throws IOException {
    return Files.writeString(
        directory.resolve("network.yaml"),
        "offices: {head: {id: 1, address: '127.0.0.1:%s'}, depot: {id: 2, parent: head}}\ntables: {%s}"
            .formatted(
                PortRange.reservePorts(1),
                Stream.of(tables).map(t -> "'" + t + "': {}").collect(Collectors.joining(", "))));
  }

  private void joinDepot(TestDatabase head, TestDatabase depot) throws IOException {
    head.runCommand(
            "office",
            "invite",
            "--config",
            directory.resolve("network.yaml"),
            "--output",
            directory)
        .assertSuccess();
    depot.runSetup("join", "--invitation", directory.resolve("depot.invitation")).assertSuccess();
    depot.startAgent();
    head.runCommand("wait").assertSuccess();
  }

  private void applyMigration(TestDatabase head, String script) throws IOException {
    Path file = Files.writeString(directory.resolve("migration.sql"), script);
    head.runCommand("schema", "apply", file, "--assume-current").assertSuccess();
  }

  @Test
  void replicatesALegacySchemaAfterOneFixScript() throws Exception {
    try (var head = new TestDatabase(cluster, "legacy").create();
        var depot = new TestDatabase(cluster, "legacy_depot")) {
      head.execute(
          Resources.toString(Resources.getResource("legacy-schema.sql"), StandardCharsets.UTF_8));
      Path network =
          writeNetwork("customer", "\"Order\"", "payment", "dock", "zone", "invoice", "ledger");
      Path script = directory.resolve("fix.sql");
      CommandResult dryRun =
          head.runSetup("init", "--config", network, "--dry-run", "--fix-script", script)
              .assertFailure("obstacles: 21, with a fix: 21");
      assertThat(dryRun.stderr()).contains("note_tag", "count_orders", "draw_number");
      assertThat(head.queryStrings("SELECT 1 FROM pg_namespace WHERE nspname ~ 'rowship'"))
          .isEmpty();

      head.executeAsAdmin(Files.readString(script));
      head.runSetup("init", "--config", network, "--dry-run").assertSuccess();
      head.runSetup("init", "--config", network).assertSuccess();
      head.startAgentAndWait();
      joinDepot(head, depot);
      for (TestDatabase office : List.of(head, depot)) {
        office.execute(
            """
            WITH c AS (INSERT INTO customer (name) VALUES ('new') RETURNING id),
              o AS (INSERT INTO "Order" (customer_id) TABLE c RETURNING id)
            INSERT INTO payment SELECT id, now(), 1 FROM o;
            INSERT INTO customer (id) VALUES (draw_number());
            INSERT INTO invoice VALUES (nextval('invoice_seq')); INSERT INTO ledger DEFAULT VALUES
            """);
      }
      depot.execute("DELETE FROM customer WHERE id = 2");
      head.runCommand("wait").assertSuccess();
      head.runCommand("verify").assertSuccess();
      assertThat(head.queryStrings("TABLE rowship.conflict")).isEmpty();
      assertThat(head.queryStrings("SELECT note::text FROM note")).containsExactly("(2,1,)");
      assertThat(depot.queryStrings("SELECT encode(scan, 'escape') FROM \"Order\" WHERE id = 1"))
          .containsExactly("page");
      assertThat(
              head.queryStrings(
                  """
                  SELECT concat_ws(' ', obj_description(oid), reloptions, relowner::regrole, has_table_privilege('public', oid, 'SELECT'),
                    to_regclass('name_cache_id'), (SELECT count(*) FROM list_names()), (SELECT polname FROM pg_policy WHERE polrelid = 'customer'::regclass))
                  FROM pg_class WHERE relname = 'customer_name'
                  """))
          .containsExactly(
              "it's public {security_barrier=true} "
                  + APPLICATION_ROLE
                  + " t name_cache_id 5 positive");
      assertThat(head.queryStrings("TABLE note_tag")).isEmpty();
    }
  }

  @Test
  void joinReplacesACascadeTriggerOfAnEarlierRelease() throws Exception {
    try (var head = new TestDatabase(cluster, "cascading").create();
        var depot = new TestDatabase(cluster, "cascading_depot")) {
      head.execute(ITEM + "CREATE TABLE note (item_id bigint CONSTRAINT parent REFERENCES item)");
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      head.execute(
          """
          CREATE FUNCTION "%1$s"() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN IF TG_OP = 'DELETE' AND (true) THEN DELETE FROM public.note t WHERE OLD.id = t.item_id; END IF; RETURN NULL; END$$;
          CREATE TRIGGER "%1$s" AFTER DELETE ON item FOR EACH ROW EXECUTE FUNCTION "%1$s"();
          ALTER TABLE item ENABLE ALWAYS TRIGGER "%1$s"
          """
              .formatted(
                  head.queryStrings(
                          "SELECT format('Cascade_%s_parent', left(md5('noteparent'), 6))")
                      .get(0)));
      head.startAgentAndWait();
      joinDepot(head, depot);

      depot.execute(
          """
          INSERT INTO item VALUES (1), (2); INSERT INTO note VALUES (1), (2);
          ALTER TABLE note RENAME TO memo; DELETE FROM item WHERE id = 1""");
      assertThat(depot.queryStrings("TABLE memo")).containsExactly("2");
    }
  }

  @Test
  void namesTheViewThatKeepsAnAddedKeyFromWidening() throws Exception {
    try (var head = new TestDatabase(cluster, "viewed").create()) {
      head.execute(
          ITEM
              + "CREATE TABLE tag (id serial PRIMARY KEY); CREATE VIEW tag_id AS SELECT id FROM tag");
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      head.startAgentAndWait();
      Path script = directory.resolve("fix.sql");
      head.runCommand("table", "add", "tag", "--fix-script", script)
          .assertFailure(
              "drop view public.tag_id, run ALTER TABLE public.tag ALTER id TYPE bigint");
      applyMigration(head, Files.readString(script));
      head.runCommand("table", "add", "tag", "--assume-current").assertSuccess();
      head.execute("INSERT INTO tag DEFAULT VALUES");
      assertThat(head.queryStrings("SELECT id >> 51 FROM tag_id")).containsExactly("1");
    }
  }

  @Test
  void namesThePublicationsThatWouldSendTheStampColumns() throws Exception {
    try (var head = new TestDatabase(cluster, "published").create()) {
      head.execute(ITEM);
      head.executeAsAdmin(
          """
          CREATE PUBLICATION by_table FOR TABLE item; CREATE PUBLICATION by_schema FOR TABLES IN SCHEMA public;
          CREATE PUBLICATION by_column FOR TABLE item (id, name)""");
      assertThat(
              head.runSetup("init", "--config", writeNetwork("item"), "--dry-run")
                  .assertSuccess()
                  .stderr())
          .contains("publication by_table", "publication by_schema")
          .doesNotContain("by_column");
    }
  }

  @Test
  void joinsWithTheCurrentSchemaOfASuperusersTablesAndStoresNoSuperuser() throws Exception {
    try (var head = new TestDatabase(cluster, "owned").create();
        var depot = new TestDatabase(cluster, "owned_depot")) {
      head.executeAsAdmin(
          ITEM + "CREATE TABLE tag (id serial PRIMARY KEY); INSERT INTO item (name) VALUES ('a')");
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      head.startAgentAndWait();
      Path script = directory.resolve("fix.sql");
      head.runCommand("table", "add", "tag", "--fix-script", script).assertFailure("TYPE bigint");
      applyMigration(head, Files.readString(script));
      head.runCommand("table", "add", "tag", "--token", "--assume-current").assertSuccess();
      applyMigration(head, "ALTER TABLE item ADD weight int; ALTER TABLE item RENAME TO parcel");
      head.execute("CREATE TABLE unreadable (id int); CREATE VIEW over_it AS TABLE unreadable");
      head.executeAsAdmin("CREATE VIEW everything AS TABLE parcel");

      joinDepot(head, depot);
      depot.executeAsAdmin(
          "INSERT INTO parcel (name, weight) VALUES ('b', 2); INSERT INTO tag DEFAULT VALUES");
      applyMigration(head, "ALTER TABLE parcel ADD size int DEFAULT 7");
      head.runCommand("wait").assertSuccess();
      head.runCommand("verify").assertSuccess();
      assertThat(depot.runCommand("table", "list").stdout())
          .containsPattern("public.parcel +none\npublic.tag +token");
      for (TestDatabase office : List.of(head, depot)) {
        assertThat(office.queryStrings("SELECT name || size FROM parcel ORDER BY 1"))
            .containsExactly("a7", "b7");
        assertThat(office.directory.resolve("office.yaml"))
            .content()
            .contains("//rowship_agent_" + office.name + ":");
        office.runCommand("doctor").assertSuccess();
      }
      assertThat(
              head.queryStrings(
                  "SELECT rolname FROM pg_roles WHERE rolname ~ 'rowship' AND pg_has_role(oid, 10::oid, 'MEMBER')"))
          .isEmpty();
    }
  }

  @Test
  void ignoresDefaultPrivilegesAndKeepsThem() throws Exception {
    try (var head = new TestDatabase(cluster, "defaults").create()) {
      head.execute(ITEM);
      head.executeAsAdmin(
          """
          ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO %1$s;
          ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO %1$s;
          ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO %1$s WITH GRANT OPTION
          """
              .formatted(APPLICATION_ROLE));
      String defaults = "SELECT defaclacl::text FROM pg_default_acl ORDER BY defaclobjtype";
      List<String> expectedDefaults = head.queryStrings(defaults);
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      assertThat(head.queryStrings(PRIVILEGES))
          .containsExactlyElementsOf(cluster.queryStrings("head", PRIVILEGES));
      assertThat(head.queryStrings(defaults)).isEqualTo(expectedDefaults);

      head.executeAsAdmin("GRANT ALL ON ALL TABLES IN SCHEMA rowship TO " + APPLICATION_ROLE);
      assertThat(head.runCommand("doctor").assertFailure("found an error").stdout())
          .contains("writable by " + APPLICATION_ROLE);
    }
  }

  @Test
  void theDocumentedAuditTriggerAndMappingIgnoreTheStamp() throws Exception {
    String page = Files.readString(Path.of("docs/existing-database.md"));
    List<String> blocks =
        Splitter.onPattern("```\\w*")
            .splitToList(page.substring(page.indexOf("## Ignore the stamp columns")));
    cluster.execute("head", blocks.get(1));
    String program =
        """
        import sys, urllib.parse, django
        from django.conf import settings
        from django.db import models
        url = urllib.parse.urlsplit(sys.argv[1])
        settings.configure(DATABASES={"default": dict(ENGINE="django.db.backends.postgresql",
            NAME=url.path[1:], USER=url.username, PASSWORD=url.password, HOST=url.hostname, PORT=url.port)})
        django.setup()
        %s
        item = Item.objects.get(id=Item.objects.create(name="a").id)
        item.name = "b"
        item.save()
        item.delete()
        """
            .formatted(blocks.get(3));
    Commands.runCommand(
        System.getenv().getOrDefault("ROWSHIP_PYTHON", "/usr/bin/python3"),
        "-c",
        program,
        cluster.getOffice("head").getServer().getApplicationUrl());
    assertThat(
            cluster.queryStrings("head", "SELECT concat(operation, row_values - 'id') FROM audit"))
        .containsExactly(
            "INSERT{\"name\": \"a\"}", "UPDATE{\"name\": \"b\"}", "DELETE{\"name\": \"b\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 | id bigint PRIMARY KEY, scan oid | OWNED BY NONE | large object
          2 | id int PRIMARY KEY | OWNED BY NONE | sequence public.number
          3 | id text PRIMARY KEY | OWNED BY item.id | sequence public.number
          4 | id bigint PRIMARY KEY | MINVALUE 1000 MAXVALUE 9999 START 1000 RESTART | sequence public.number
          5 | id text PRIMARY KEY DEFAULT draw_number() | OWNED BY NONE | sequence public.number
          """)
  void refusesValuesThatWouldRepeatAtAnotherOffice(
      int index, String columns, String sequenceOptions, String expectedError) throws Exception {
    try (var head = new TestDatabase(cluster, "repeated_" + index).create()) {
      head.execute(
          (columns.contains("draw_number") ? NUMBER : "CREATE SEQUENCE number;")
              + "CREATE TABLE item (%s); ALTER SEQUENCE number %s"
                  .formatted(columns, sequenceOptions));
      head.runSetup("init", "--config", writeNetwork("item")).assertFailure(expectedError);
    }
  }

  @Test
  void assignsARangeToTheSequenceOfADefaultsFunctionAndNoneToALocalOne() throws Exception {
    try (var head = new TestDatabase(cluster, "numbered").create()) {
      head.execute(
          NUMBER
              + """
              CREATE TABLE item (id bigint PRIMARY KEY DEFAULT draw_number(), code int UNIQUE);
              CREATE SEQUENCE ticket; COMMENT ON SEQUENCE ticket IS 'rowship: local'
              """);
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      assertThat(head.queryStrings("SELECT (draw_number() >> 51, nextval('ticket'))"))
          .containsExactly("(1,1)");
    }
  }

  @Test
  void joinTakesTheModesOfTheHeadOfficeAndUninstallRemovesThem() throws Exception {
    try (var head = new TestDatabase(cluster, "modes").create();
        var depot = new TestDatabase(cluster, "modes_depot").create()) {
      for (TestDatabase office : List.of(head, depot)) {
        office.execute(
            "CREATE SEQUENCE number; CREATE TABLE item (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, code bigint UNIQUE)");
      }
      head.execute(
          """
          COMMENT ON SEQUENCE number IS 'rowship: ranged'; COMMENT ON SEQUENCE item_id_seq IS 'rowship: 32-bit';
          INSERT INTO item DEFAULT VALUES; DELETE FROM item
          """);
      head.runSetup("init", "--config", writeNetwork("item")).assertSuccess();
      head.startAgentAndWait();
      joinDepot(head, depot);
      String insert = "INSERT INTO item (code) VALUES (nextval('number')) RETURNING ";
      assertThat(depot.queryStrings(insert + "(id >> 24, code >> 51)")).containsExactly("(2,2)");
      depot.execute("DELETE FROM item");
      head.runCommand("wait").assertSuccess();
      depot.runCommand("uninstall", "--database", depot.adminUrl).assertSuccess();
      assertThat(depot.queryStrings(insert + "id")).containsExactly("2");
    }
  }

  @Test
  void keepsRuleRoutedRowsAndRangesOnlyTheSequencesOfKeys() throws Exception {
    try (var head = new TestDatabase(cluster, "routed").create()) {
      head.execute(
          """
          CREATE SEQUENCE toll_id_seq; CREATE SEQUENCE receipt_number;
          CREATE TABLE toll (id int PRIMARY KEY DEFAULT nextval('toll_id_seq'), day int UNIQUE, receipt text UNIQUE DEFAULT 'R' || nextval('receipt_number'));
          CREATE TABLE toll_early (CHECK (day < 5)) INHERITS (toll);
          CREATE TABLE refund (id uuid PRIMARY KEY, first_toll_id int, toll_id int, next_id bigint GENERATED ALWAYS AS (toll_id + 1) STORED);
          CREATE TABLE fine (fine_id serial);
          CREATE VIEW refunded AS SELECT first_toll_id FROM refund;
          CREATE RULE route AS ON INSERT TO toll WHERE NEW.day < 5 DO INSTEAD INSERT INTO toll_early (day) VALUES (NEW.day);
          CREATE FUNCTION count_tolls() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM toll';
          INSERT INTO toll (day) VALUES (1), (9)
          """);
      Path network = writeNetwork("toll_early", "toll", "refund", "fine");
      Path script = directory.resolve("fix.sql");
      head.runSetup("init", "--config", network, "--dry-run", "--fix-script", script)
          .assertFailure("count_tolls");
      head.executeAsAdmin(Files.readString(script));
      head.runSetup("init", "--config", network).assertSuccess();
      head.execute(
          "INSERT INTO toll (day) VALUES (2); INSERT INTO refund SELECT gen_random_uuid(), id FROM toll");
      assertThat(head.queryStrings("SELECT (day, length(receipt)) FROM toll ORDER BY day"))
          .containsExactly("(1,2)", "(2,17)", "(9,2)");
      assertThat(head.queryStrings("INSERT INTO fine DEFAULT VALUES RETURNING fine_id >> 51"))
          .containsExactly("1");
      assertThat(head.runCommand("doctor").assertSuccess().stdout()).doesNotContain("toll_id_seq");
    }
  }

  @Test
  void dryRunChecksTheRowsOfEachTableBesideAnOpenWrite() throws Exception {
    try (var head = new TestDatabase(cluster, "busy").create();
        Connection writer = new Database(head.adminUrl).connectWithDefaults()) {
      head.execute(
          ITEM
              + "CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate VALUES (0); INSERT INTO item VALUES (1, repeat('x', 33 << 20))");
      Sql.execute(writer, "BEGIN; INSERT INTO rate VALUES (1); INSERT INTO item VALUES (2)");
      Path network =
          Files.writeString(
              directory.resolve("network.yaml"),
              "offices: {head: {id: 1}}\ntables: {item: {}, rate: {token: true, token_condition: 1 / id > 0}}");
      assertThat(
              head.runSetup("init", "--config", network, "--dry-run")
                  .assertFailure("obstacles: 2")
                  .stderr())
          .contains("division by zero", "a row of public.item has");
    }
  }

  @Test
  void refusesASubscribedTable() throws Exception {
    try (var publisher = new TestDatabase(cluster, "publisher").create();
        var head = new TestDatabase(cluster, "subscriber").create()) {
      publisher.execute(ITEM + "CREATE PUBLICATION feed FOR TABLE item");
      head.execute(ITEM);
      head.executeAsAdmin(
          "CREATE SUBSCRIPTION item_feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false, enabled = false)"
              .formatted(publisher.adminUrl));
      head.runSetup("init", "--config", writeNetwork("item")).assertFailure("item_feed");
    }
  }

  @Test
  void refusesAMigrationThatAddsAnUnsafeColumn() throws Exception {

    cluster.applyMigration("ALTER TABLE item ADD scan oid").assertFailure("large object");
    cluster
        .applyMigration("ALTER TABLE item ADD parent_id int REFERENCES item")
        .assertFailure("parent_id, which is too narrow");
    assertThatThrownBy(() -> cluster.execute("head", "SELECT parent_id FROM item"))
        .hasMessageContaining("does not exist");
  }
}
