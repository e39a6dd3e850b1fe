package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Set-up names what replication changes for an application, and the manual's remedies work. */
final class SetupWarningsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 4}",
          "customer: {}\nshipment: {}",
          """
          CREATE TABLE customer (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE shipment (id int PRIMARY KEY, customer_id int REFERENCES customer)
          """);

  private static String addTables(String firstTable, String secondTable) throws Exception {
    return cluster.runCommand("table", "add", firstTable, secondTable).assertSuccess().stderr();
  }

  private static String runDoctor() throws Exception {
    return cluster.runCommand("doctor").stdout();
  }

  @Test
  void namesChecksThatAreNotImmutable() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE TABLE offer (id int PRIMARY KEY, ends_on date CONSTRAINT by_keyword CHECK (ends_on > current_date),
          CONSTRAINT by_function CHECK (ends_on > now()), CONSTRAINT by_cast CHECK (ends_on > 'now'::text::date));
        CREATE TABLE bid (id int PRIMARY KEY CONSTRAINT by_constant CHECK (id::text <> ''), made_on date CHECK (made_on > '2000-01-01'))
        """);
    assertThat(addTables("offer", "bid"))
        .contains("by_keyword on public.offer is not immutable", "by_function on", "by_cast on")
        .doesNotContain("on public.bid");
  }

  @Test
  void namesKeysThatJavaScriptCannotHold() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE TABLE wide (id bigserial PRIMARY KEY);
        CREATE TABLE narrow (id bigserial PRIMARY KEY); COMMENT ON SEQUENCE narrow_id_seq IS 'rowship: 32-bit'
        """);
    assertThat(addTables("wide", "narrow"))
        .contains("the keys in public.wide.id exceed JavaScript's safe integers");
    assertThat(cluster.queryLong("head", "INSERT INTO narrow DEFAULT VALUES RETURNING id"))
        .isLessThan(Integer.MAX_VALUE);
    long key = cluster.queryLong("head", "INSERT INTO wide DEFAULT VALUES RETURNING id");
    assertThat(
            cluster.queryString(
                "head", "SELECT jsonb_build_object('id', id::text) FROM public.wide"))
        .isEqualTo("{\"id\": \"" + key + "\"}");
  }

  @Test
  void namesNaturalJoins() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE TABLE dock (dock_id int PRIMARY KEY); CREATE TABLE visit (visit_id int PRIMARY KEY, dock_id int);
        CREATE VIEW earlier_view AS SELECT * FROM visit NATURAL JOIN dock;
        CREATE FUNCTION count_natural() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM visit Natural LEFT JOIN dock';
        CREATE FUNCTION count_using() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM visit JOIN dock USING (dock_id)'
        """);
    assertThat(addTables("dock", "visit"))
        .contains("count_natural(): it has a NATURAL JOIN")
        .doesNotContain("count_using", "earlier_view");
    cluster.execute(
        "head",
        """
        INSERT INTO dock VALUES (1); INSERT INTO visit VALUES (2, 1);
        CREATE VIEW later_view AS SELECT visit_id FROM visit NATURAL JOIN dock;
        CREATE FUNCTION count_parsed() RETURNS bigint RETURN (SELECT count(*) FROM visit NATURAL JOIN dock)
        """);
    assertThat(cluster.queryLong("head", "SELECT count_using() + count(*) FROM earlier_view"))
        .isEqualTo(2);
    assertThat(runDoctor())
        .contains("the view public.later_view joins", "the function public.count_parsed() joins")
        .doesNotContain("earlier_view");
  }

  @Test
  void partialIndexEndsTheWaitForAnUnchangedUniqueColumn() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (1, 'a')");
    assertThat(runDoctor()).contains("an UPDATE that assigns public.customer.code waits");
    assertThatThrownBy(SetupWarningsIT::saveCustomerBesideAnInsert)
        .extracting("SQLState")
        .isEqualTo("55P03");
    cluster
        .applyMigration(
            "CREATE UNIQUE INDEX ON customer (code) WHERE code IS NOT NULL; ALTER TABLE customer DROP CONSTRAINT customer_code_key",
            "--allow-constraints")
        .assertSuccess();
    saveCustomerBesideAnInsert();
    assertThat(runDoctor()).doesNotContain("public.customer.code");
  }

  private static void saveCustomerBesideAnInsert() throws SQLException {
    try (Connection inserter = cluster.connect("head")) {
      Sql.execute(inserter, "BEGIN; INSERT INTO shipment VALUES (1, 1)");
      cluster.execute("head", "SET lock_timeout = '500ms'; UPDATE customer SET code = 'a'");
    }
  }
}
