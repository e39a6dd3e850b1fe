package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Database;
import org.rowship.testing.LoginRoles;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Users' expressions get the servers' settings, and a schema public that any role can write. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class TableSettingsIT {
  private static final String HEAD = "head";
  private static final String HUB = "hub";

  /** The JDBC driver replaces the server's values. */
  private static final String SET_DEFAULTS =
      "SET TimeZone = 'Europe/Ljubljana'; SET DateStyle = 'ISO, DMY';";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub: {id: 2, parent: head}",
              """
              booking: {}
              account: {}
              parcel: {}
              site: {}
              rate: {token: true, token_condition: "public.is_code(code)"}
              """,
              """
              CREATE EXTENSION citext;
              CREATE FUNCTION parse_date(value text) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT value::date';
              CREATE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(code)';
              CREATE FUNCTION is_code(code text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN normalize_code(code) = code; END';
              CREATE FUNCTION is_staff(email citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN email LIKE '%@freight.example'; END$$;
              CREATE DOMAIN code AS text CHECK (is_code(VALUE));
              CREATE TABLE booking (id int PRIMARY KEY, due_text text CHECK (due_text::date > '2000-01-01'),
                due date GENERATED ALWAYS AS (parse_date(due_text)) STORED, trigger_due date);
              CREATE FUNCTION set_due() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.trigger_due := parse_date(NEW.due_text); RETURN NEW; END';
              CREATE TRIGGER set_due BEFORE INSERT OR UPDATE ON booking FOR EACH ROW EXECUTE FUNCTION set_due();
              CREATE TABLE account (id int PRIMARY KEY, email citext, is_staff boolean GENERATED ALWAYS AS (is_staff(email)) STORED);
              CREATE TABLE parcel (id int PRIMARY KEY, code text CHECK (is_code(code)), sent_at timestamptz, sent_on date, tags text[],
                due_text text CHECK (due_text::date > sent_on), CHECK (sent_at::date = sent_on));
              CREATE TABLE site (id int PRIMARY KEY, latitude float8, longitude float8);
              CREATE TABLE rate (code code PRIMARY KEY, price int);
              """)
          .withPostgresSetting("timezone", "Europe/Ljubljana")
          .withPostgresSetting("datestyle", "ISO,DMY");

  @BeforeAll
  static void sharePublicSchema() throws Exception {
    LoginRoles.createRole(cluster, "analyst", "GRANT CREATE ON SCHEMA public TO PUBLIC");
    for (String office : cluster.getOfficeNames()) {
      cluster.kill(office, ProcessKind.AGENT);
      cluster.start(office, ProcessKind.AGENT);
    }
  }

  /** An agent that is still starting would store the settings of the next test. */
  @BeforeEach
  void waitForAgents() {
    cluster.waitUntilConverged();
  }

  private static void assertEverywhere(String query, String... expected) throws SQLException {
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, query)).as(office).containsExactly(expected);
    }
  }

  @Test
  void appliedRowsGetTheFieldOrderOfDates() throws SQLException {
    cluster.execute(
        HUB, SET_DEFAULTS + "INSERT INTO booking VALUES (1, '03.04.2027'), (2, '23.04.2027')");
    assertEverywhere(
        "SELECT due FROM booking WHERE id <= 2 ORDER BY id", "2027-04-03", "2027-04-23");
  }

  @Test
  void ignoresSettingsThatTheServerHasNotLoaded() throws Exception {
    cluster.waitUntilValue(HEAD, "SELECT rowship.find_recorded_setting('timezone') > ''", "t");
    try {
      cluster.executeAsAdmin(HEAD, "ALTER SYSTEM SET datestyle = 'ISO, YMD'");
      cluster.executeAsAdmin(HEAD, "ALTER SYSTEM SET timezone = 'Asia/Tokyo'");
      assertThat(readHeadSettings()).isEqualTo("Europe/Ljubljana ISO, DMY");
      cluster.executeAsAdmin(HEAD, "SELECT pg_reload_conf()");
      Waits.waitUntilAsserted(
          () -> assertThat(readHeadSettings()).isEqualTo("Asia/Tokyo ISO, YMD"));
    } finally {
      cluster.executeAsAdmin(HEAD, "ALTER SYSTEM RESET ALL");
      cluster.executeAsAdmin(HEAD, "SELECT pg_reload_conf()");
      cluster.kill(HEAD, ProcessKind.AGENT);
    }
  }

  @Test
  void ignoresATimeZoneThatWasEditedBeforeTheAgentStarted() throws Exception {
    cluster.kill(HEAD, ProcessKind.BOTH);
    cluster.start(HEAD, ProcessKind.DATABASE);
    try {
      cluster.executeAsAdmin(HEAD, "ALTER SYSTEM SET timezone = 'Asia/Tokyo'");
      cluster.start(HEAD, ProcessKind.AGENT);
      cluster.waitUntilValue(HEAD, "SELECT rowship.find_recorded_setting('timezone') > ''", "t");
      assertThat(readHeadSettings()).isEqualTo("Europe/Ljubljana ISO, DMY");
    } finally {
      cluster.executeAsAdmin(HEAD, "ALTER SYSTEM RESET ALL");
    }
  }

  /** The server writes this file at its start. */
  @Test
  void commandLinePrecedesTheConfigurationFiles() throws Exception {
    String query = "SELECT rowship.get_server_setting(?)";
    Path file = cluster.getOffice(HEAD).getDirectory().resolve("postgres/postmaster.opts");
    String commandLine = Files.readString(file);
    Files.writeString(
        file,
        commandLine.strip()
            + " \"-cTimeZone=UTC\" \"-c\" \"timezone=Asia/Tokyo\" \"--search-path=a, \"b c\"\"\n");
    try {
      assertThat(cluster.queryString(HEAD, query, "timezone")).isEqualTo("Asia/Tokyo");
      assertThat(cluster.queryString(HEAD, query, "search_path")).isEqualTo("a, \"b c\"");
      assertThat(cluster.queryString(HEAD, query, "datestyle")).isEqualTo("ISO,DMY");
    } finally {
      Files.writeString(file, commandLine);
    }
  }

  private static String readHeadSettings() throws SQLException {
    try (Connection connection =
        new Database(cluster.getOffice(HEAD).getServer().getAdminUrl()).connect()) {
      ApplicationSettings settings = ApplicationSettings.readDefaults(connection);
      return settings.timeZone() + " " + settings.dateStyle();
    }
  }

  @Test
  void appliedRowsGetTheOperatorsOfASharedSchema() throws SQLException {
    cluster.execute(HUB, "INSERT INTO account VALUES (1, 'clerk@Freight.example')");
    assertEverywhere("SELECT is_staff FROM account", "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION format(text, text, text) RETURNS text LANGUAGE sql RETURN ''",
        "CREATE FUNCTION is_code(varchar) RETURNS boolean LANGUAGE sql RETURN true",
        "CREATE FUNCTION tidy(varchar) RETURNS text LANGUAGE sql RETURN ''; ALTER FUNCTION tidy RENAME TO upper",
        "CREATE DOMAIN btrim AS text",
        "CREATE OPERATOR || (LEFTARG = int, RIGHTARG = int, FUNCTION = int4pl)"
      })
  void anotherRoleCannotOverloadANameInASharedSchema(String statement) {
    assertThatThrownBy(() -> LoginRoles.execute(cluster, HUB, "analyst", statement))
        .hasMessageContaining("of the role analyst has the name of");
  }

  @Test
  void anotherRoleCanCreateOtherObjectsInASharedSchema() throws SQLException {
    LoginRoles.execute(
        cluster,
        HUB,
        "analyst",
        "CREATE TABLE log (id serial PRIMARY KEY); CREATE TABLE line (); CREATE FUNCTION format_label(text) RETURNS text LANGUAGE sql RETURN ''");
    assertThat(cluster.queryStrings(HUB, "SELECT rowship.get_application_path()"))
        .containsExactly("pg_catalog, public, pg_temp");
  }

  @Test
  void existingOverloadRemovesItsSchemaFromThePath() throws Exception {
    cluster.executeAsAdmin(
        HEAD,
        """
        SET session_replication_role = replica; SET ROLE analyst;
        CREATE FUNCTION round(float8, int) RETURNS int LANGUAGE sql RETURN 0
        """);
    try {
      assertThat(cluster.queryStrings(HEAD, "SELECT rowship.get_application_path()"))
          .containsExactly("pg_catalog, pg_temp");
      assertThat(cluster.runCommand("doctor").stdout())
          .contains("public.round(double precision,integer) of the role analyst");
      cluster.execute(HEAD, "CREATE TABLE pallet (id int PRIMARY KEY, code code)");
      cluster.runCommand("table", "add", "pallet").assertFailure("without the schema public");
    } finally {
      cluster.executeAsAdmin(HEAD, "DROP FUNCTION public.round(float8, int)");
      cluster.kill(HEAD, ProcessKind.AGENT);
    }
  }

  @Test
  void keyCanBeReplacedUnderConstraintsThatNeedTheSettings() throws SQLException {
    String values = "'AB', '2027-01-02 00:30', '2027-01-02', '{}', '23.04.2027'";
    cluster.execute(
        HUB,
        SET_DEFAULTS
            + """
            INSERT INTO parcel VALUES (1, %1$s); DELETE FROM parcel; INSERT INTO parcel VALUES (1, %1$s);
            WITH removed AS (DELETE FROM parcel RETURNING id) INSERT INTO parcel SELECT id, %1$s FROM removed
            """
                .formatted(values));
    assertEverywhere("SELECT _version FROM parcel", "5");
  }

  @Test
  void resolutionGivesTriggersTheFieldOrderOfDates() throws Exception {
    cluster.execute(HEAD, "INSERT INTO booking VALUES (3)");
    long conflictId =
        createConflict(
            "UPDATE booking SET due_text = '%s' WHERE id = 3", "03.04.2027", "05.05.2027");
    cluster
        .runCommand("conflict", "resolve", "--keep=loser", String.valueOf(conflictId))
        .assertSuccess();
    assertEverywhere("SELECT trigger_due FROM booking WHERE id = 3", "2027-04-03");
  }

  @Test
  void migrationGetsTheFieldOrderOfDates() throws Exception {
    cluster.execute(HEAD, "INSERT INTO site VALUES (3)");
    cluster
        .applyMigration(
            "ALTER TABLE site ADD opened_on date DEFAULT '01.04.2027', ADD closed_on date DEFAULT parse_date('02.04.2027')",
            "--assume-current")
        .assertSuccess();
    assertEverywhere(
        "SELECT opened_on || ' ' || closed_on FROM site WHERE id = 3", "2027-04-01 2027-04-02");
  }

  @Test
  void guardWorksWithoutStandardConformingStrings() {
    assertThatThrownBy(
            () ->
                cluster.execute(
                    HUB,
                    "SET standard_conforming_strings = off; CREATE SEQUENCE site_number; ALTER TABLE site ALTER id SET DEFAULT nextval('site_number')"))
        .hasMessageContaining("from a sequence");
  }

  @Test
  void bulkStatementsIgnoreTheExtraErrorsOfPlpgsql() throws SQLException {
    cluster.execute(
        HUB,
        """
        SET plpgsql.extra_errors = 'all'; INSERT INTO site VALUES (10), (11), (12);
        UPDATE site SET latitude = 1 WHERE id >= 10; DELETE FROM site WHERE id > 10
        """);
    assertEverywhere("SELECT id FROM site WHERE id >= 10 AND latitude = 1", "10");
  }

  @Test
  void resolutionRunsNoOverloadOfAnotherRole() throws Exception {
    cluster.execute(HEAD, "INSERT INTO site VALUES (2)");
    long conflictId = createConflict("UPDATE site SET latitude = %s WHERE id = 2", "1", "2");
    cluster.executeAsAdmin(
        HEAD,
        """
        SET session_replication_role = replica; SET ROLE analyst;
        CREATE FUNCTION format(text, text, text) RETURNS text LANGUAGE plpgsql AS $$BEGIN RAISE 'overloaded'; END$$
        """);
    try {
      cluster
          .runCommand("conflict", "resolve", "--keep=loser", String.valueOf(conflictId))
          .assertSuccess();
    } finally {
      cluster.executeAsAdmin(HEAD, "DROP FUNCTION public.format(text, text, text)");
      cluster.kill(HEAD, ProcessKind.AGENT);
    }
    assertThat(cluster.queryLong(HEAD, "SELECT latitude FROM site WHERE id = 2")).isOne();
  }

  /** Returns the ID of the conflict between two runs of {@code update}. */
  private static long createConflict(String update, String loserValue, String winnerValue)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.kill(HUB, ProcessKind.AGENT);
    cluster.execute(HUB, SET_DEFAULTS + update.formatted(loserValue));
    cluster.execute(HEAD, SET_DEFAULTS + update.formatted(winnerValue));
    cluster.start(HUB, ProcessKind.AGENT);
    cluster.waitUntilValue(HEAD, "SELECT count(*) FROM rowship.conflict WHERE state = 'open'", 1);
    return cluster.queryLong(HEAD, "SELECT conflict_id FROM rowship.conflict WHERE state = 'open'");
  }

  @Test
  void tokensWorkWithFunctionsThatNeedThePath() throws Exception {
    cluster.execute(HEAD, "INSERT INTO rate VALUES ('AB', 1)");
    cluster.waitUntilConverged();
    cluster.execute(HUB, "CALL rowship.acquire_token('rate', '{\"code\": \"AB\"}', '100 s')");
    cluster.execute(HUB, "UPDATE rate SET price = 2");
    assertEverywhere("SELECT price || ' ' || _token_holder FROM rate", "2 2");
    cluster.runCommand("verify").assertSuccess();
  }

  /** It rebuilds the hub, whose roles then have no passwords. */
  @Test
  @Order(Integer.MAX_VALUE)
  void indexedFunctionOfAnExtensionGetsItsSearchPath() throws Exception {
    cluster.executeAsAdmin(HEAD, "CREATE EXTENSION earthdistance CASCADE");
    cluster.execute(HEAD, "CREATE INDEX ON site USING gist (ll_to_earth(latitude, longitude))");
    cluster.execute(HUB, "INSERT INTO site VALUES (1, 45, 16)");
    Waits.waitUntilAsserted(
        () -> cluster.executeAsAdmin(HEAD, "SET search_path = pg_catalog; TABLE public.site"));
    cluster.waitUntilConverged();
    cluster.deleteDisk(HUB);
    cluster.start(HUB, ProcessKind.BOTH);
    cluster.waitUntilValue(HUB, "SELECT has_rows::text FROM rowship.local_state", true);
    assertEverywhere("SELECT id FROM site WHERE longitude = 16", "1");
  }
}
