package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** All offices store the same value, also if its type's output function alters it. */
class TextFormIT {
  private static final String SCHEMA =
      """
      CREATE EXTENSION seg;
      CREATE DOMAIN document AS xml;
      CREATE TYPE attachment AS (name text, dropped int, body document, parts xml[]);
      ALTER TYPE attachment DROP ATTRIBUTE dropped;
      CREATE TABLE parcel (id int PRIMARY KEY, label attachment, papers attachment[], notes document[]);
      CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 9;
      CREATE FUNCTION is_short(query tsquery) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN numnode(query) < get_limit(); END';
      CREATE DOMAIN short_query AS tsquery CHECK (is_short(VALUE));
      CREATE TYPE measurement AS (weight float8, span seg);
      CREATE TABLE sample (id int PRIMARY KEY, query short_query, span seg, measurements measurement[]);
      CREATE TABLE saved_search (id int PRIMARY KEY, query tsquery);
      CREATE TABLE tariff (id int PRIMARY KEY, formula jsonpath, zone circle, rounding regproc, opens_at timetz);
      CREATE TEXT SEARCH CONFIGURATION freight (COPY = english);
      CREATE TABLE note (id int PRIMARY KEY, configuration regconfig);
      CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
      CREATE TRIGGER return_row BEFORE INSERT ON note FOR EACH ROW EXECUTE FUNCTION return_row();
      ALTER TABLE note ENABLE ALWAYS TRIGGER return_row;
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "parcel: {}\nsample: {}\ntariff: {}\nnote: {}",
          SCHEMA);

  @Test
  void nestedXmlKeepsItsTextInApplyResolutionsAndMigrations() throws Exception {
    String document = "<?xml version=\"1.0\"?>\n<a b=\"%s\\\">{,}</a>";
    String query =
        """
        SELECT concat_ws('|', label, papers, notes, (label).body::text, (label).parts[1]::text, (papers[0][2]).body::text, notes[1]::text)
        FROM parcel
        """;
    cluster.execute(
        "depot",
        """
        INSERT INTO parcel SELECT 1, a, array_fill(a, '{1,2}', '{0,1}') || ARRAY[NULL, ROW(NULL, NULL, '{}')::attachment], ARRAY[d, NULL, 'NULL', '']::document[]
        FROM (SELECT ROW('a "b"', d, ARRAY[d])::attachment AS a, d FROM (SELECT '%s'::xml AS d) d) a
        """
            .formatted(document));
    String expected = cluster.queryString("depot", query);
    assertThat(expected).endsWith(("|" + document).repeat(4));
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("head", query)).isEqualTo(expected);

    cluster.cutLink("depot");
    cluster.execute("depot", "SET LOCAL rowship.force_edit = on; UPDATE parcel SET id = id");
    cluster.execute("head", "UPDATE parcel SET label = NULL; UPDATE parcel SET papers = '{}'");
    cluster.healLink("depot");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 1);
    cluster.execute(
        "head", "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict");
    cluster.waitUntilConverged();
    cluster.applyMigration("ALTER TABLE parcel ADD note text").assertSuccess();
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, query)).isEqualTo(expected);
    }
  }

  @Test
  void refusesNestedXmlThatNoOtherOfficeCouldStore() {
    assertThatThrownBy(
            () ->
                cluster.execute(
                    "depot",
                    "INSERT INTO parcel (id, label.body) VALUES (2, xmlelement(name barcode, chr(29)))"))
        .hasMessageContaining("invalid XML content");
  }

  @Test
  void originStoresWhatTheTextFormReadsAs() throws Exception {
    cluster.execute(
        "depot",
        """
        SET LOCAL extra_float_digits = -5;
        INSERT INTO sample VALUES (1, 'a & (b & c)', '1.2345678', ARRAY[ROW(pi(), '1.2345678')::measurement]), (2, NULL, NULL, NULL)
        """);
    cluster.waitUntilConverged();
    String query =
        """
        SELECT concat_ws('|', (measurements[1]).weight = pi(), tsquerysend(query), seg_lower(span), seg_lower((measurements[1]).span))
        FROM sample WHERE id = 1
        """;
    assertThat(cluster.queryString("depot", query))
        .startsWith("t|")
        .isEqualTo(cluster.queryString("head", query));
  }

  @Test
  void replicaTriggerPassesANameThatEachSessionPrintsDifferently() throws Exception {
    cluster.execute("depot", "INSERT INTO note VALUES (1, 'freight')");
    cluster.execute(
        "depot", "SET LOCAL quote_all_identifiers = on; INSERT INTO note VALUES (2, 'english')");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT configuration FROM note ORDER BY id"))
        .containsExactly("freight", "english");
  }

  @Test
  void jsonPathComputesTheSameAtEachOffice() throws Exception {
    cluster.execute("depot", "INSERT INTO tariff VALUES (1, '5 + ($.kg * $.rate).ceiling()')");
    cluster.waitUntilConverged();
    String query =
        "SELECT jsonb_path_query_first(jsonb_build_object('kg', 10, 'rate', 1.25), formula) FROM tariff";
    assertThat(cluster.queryString("depot", query)).isEqualTo(cluster.queryString("head", query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      zone | circle(point(0, 0), -1) | invalid input syntax for type circle
      rounding | 'round(numeric)'::regprocedure | more than one function
      opens_at | '12:00+00'::timetz AT TIME ZONE interval '17 hours' | time zone displacement out of range
      """)
  void refusesAValueWhoseTextNoOtherOfficeCouldRead(
      String column, String value, String expectedError) {
    assertThatThrownBy(
            () ->
                cluster.execute(
                    "depot", "INSERT INTO tariff (id, %s) VALUES (2, %s)".formatted(column, value)))
        .hasMessageContaining(expectedError);
  }

  @Test
  void migrationStoresWhatTheTextFormReadsAs() throws Exception {
    cluster.execute("depot", "INSERT INTO sample (id) VALUES (3)");
    cluster.waitUntilConverged();
    cluster
        .applyMigration("ALTER TABLE sample ADD width seg DEFAULT '1.2345678'", "--assume-current")
        .assertSuccess();
    cluster.waitUntilConverged();
    String query = "SELECT width = width::text::seg FROM sample WHERE id = 3";
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryString(office, query)).as(office).isEqualTo("t");
    }
  }

  /** Release 0.2.0 left the exact value at its origin. */
  @Test
  void verifyFindsAValueThatOnlyPrintsLikeTheOthers() throws Exception {
    cluster.execute("depot", "INSERT INTO sample (id, query) VALUES (4, 'a & (b & c)')");
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "depot",
        "SET session_replication_role = replica; SET search_path = public; UPDATE sample SET query = 'a & (b & c)' WHERE id = 4");
    CommandResult result = cluster.runCommand("verify");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stdout()).contains("{\"id\":4}");
    cluster.execute("depot", "UPDATE sample SET query = query::text::tsquery WHERE id = 4");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void addingATableRefusesValuesThatWouldDiffer() throws Exception {
    cluster.execute("head", "INSERT INTO saved_search VALUES (1, 'a & (b & c)'), (2, NULL)");
    String remedy = "UPDATE public.saved_search SET \"query\" = \"query\"::text::tsquery";
    cluster.runCommand("table", "add", "saved_search", "--assume-current").assertFailure(remedy);
    cluster.execute("head", remedy);
    cluster.runCommand("table", "add", "saved_search", "--assume-current").assertSuccess();
    cluster.waitUntilConverged();
  }
}
