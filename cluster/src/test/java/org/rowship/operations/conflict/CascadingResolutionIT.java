package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** Keeping all losers removes no row that the operator has not chosen. */
class CascadingResolutionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN,
          "customer: {}\nshipment: {}\ncontact: {}\nreminder: {}",
          """
          CREATE TABLE customer (id int PRIMARY KEY, code text UNIQUE, note text);
          CREATE TABLE shipment (id int PRIMARY KEY, customer_id int REFERENCES customer ON DELETE CASCADE);
          CREATE TABLE contact (id int PRIMARY KEY, customer_id int REFERENCES customer ON DELETE SET NULL);
          CREATE TABLE reminder (id int PRIMARY KEY, customer_id int);
          CREATE TABLE local_note (id int PRIMARY KEY, customer_id int);
          CREATE FUNCTION delete_dependents() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            DELETE FROM reminder WHERE customer_id = OLD.id;
            DELETE FROM local_note WHERE customer_id = OLD.id;
            RETURN NULL;
          END $$;
          CREATE CONSTRAINT TRIGGER after_delete AFTER DELETE ON customer DEFERRABLE INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION delete_dependents();
          CREATE TRIGGER after_closing AFTER UPDATE ON customer
            FOR EACH ROW WHEN (NEW.note = 'closed') EXECUTE FUNCTION delete_dependents();
          """);

  @AfterEach
  void deleteRows() throws Exception {
    cluster.runCommand("conflict", "resolve", "--all", "--keep", "winner").assertSuccess();
    cluster.execute("head", "DELETE FROM customer; DELETE FROM contact");
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shipment", "contact", "reminder", "local_note"})
  void skipsALosingDeleteThatReachesAFurtherRow(String table) throws Exception {
    insertCustomers();
    saveConcurrently("DELETE FROM customer", "UPDATE customer SET note = 'winner'");
    cluster.execute("head", "INSERT INTO " + table + " VALUES (1, 1)");

    keepAllLosers().assertFailure("1 not resolved");

    assertThat(cluster.queryStrings("head", "SELECT id FROM customer")).containsExactly("1");
    assertThat(cluster.queryStrings("head", "SELECT customer_id FROM " + table))
        .containsExactly("1");
  }

  @Test
  void skipsAnEvictedRowWhoseWinnerHasAChildUnlessItIsChosen() throws Exception {
    saveConcurrently(
        "INSERT INTO customer VALUES (11, 'a'), (12, 'b')",
        "INSERT INTO customer VALUES (21, 'a'), (22, 'b')");
    cluster.execute("head", "INSERT INTO shipment VALUES (1, 21)");

    keepAllLosers().assertFailure("would delete or change further rows");

    assertThat(cluster.queryStrings("head", "SELECT id FROM customer ORDER BY id"))
        .containsExactly("12", "21");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM shipment")).isEqualTo(1);

    String conflictId =
        cluster.queryString(
            "head", "SELECT conflict_id FROM rowship.conflict WHERE state = 'open'");
    assertThat(
            cluster
                .runCommand("conflict", "resolve", conflictId, "--keep", "loser")
                .assertSuccess()
                .stderr())
        .contains("have changed or deleted: 1;");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM shipment")).isZero();
  }

  @Test
  void skipsALosingUpdateWhoseTriggerDeletesARow() throws Exception {
    insertCustomers();
    saveConcurrently("UPDATE customer SET note = 'closed'", "UPDATE customer SET note = 'winner'");
    cluster.execute("head", "INSERT INTO reminder VALUES (1, 1)");

    keepAllLosers().assertFailure("1 not resolved");

    assertThat(cluster.queryStrings("head", "SELECT note FROM customer ORDER BY id"))
        .containsExactly("winner", "closed");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM reminder")).isEqualTo(1);
  }

  @Test
  void manualStatementKeepsTheLatestLoserAndDeletesNoRow() throws Exception {
    insertCustomers();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE customer SET note = 'first loser' WHERE id = 1");
    saveConcurrently(
        "UPDATE customer SET note = 'latest loser' WHERE id = 1; DELETE FROM customer WHERE id = 2",
        "UPDATE customer SET note = 'winner'");
    Matcher statement =
        Pattern.compile("keep many losers safely.*?```sql(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("docs/conflicts.md")));
    assertThat(statement.find()).isTrue();

    cluster.execute("head", statement.group(1));

    assertThat(cluster.queryStrings("head", "SELECT note FROM customer ORDER BY id"))
        .containsExactly("latest loser", "winner");
  }

  private static void insertCustomers() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (1), (2)");
    cluster.waitUntilConverged();
  }

  private static void saveConcurrently(String losingScript, String winningScript) throws Exception {
    cluster.cutLink("hub-1");
    cluster.execute("hub-1", losingScript);
    cluster.execute("head", winningScript);
    cluster.healLink("hub-1");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.runCommand("wait", "--timeout", "2m").assertSuccess();
  }

  private static CommandResult keepAllLosers() throws Exception {
    return cluster.runCommand("conflict", "resolve", "--all", "--keep", "loser");
  }
}
