package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** A migration breaks no branch of a {@code token_condition}, although no row takes that branch. */
final class TokenConditionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "rate: {token: true, token_condition: \"public.is_contended(kind)\"}",
          """
          CREATE TABLE rate (id int PRIMARY KEY, kind text);
          CREATE TABLE contract (name text, term int, zone int, price int, rank int, unused int);
          CREATE TABLE tariff ();
          CREATE TABLE "Old Kind" (code text);
          CREATE SEQUENCE audit_number OWNED BY "Old Kind".code;
          CREATE FUNCTION get_limit(text) RETURNS int RETURN 1;
          CREATE FUNCTION get_rank(name text) RETURNS int LANGUAGE sql AS 'SELECT rank FROM contract WHERE name = $1';
          CREATE FUNCTION is_contended(kind text) RETURNS boolean LANGUAGE plpgsql SET search_path = public AS $$
          DECLARE
            unused int := 0;
            entry record;
          BEGIN
            CASE kind WHEN 'a' THEN
              RETURN EXISTS (SELECT FROM contract WHERE name = kind AND unused = 0);
            WHEN 'b' THEN
              SELECT * INTO STRICT entry FROM contract;
              IF (CASE WHEN entry.term > 1 THEN true END) THEN RETURN true; END IF;
            WHEN 'c' THEN
              EXECUTE format('SELECT zone FROM contract WHERE %L = $1', kind) INTO unused USING kind;
            WHEN 'd' THEN
              <<search>> FOR step IN 1..2 LOOP
                unused := max(price) + step FROM contract c WHERE c.name = kind;
                EXIT WHEN get_limit($1) > get_rank(kind) + nextval('audit_number');
              END LOOP;
            WHEN 'e' THEN
              PERFORM FROM "Old Kind";
            WHEN 'tariffs' THEN
              EXECUTE 'TABLE ' || rtrim(kind, 's');
            ELSE
            END CASE;
            RETURN false;
          END $$;
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE contract RENAME name TO title | the column public.contract.name
          ALTER TABLE contract DROP term | the column public.contract.term
          ALTER TABLE contract DROP zone | the column public.contract.zone
          ALTER TABLE contract DROP price | the column public.contract.price
          ALTER TABLE contract DROP rank | the column public.contract.rank
          ALTER TABLE contract ADD kind text | the column public.contract.kind
          ALTER TABLE "Old Kind" RENAME TO old_kind | the relation public."Old Kind"
          DROP FUNCTION get_limit; CREATE FUNCTION get_limit(date) RETURNS int RETURN 1 | the function public.get_limit(text)
          ALTER TABLE tariff RENAME TO old_tariff | the relation public.tariff
          CREATE OR REPLACE FUNCTION get_rank(name text) RETURNS int LANGUAGE sql AS 'SELECT absent FROM contract' | the function public.get_rank(text)
          """)
  void refusesScript(String script, String expectedError) {
    assertThatThrownBy(() -> tryScript(script))
        .hasMessageContainingAll("token_condition", expectedError);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE contract ADD remark text; CREATE TABLE other (kind text)",
        "CREATE OR REPLACE FUNCTION get_limit(text) RETURNS int RETURN 2",
        "DROP TABLE contract; CREATE OR REPLACE FUNCTION is_contended(kind text) RETURNS boolean RETURN true"
      })
  void acceptsScriptWithoutRunningABranch(String script) throws Exception {
    assertThat(tryScript(script).version()).isEqualTo(1);
    assertThat(cluster.queryString("head", "SELECT is_called FROM audit_number")).isEqualTo("f");
  }

  private static MigrationIssuer.Report tryScript(String script) throws Exception {
    return new MigrationIssuer(
            OfficeDirectory.open(cluster.getOffice("head").getDirectory()),
            new MigrationIssuer.Options(true, false, true))
        .issueMigration(SchemaChange.ofScript("test", script, null));
  }
}
