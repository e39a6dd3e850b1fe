package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** A script is judged by its effect on the catalog, and does not change the agent's session. */
final class ScriptEffectsIT {
  private static final String SEQUENCE_STATE =
      "SELECT (last_value, is_called)::text FROM audit_id_seq";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub-1: {id: 2, parent: head}",
              """
              invoice: {}
              rate: {}
              price: {}
              zone: {}
              article: {}
              '"sales order"': {}""",
              """
              CREATE TYPE stage AS ENUM ('new', 'paid');
              CREATE TABLE invoice (id bigint PRIMARY KEY, stage stage, weight numeric(10, 3), count int, note varchar(5));
              CREATE TABLE "sales order" (id bigint PRIMARY KEY);
              CREATE TABLE audit (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY);
              CREATE TABLE observation (name text, value text);
              CREATE FUNCTION get_factor() RETURNS numeric IMMUTABLE RETURN 1.2;
              CREATE FUNCTION add_tax(net numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN net * public.get_factor(); END';
              CREATE FUNCTION fold_code(text) RETURNS text IMMUTABLE RETURN lower($1);
              CREATE FUNCTION get_prefix(text) RETURNS text IMMUTABLE RETURN left($1, 1);
              CREATE FUNCTION is_valid(numeric) RETURNS boolean IMMUTABLE RETURN $1 >= 0;
              CREATE FUNCTION is_short(text) RETURNS boolean IMMUTABLE RETURN length($1) < 9;
              CREATE FUNCTION get_half(int) RETURNS int IMMUTABLE RETURN $1 / 2;
              CREATE FUNCTION get_double(int) RETURNS int IMMUTABLE RETURN $1 * 2;
              CREATE DOMAIN short_text AS text CHECK (is_short(VALUE));
              CREATE TABLE rate (id bigint PRIMARY KEY, code short_text, net numeric CONSTRAINT valid_net CHECK (is_valid(net)),
                gross numeric GENERATED ALWAYS AS (add_tax(net)) STORED);
              CREATE UNIQUE INDEX rate_code ON rate (fold_code(code));
              CREATE INDEX rate_prefix ON rate (get_prefix(code));
              CREATE TABLE price (id bigint PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (get_double(net)) STORED);
              CREATE TABLE zone (id int PRIMARY KEY, size int) PARTITION BY RANGE (id);
              CREATE TABLE zone_default PARTITION OF zone DEFAULT;
              CREATE INDEX ON zone_default (get_half(size));
              CREATE TEXT SEARCH DICTIONARY plain (TEMPLATE = simple); CREATE TEXT SEARCH CONFIGURATION goods (COPY = simple);
              ALTER TEXT SEARCH CONFIGURATION goods ALTER MAPPING FOR asciiword WITH plain;
              CREATE TEXT SEARCH CONFIGURATION titles (COPY = simple);
              CREATE FUNCTION parse_title(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS $$ SELECT to_tsvector('public.titles', $1) $$;
              CREATE TABLE article (id bigint PRIMARY KEY, name text, words tsvector GENERATED ALWAYS AS (to_tsvector('goods', name)) STORED);
              CREATE INDEX article_title ON article USING gin (parse_title(name));
              CREATE PROCEDURE add_numbering() LANGUAGE plpgsql AS $$ BEGIN
                CREATE SEQUENCE invoice_number; ALTER TABLE invoice ADD number int; ALTER TABLE invoice ALTER number SET DEFAULT nextval('invoice_number');
              END $$;
              """)
          .withOtherPostgres("head")
          .withSeed("INSERT INTO invoice VALUES (1, 'paid')");

  @BeforeAll
  static void createRole() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office,
          "CREATE ROLE former_owner; GRANT CREATE ON SCHEMA public TO former_owner; GRANT former_owner TO "
              + cluster.queryString(
                  office,
                  "SELECT relowner::regrole::text FROM pg_class WHERE relname = 'invoice'"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE OR REPLACE FUNCTION add_tax(net numeric) RETURNS numeric IMMUTABLE RETURN net | which the generated column public.rate.gross calls
          CREATE OR REPLACE FUNCTION get_factor() RETURNS numeric IMMUTABLE RETURN 1.3 | function public.get_factor()
          DROP FUNCTION get_factor; CREATE FUNCTION get_factor() RETURNS numeric IMMUTABLE RETURN 1.3 | function public.get_factor()
          ALTER FUNCTION get_factor RENAME TO get_old_factor | function public.get_factor()
          DO 'BEGIN ALTER FUNCTION add_tax STRICT; END' | function public.add_tax(numeric)
          CREATE OR REPLACE FUNCTION fold_code(text) RETURNS text IMMUTABLE RETURN $1 | the index public.rate_code
          CREATE OR REPLACE FUNCTION get_prefix(text) RETURNS text IMMUTABLE RETURN $1 | the index public.rate_prefix
          CREATE OR REPLACE FUNCTION get_half(int) RETURNS int IMMUTABLE RETURN $1 | the index public.zone_default
          CREATE OR REPLACE FUNCTION is_valid(numeric) RETURNS boolean IMMUTABLE RETURN $1 > 0 | the constraint valid_net
          CREATE OR REPLACE FUNCTION is_short(text) RETURNS boolean IMMUTABLE RETURN length($1) < 3 | of public.short_text
          ALTER TABLE rate DROP CONSTRAINT valid_net; CREATE OR REPLACE FUNCTION is_valid(numeric) RETURNS boolean IMMUTABLE RETURN $1 > 0; ALTER TABLE rate ADD CHECK (is_valid(net)) | --allow-constraints
          CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 1; ALTER TABLE invoice ADD g int GENERATED ALWAYS AS (f(count)) STORED; CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 2 | public.invoice.g
          ALTER TABLE invoice ALTER weight TYPE numeric(10, 1); ALTER TABLE invoice ALTER weight TYPE numeric(14, 3) | numeric(10,3) to numeric(10,1) to numeric(14,3)
          DO 'BEGIN ALTER TABLE invoice ALTER weight TYPE int; ALTER TABLE invoice ALTER weight TYPE numeric(10, 3); END' | in one statement
          ALTER TABLE invoice ALTER count TYPE numeric(14, 2); ALTER TABLE invoice ALTER count TYPE numeric | in one statement
          ALTER TEXT SEARCH CONFIGURATION goods ALTER MAPPING FOR word WITH english_stem | configuration public.goods, which the generated column public.article.words calls
          ALTER TEXT SEARCH DICTIONARY plain (STOPWORDS = english) | the generated column public.article.words
          ALTER TEXT SEARCH CONFIGURATION titles DROP MAPPING FOR email | the index public.article_title
          CALL add_numbering() | invoice_number
          CREATE SEQUENCE order_number; ALTER TABLE "sales order" ADD number int; ALTER TABLE "sales order" ALTER number SET DEFAULT nextval('order_number') | order_number
          CREATE FUNCTION add_cent(numeric) RETURNS numeric IMMUTABLE RETURN $1; CREATE FUNCTION g(int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT public.add_cent($1)'; ALTER TABLE invoice ADD g numeric GENERATED ALWAYS AS (g(count)) STORED; CREATE FUNCTION add_cent(int) RETURNS numeric IMMUTABLE RETURN 1 | function public.add_cent(integer)
          INSERT INTO audit DEFAULT VALUES; SELECT 1 / 0 | division by zero
          SELECT setval('audit_id_seq', 77); SELECT 1 / 0 | division by zero
          SELECT setval('audit_id_seq', 77); DO $$ BEGIN PERFORM setval('audit_id_seq', 500); END $$ | changes rows, a sequence or a role
          ALTER TYPE stage OWNER TO former_owner; DO 'BEGIN REASSIGN OWNED BY former_owner TO CURRENT_USER; END' | PostgreSQL does not report
          """)
  void refusesScript(String script, String expectedError) throws Exception {
    String state = cluster.queryString("head", SEQUENCE_STATE);
    assertThatThrownBy(() -> issueScript(script)).hasMessageContaining(expectedError);
    assertThat(cluster.queryString("head", SEQUENCE_STATE)).isEqualTo(state);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE stage OWNER TO former_owner; DO 'BEGIN REASSIGN OWNED BY former_owner TO CURRENT_USER; DROP OWNED BY former_owner CASCADE; END'",
        "ALTER TABLE audit OWNER TO former_owner; DO 'BEGIN REASSIGN OWNED BY former_owner TO CURRENT_USER; END'",
        "ALTER TABLE observation OWNER TO former_owner; DO 'BEGIN REASSIGN OWNED BY former_owner TO CURRENT_USER; DROP OWNED BY former_owner; PERFORM FROM audit; END'",
        "ALTER TYPE stage OWNER TO former_owner; DO 'BEGIN REASSIGN OWNED BY former_owner TO CURRENT_USER; DROP OWNED BY former_owner CASCADE; DELETE FROM audit; END'"
      })
  void refusesABlockWithAnUnreportedStatementAndOffersNoDdl(String script) {
    assertThatThrownBy(() -> issueScript(script))
        .isInstanceOfSatisfying(
            BlockRefusedException.class, refusal -> assertThat(refusal.getDdl()).isEmpty());
  }

  @Test
  void acceptsABlockWhoseNewObjectsHaveOtherOids() throws Exception {
    issueScript(
        """
        DO $$ BEGIN
          CREATE TYPE mood AS ENUM ('calm');
          CREATE TABLE parent (id serial PRIMARY KEY, mood mood DEFAULT 'calm', body text CHECK (body <> ''));
          CREATE TABLE child (id int GENERATED ALWAYS AS IDENTITY, parent_id int REFERENCES parent, day date DEFAULT now());
          CREATE VIEW calm_parent AS SELECT id FROM parent WHERE mood = 'calm';
          CREATE TABLE scratch (id serial PRIMARY KEY); DROP TABLE scratch;
          CREATE FUNCTION count_parents() RETURNS bigint RETURN (SELECT count(*) FROM parent);
          GRANT SELECT ON parent TO former_owner;
          ALTER TABLE invoice ADD parent_id int REFERENCES parent, ADD label text DEFAULT 'a';
          BEGIN CREATE TABLE abandoned (id serial); CREATE TYPE mood AS ENUM (); EXCEPTION WHEN duplicate_object THEN NULL; END;
        END $$;
        DO 'BEGIN ALTER TABLE invoice DROP parent_id; DROP FUNCTION count_parents; DROP TABLE parent CASCADE; ALTER SEQUENCE child_id_seq RESTART 5; END'""");
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("hub-1", "SELECT nextval('child_id_seq')")).isEqualTo("5");
  }

  @Test
  void recomputesAColumnThatIsCreatedAgainAfterItsFunction() throws Exception {
    cluster.execute("head", "INSERT INTO price VALUES (1, 10)");
    cluster.waitUntilConverged();
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("hub-1", "INSERT INTO price VALUES (2, 20)");
    issueScript(
        """
        ALTER TABLE price DROP gross;
        CREATE OR REPLACE FUNCTION get_double(int) RETURNS int IMMUTABLE RETURN $1 * 2 + 1;
        ALTER TABLE price ADD gross int GENERATED ALWAYS AS (get_double(net)) STORED""");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertValues("SELECT array_agg(gross ORDER BY id)::text FROM price", "{21,41}");
  }

  @Test
  void acceptsChangesThatKeepAllValues() throws Exception {
    cluster
        .applyMigration(
            """
            CREATE OR REPLACE FUNCTION get_factor()   RETURNS numeric IMMUTABLE   RETURN 1.2;
            CREATE OR REPLACE FUNCTION add_tax(net numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql
              AS E' BEGIN\\r\\n  RETURN net * public.get_factor();\\r\\nEND ';
            CREATE FUNCTION get_factor(int) RETURNS int RETURN 1;
            CREATE SCHEMA report; CREATE FUNCTION report.get_factor() RETURNS int RETURN 1;
            CREATE FUNCTION scale_stage(stage, int) RETURNS int RETURN 1;
            CREATE OPERATOR * (LEFTARG = stage, RIGHTARG = int, FUNCTION = scale_stage);
            ALTER FUNCTION add_tax SET search_path = public;
            ALTER FUNCTION fold_code RENAME TO fold_text;
            ALTER TEXT SEARCH CONFIGURATION goods ALTER MAPPING FOR asciiword WITH plain; ALTER TEXT SEARCH DICTIONARY plain RENAME TO basic;
            ALTER TEXT SEARCH CONFIGURATION titles DROP MAPPING FOR email; REINDEX INDEX article_title;
            CREATE OR REPLACE FUNCTION get_prefix(text) RETURNS text IMMUTABLE RETURN left($1, 2);
            REINDEX INDEX rate_prefix;
            ALTER TABLE invoice ALTER note TYPE text; ALTER TABLE invoice ALTER note TYPE varchar(7);
            ALTER TABLE invoice ALTER weight TYPE int; ALTER TABLE invoice ALTER weight TYPE bigint; ALTER TABLE invoice DROP weight""",
            "--dry-run")
        .assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT setval('audit_id_seq', 99)", "INSERT INTO audit DEFAULT VALUES"})
  void keepsALocalSequenceInADryRun(String script) throws Exception {
    String state = cluster.queryString("head", SEQUENCE_STATE);
    cluster.applyMigration(script, "--dry-run").assertSuccess();
    assertThat(cluster.queryString("head", SEQUENCE_STATE)).isEqualTo(state);
  }

  @Test
  void setsALocalSequenceAtEachOffice() throws Exception {
    cluster.execute(
        "hub-1", "CREATE SEQUENCE locked; REVOKE UPDATE ON SEQUENCE locked FROM CURRENT_USER");
    issueScript("SELECT setval('audit_id_seq', 1234)");
    cluster.waitUntilConverged();
    assertValues(SEQUENCE_STATE, "(1234,t)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SET lock_timeout = 0 | current_setting('lock_timeout') ~ '^[48]00ms$' | true
          SELECT set_config('lock_timeout', '1h', true) | current_setting('lock_timeout') ~ '^[48]00ms$' | true
          RESET ALL | concat(current_setting('lock_timeout') <> '0', current_setting('deadlock_timeout'), current_setting('search_path')) | t1mspublic
          RESET ROLE | current_user = session_user | false
          SET SESSION AUTHORIZATION DEFAULT | current_user = session_user | false
          SET ROLE former_owner; SET lock_timeout = 0; CREATE TABLE owned (); SET ROLE NONE; ALTER TABLE owned OWNER TO CURRENT_USER | current_user IN (session_user, 'former_owner') | false
          SET DateStyle = German | '03.04.2027'::date | 03.04.2027
          SET DateStyle = German; RESET DateStyle | '03.04.2027'::date | 2027-03-04
          SET DateStyle = German; DO 'BEGIN COMMENT ON TABLE audit IS NULL; END' | '03.04.2027'::date | 03.04.2027
          SET client_encoding = LATIN1 | 'č' | č
          SET LOCAL TimeZone = 'Asia/Tokyo'; SET TIME ZONE 'UTC'; RESET TimeZone | current_setting('TimeZone') | Asia/Tokyo
          """)
  void restoresTheSessionAfterEachStatement(String statements, String expression, String expected)
      throws Exception {
    issueScript(
        "%s; DELETE FROM observation; INSERT INTO observation (value) VALUES ((%s)::text)"
            .formatted(statements, expression));
    cluster.waitUntilConverged();
    assertValues("SELECT value FROM observation", expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          unit | id uuid PRIMARY KEY DEFAULT gen_random_uuid() | DEFAULT | DELETE FROM unit
          carrier | id uuid PRIMARY KEY | gen_random_uuid() | TRUNCATE carrier
          dock | id bigint PRIMARY KEY DEFAULT rowship.next_key() | DEFAULT | DELETE FROM dock
          """)
  void refusesToAddATableWhoseSeedRowsHaveOtherKeysAtEachOffice(
      String table, String column, String key, String deletion) throws Exception {
    issueScript("CREATE TABLE %s (%s); INSERT INTO %1$s VALUES (%s)".formatted(table, column, key));
    cluster.runCommand("table", "add", table).assertFailure("once for each office");
    issueScript(deletion);
    cluster.runCommand("table", "add", table).assertSuccess();
  }

  @Test
  void refusesToAddATableUntilEachSeedRowWithAGeneratedKeyIsDeleted() throws Exception {
    issueScript(
        """
        CREATE TABLE vehicle (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text);
        INSERT INTO vehicle VALUES (DEFAULT, 'van'), (DEFAULT, 'truck'), ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'ship')""");
    issueScript("DELETE FROM vehicle WHERE name = 'van'");
    cluster.runCommand("table", "add", "vehicle").assertFailure("once for each office");
    issueScript("DELETE FROM vehicle WHERE name = 'truck'");
    issueScript("UPDATE vehicle SET name = 'barge'");
    cluster.runCommand("table", "add", "vehicle").assertSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          berth | | ADD id uuid PRIMARY KEY DEFAULT gen_random_uuid()
          quay | , id uuid DEFAULT gen_random_uuid() | ADD PRIMARY KEY (id)
          """)
  void refusesToAddATableWhoseSeedRowsGotTheirKeysLater(
      String table, @Nullable String column, String clause) throws Exception {
    issueScript(
        "CREATE TABLE %s (name text %s); INSERT INTO %1$s VALUES ('a')"
            .formatted(table, Strings.nullToEmpty(column)));
    issueScript("ALTER TABLE %s %s".formatted(table, clause));
    cluster.runCommand("table", "add", table).assertFailure("once for each office");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          tag | name text | INSERT INTO tag VALUES ('seed') | ALTER TABLE tag ADD id uuid PRIMARY KEY DEFAULT gen_random_uuid()
          label | name text, id uuid PRIMARY KEY DEFAULT gen_random_uuid() | UPDATE label SET name = upper(name); INSERT INTO label VALUES ('seed') | ALTER TABLE label ADD note text
          """)
  void addsATableThatHasOnlyTheApplicationsRowsLeft(
      String table, String columns, String seedScript, String lastScript) throws Exception {
    issueScript("CREATE TABLE %s (%s)".formatted(table, columns));
    cluster.execute("head", "INSERT INTO %s VALUES ('own')".formatted(table));
    issueScript(seedScript);
    issueScript("DELETE FROM %s WHERE name = 'seed'".formatted(table));
    issueScript(lastScript);
    cluster.runCommand("table", "add", table).assertSuccess();
  }

  @Test
  void addsATableWhoseSeedRowsHaveConstantKeys() throws Exception {
    issueScript(
        """
        CREATE TABLE country (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
        INSERT INTO country VALUES ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11')""");
    Path file = cluster.getDirectory().resolve("_schema.json");
    cluster.runCommand("schema", "export", file.toString()).assertSuccess();
    assertThat(file).content().contains("The local table public.country starts empty");
    cluster.runCommand("table", "add", "country").assertSuccess();
    cluster.runCommand("wait").assertSuccess();
    assertValues("SELECT count(*) FROM country", "1");
  }

  @Test
  void addsColumnsWhoseDefaultsUseTheScriptsFormats() throws Exception {
    issueScript(
        """
        SET DateStyle = German; SET IntervalStyle = sql_standard; SET extra_float_digits = -5;
        ALTER TABLE invoice ADD due_on date DEFAULT '03.04.2027', ADD delay interval DEFAULT '-1 2:00:00', ADD share float8 DEFAULT '0.123456789012345'""");
    cluster.waitUntilConverged();
    assertValues(
        "SELECT concat_ws(' ', due_on, extract(epoch FROM delay)::int, share) FROM invoice",
        "2027-04-03 -93600 0.123456789012345");
  }

  /** The script runs twice at each office, since its words do not name the altered table. */
  @Test
  void givesSeedRowsTheSameKeysAfterARepeatedAttempt() throws Exception {
    issueScript("CREATE TABLE status (id serial PRIMARY KEY)");
    issueScript("INSERT INTO status DEFAULT VALUES; ALTER TABLE \"sales order\" ADD remark text");
    cluster.waitUntilConverged();
    assertValues("SELECT id FROM status", "1");
  }

  @Test
  void refusesWhatAnEarlierReleaseWouldRunDifferently() throws Exception {
    cluster.waitUntilValue(
        "head", "SELECT count(*) FROM rowship.office_release WHERE office_id = 2", 1);
    issueScript("COMMENT ON TABLE audit IS 'Waits until the head office is current'");
    // The agent would restore the entry.
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head", "UPDATE rowship.office_release SET format_version = 4 WHERE office_id = 2");
    try {
      for (String script :
          List.of("SET client_encoding = LATIN1", "SET DateStyle = German", "RESET ROLE")) {
        assertThatThrownBy(() -> issueScript(script)).hasMessageContaining("needs release 0.5.0");
      }
      issueScript("SET client_encoding = UTF8; SET lock_timeout = 0; RESET lock_timeout");
    } finally {
      cluster.executeAsAdmin(
          "head", "UPDATE rowship.office_release SET format_version = " + FormatVersion.CURRENT);
    }
  }

  private static void assertValues(String query, String expected) throws Exception {
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, query)).as(office).isEqualTo(List.of(expected));
    }
  }

  private static void issueScript(String script) throws Exception {
    new MigrationIssuer(
            OfficeDirectory.open(cluster.getOffice("head").getDirectory()),
            new MigrationIssuer.Options(false, false, false))
        .issueMigration(SchemaChange.ofScript("test", script, null));
  }
}
