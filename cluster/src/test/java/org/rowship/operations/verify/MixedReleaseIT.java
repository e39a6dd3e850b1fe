package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

class MixedReleaseIT {
  @Test
  void verifiesWithEitherReleaseAndRepairsEachOfficeAtItsUpgrade() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "item: {}",
                "CREATE TABLE item (id int PRIMARY KEY, name text)")
            .withSeed("INSERT INTO item SELECT n, 'seed' FROM generate_series(1, 3000) n")
            .withExpectedDamage()
            .startReleased()) {
      cluster.execute("head", "DELETE FROM item WHERE id = 3");
      cluster.waitUntilConverged();
      cluster.executeAsAdmin(
          "depot", "SET session_replication_role = replica; DELETE FROM public.item WHERE id = 1");
      cluster.executeAsAdmin(
          "head", "SET session_replication_role = replica; DELETE FROM public.item WHERE id = 2");
      cluster.runCommand("verify").assertFailure("Differing rows: 2.");

      upgradeOffice(cluster, "depot");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM item", 2999);
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) FROM rowship.status_problem WHERE message LIKE '%head gets the changes that it lacks once it is upgraded'",
          1);
      for (String office : cluster.getOfficeNames()) {
        cluster
            .runCommand("verify", "--office", office)
            .assertFailure("Differing rows: 1. Offices not compared: none.");
      }
      assertThat(cluster.runCommand("verify", "--office", "depot").stdout())
          .contains("The schema of head was not compared")
          .doesNotContain("The schema of depot");
      cluster
          .runReleasedCommand("verify")
          .assertFailure("Differing rows: 1. Offices not compared: none.");

      upgradeOffice(cluster, "head");
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 2999);
      cluster.runCommand("verify").assertSuccess();
    }
  }

  /** Release 0.2.0 hashes a nested value without its XML declaration. */
  @Test
  void comparesNestedXmlInTheFormThatAllOfficesHave() throws Exception {
    String damage =
        "SET session_replication_role = replica; UPDATE public.item SET documents = '{%s}'";
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "item: {}",
                "CREATE TYPE letter AS (body xml); CREATE TABLE item (id int PRIMARY KEY, documents xml[], letter letter)")
            .withExpectedDamage()
            .startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.upgradeOffice("head");
      cluster.execute(
          "head",
          "INSERT INTO item SELECT 1, ARRAY[x], ROW(x)::letter FROM CAST('<?xml version=\"1.0\"?><a/>' AS xml) x");
      cluster.waitUntilConverged();
      cluster.runCommand("verify").assertSuccess();
      cluster.runReleasedCommand("verify", "--office", "depot").assertSuccess();
      cluster.executeAsAdmin("head", damage.formatted("<b/>"));
      cluster.runCommand("verify", "--repair", "--source", "depot").assertSuccess();
      assertThat(cluster.queryString("head", "SELECT documents[1]::text FROM item"))
          .endsWith("<a/>");

      cluster.upgradeOffice("depot");
      // verify sends each request once, so the upgraded office must have reconnected.
      cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");
      cluster.waitUntilConverged();
      cluster.execute("head", "UPDATE item SET documents[1] = '<?xml version=\"1.0\"?><a/>'");
      cluster.runCommand("verify").assertSuccess();
      cluster.executeAsAdmin("head", damage.formatted("<a/>"));
      cluster.runCommand("verify").assertFailure("Differing rows: 1.");
    }
  }

  private static void upgradeOffice(TestCluster cluster, String office) throws Exception {
    cluster.kill(office, ProcessKind.AGENT);
    cluster.start(office, ProcessKind.AGENT);
  }
}
