package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.TaskGroup;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The agent on a server whose applications have settings, functions and pools of their own. */
@Timeout(300)
class OrdinaryServerIT {
  private static final String SCHEMA =
      """
      CREATE FUNCTION get_max_weight() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 30; END';
      CREATE FUNCTION is_allowed(weight int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN weight <= get_max_weight(); END';
      CREATE TYPE speed AS ENUM ('express');
      CREATE TABLE delivery (id int PRIMARY KEY, weight int CHECK (is_allowed(weight)), speed speed DEFAULT 'express',
        dispatch_date date, delivered_at timestamptz CHECK (delivered_at >= dispatch_date),
        period tstzrange DEFAULT tstzrange(now(), NULL), address text);
      CREATE FUNCTION get_digits(phone text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT translate(phone, '() ', '') $$;
      CREATE FUNCTION get_area(phone text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT left(public.get_digits(phone), 3)';
      CREATE TABLE driver (id int PRIMARY KEY, phone text);
      CREATE INDEX ON driver (get_area(phone));
      CREATE OR REPLACE FUNCTION get_area(phone text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT left(get_digits(phone), 3)';
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "delivery: {token: true}\ndriver: {}", SCHEMA)
          .withPostgresSetting("timezone", "Europe/Ljubljana")
          .withPostgresSetting("max_connections", "30")
          .withAgentJavaOption("-Duser.language=ar")
          .withAgentJavaOption("-Duser.country=EG")
          .withAgentJavaOption("-Djava.io.tmpdir=/dev/null/unusable");

  private static final String HUB = "hub-1";
  private static final String DEPOT = "depot-1";

  @Test
  void constraintsRunWithTheApplicationsTimeZoneAndSearchPath() throws Exception {
    cluster.execute("head", "CALL rowship.acquire_token('delivery', '{\"id\": 1}')");
    cluster.execute(
        "head",
        "INSERT INTO delivery (id, weight, dispatch_date, delivered_at) VALUES (1, 3, '2027-03-02', '2027-03-02 00:30')");
    cluster.execute(DEPOT, "INSERT INTO driver VALUES (1, '(040) 222')");
    cluster.waitUntilConverged();
    cluster.execute(DEPOT, "CALL rowship.acquire_token('delivery', '{\"id\": 1}')");
    cluster.execute(DEPOT, "UPDATE delivery SET weight = 4 WHERE id = 1");
    cluster.applyMigration("ALTER TABLE driver ADD note text").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute(DEPOT, "UPDATE driver SET note = 'new' WHERE id = 1");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryString(
                "head", "SELECT weight || note FROM delivery JOIN driver USING (id)"))
        .isEqualTo("4new");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void functionOfALaterIndexGetsASearchPath() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.execute(
          office,
          """
          CREATE FUNCTION get_suffix(phone text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT right(public.get_digits(phone), 2)';
          CREATE INDEX ON driver (get_suffix(phone));
          CREATE OR REPLACE FUNCTION get_suffix(phone text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT right(get_digits(phone), 2)'
          """);
      cluster.waitUntilValue(
          office,
          "SELECT proconfig[1] FROM pg_proc WHERE proname = 'get_suffix'",
          "search_path=public, pg_temp");
    }
  }

  /** The agent holds 7 connections, and 1 for the tokens. */
  @Test
  void hubReplicatesWithItsIdleConnectionsWhenNoOtherIsFree() throws Exception {
    cluster.waitUntilConverged();
    cluster.waitUntilValue(
        HUB,
        "SELECT count(*) <= 8 FROM pg_stat_activity WHERE application_name LIKE 'rowship%'",
        "t");
    String earlierLog = cluster.readAgentLog(HUB);
    cluster.executeAsAdmin(HUB, limitConnections(0));
    try {
      cluster.execute("head", "INSERT INTO driver SELECT generate_series(1000, 50000)");
      cluster.execute(DEPOT, "INSERT INTO driver VALUES (2)");
      cluster.waitUntilConverged();
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status").stdout())
                  .contains("the CONNECTION LIMIT of the database"));
    } finally {
      cluster.executeAsAdmin(HUB, limitConnections(-1));
    }
    assertThat(cluster.readAgentLog(HUB).substring(earlierLog.length()))
        .doesNotContain("replication stopped");
  }

  /** The kernel of a paused server still answers keepalives, so only a read timeout detects it. */
  @Test
  void readTimeoutEndsTheSessionOfAPausedServer() throws Exception {
    cluster.waitUntilConverged();
    int logLength = cluster.readAgentLog(DEPOT).length();
    cluster.pause(DEPOT, ProcessKind.DATABASE);
    try {
      cluster.execute("head", "INSERT INTO driver VALUES (60)");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog(DEPOT).substring(logLength))
                  .contains("replication stopped"));
    } finally {
      cluster.resume(DEPOT, ProcessKind.DATABASE);
    }
    cluster.waitUntilValue(DEPOT, "SELECT count(*) FROM driver WHERE id = 60", 1);
    cluster.waitUntilConverged();
  }

  @Test
  void frozenAgentDoesNotPreventAFastShutdown() throws Exception {
    cluster.waitUntilConverged();
    cluster.pause(DEPOT, ProcessKind.AGENT);
    try {
      cluster.execute(DEPOT, "INSERT INTO driver VALUES (61)");
      var server = cluster.getOffice(DEPOT).getServer().process();
      server.stop("INT", TestCluster.TIMEOUT);
      assertThat(server.readLogTail(2000)).contains("database system is shut down");
    } finally {
      cluster.resume(DEPOT, ProcessKind.AGENT);
    }
    cluster.start(DEPOT, ProcessKind.DATABASE);
    cluster.waitUntilValue("head", "SELECT count(*) FROM driver WHERE id = 61", 1);
  }

  @Test
  void doctorNamesAPublicationOfAllTablesAlsoInTheCLocale() throws Exception {
    cluster.executeAsAdmin("head", "CREATE PUBLICATION skladišče FOR ALL TABLES");
    try {
      ProcessBuilder doctor =
          CommandResult.createRowshipBuilder(
              "doctor", "--json", "--directory=" + cluster.getDirectory());
      doctor.environment().put("LC_ALL", "C");
      assertThat(CommandResult.runProcess(doctor).parseJson().toString())
          .contains("skladišče", "FOR TABLES IN SCHEMA");
      cluster.execute("head", "INSERT INTO driver VALUES (62); DELETE FROM driver WHERE id = 62");
      cluster.execute(DEPOT, "CALL rowship.acquire_token('delivery', '{\"id\": 62}')");
      cluster.waitUntilConverged();
    } finally {
      cluster.executeAsAdmin("head", "DROP PUBLICATION skladišče");
    }
  }

  @Test
  void statusReportsThatNoConnectionIsFree() throws Exception {
    try (TaskGroup connections = new TaskGroup()) {
      Waits.waitUntilAsserted(
          () -> {
            assertThatThrownBy(
                    () -> {
                      while (true) {
                        connections.register(cluster.connect(HUB));
                      }
                    })
                .extracting("SQLState")
                .isEqualTo("53300");
            assertThat(cluster.runCommand("status").stdout())
                .contains("max_connections is used up", "pg_terminate_backend");
          });
    }
  }

  @Test
  void failureOfStatusLeavesTheLinksOpen() throws Exception {
    cluster.waitUntilConverged();
    String earlierLog = cluster.readAgentLog(HUB);
    cluster.executeAsAdmin(
        HUB, "ALTER TABLE rowship.status_snapshot ADD CONSTRAINT broken CHECK (false) NOT VALID");
    try {
      Waits.waitUntilAsserted(() -> assertThat(cluster.readAgentLog(HUB)).contains("\"broken\""));
      cluster.execute(DEPOT, "INSERT INTO driver VALUES (3)");
      cluster.waitUntilConverged();
    } finally {
      cluster.executeAsAdmin(HUB, "ALTER TABLE rowship.status_snapshot DROP CONSTRAINT broken");
    }
    assertThat(cluster.readAgentLog(HUB).substring(earlierLog.length()))
        .doesNotContain("replication stopped");
  }

  @Test
  void serverTimeoutsDoNotApplyToTheReplicationConnection() throws Exception {
    Database database =
        new Database(
            cluster.getOffice(HUB).getServer().getAdminUrl()
                + "?options=-c%20lock_timeout%3D1%20-c%20statement_timeout%3D9s");
    try (TaskGroup tasks = new TaskGroup()) {
      assertThat(
              Sql.queryBoolean(
                  database.connectForReplication(tasks),
                  "SELECT current_setting('lock_timeout') || current_setting('statement_timeout') = '00'"))
          .isTrue();
    }
  }

  @Test
  void poolerIsRefused() throws Exception {
    URI url = URI.create(cluster.getOffice(HUB).getServer().getAdminUrl());
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var unused = Fixtures.startThread(() -> relayWithOwnProcessId(listener, url));
      Database pooled =
          new Database(
              url.toString().replace(":" + url.getPort(), ":" + listener.getLocalPort())
                  + "?sslmode=disable&gssencmode=disable");
      assertThatThrownBy(pooled::connect).hasMessageContaining("connection pooler");
    }
  }

  /** Relays one connection and, like a pooler, replaces the process ID in BackendKeyData. */
  private static Void relayWithOwnProcessId(ServerSocket listener, URI url) throws IOException {
    try (Socket client = listener.accept();
        Socket server = new Socket(url.getHost(), url.getPort())) {
      var unused =
          Fixtures.startThread(() -> client.getInputStream().transferTo(server.getOutputStream()));
      DataInputStream input = new DataInputStream(server.getInputStream());
      for (int type = input.read(); type >= 0; type = input.read()) {
        int length = input.readInt();
        ByteBuffer message =
            ByteBuffer.allocate(1 + length)
                .put((byte) type)
                .putInt(length)
                .put(input.readNBytes(length - Integer.BYTES));
        client
            .getOutputStream()
            .write((type == 'K' ? message.putInt(1 + Integer.BYTES, 1) : message).array());
      }
      return null;
    }
  }

  private static String limitConnections(int limit) {
    return "DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I CONNECTION LIMIT %s', current_database()); END $$"
        .formatted(limit);
  }
}
