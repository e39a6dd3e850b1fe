package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.testing.TestCluster;

/** Differences that earlier releases could not repair or see. */
class EarlierDamageIT {
  @Test
  void upgradeRepairsEachOffice() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "item: {}",
                "CREATE TABLE item (id int PRIMARY KEY, name text)")
            .withSeed("INSERT INTO item SELECT n, 'seed' FROM generate_series(1, 3000) n")
            .withExpectedDamage()
            .startReleased()) {
      cluster.execute("head", "DELETE FROM item WHERE id = 3; INSERT INTO item VALUES (3001)");
      cluster.runReleasedCommand("wait").assertSuccess();
      cluster.executeAsAdmin(
          "depot", "SET session_replication_role = replica; DELETE FROM public.item WHERE id = 1");
      cluster.executeAsAdmin(
          "head",
          "SET session_replication_role = replica; DELETE FROM public.item WHERE id = 3001");
      cluster.runReleasedCommand("verify").assertFailure("Differing rows: 2.");
      cluster.upgradeAllOffices();
      cluster.waitUntilValue("depot", "SELECT count(*) FROM item", 3000);
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 3000);
      cluster.runCommand("verify").assertSuccess();
    }
  }

  @Test
  void comparesTheDeclarationOfNestedXml() throws Exception {
    String damage =
        "SET session_replication_role = replica; UPDATE public.item SET documents = '{%s}'";
    try (TestCluster cluster =
        new TestCluster(
                "head: {id: 1}\ndepot: {id: 2, parent: head}",
                "item: {}",
                "CREATE TYPE letter AS (body xml); CREATE TABLE item (id int PRIMARY KEY, documents xml[], letter letter)")
            .withExpectedDamage()
            .start()) {
      cluster.execute(
          "head",
          "INSERT INTO item SELECT 1, ARRAY[x], ROW(x)::letter FROM CAST('<?xml version=\"1.0\"?><a/>' AS xml) x");
      cluster.waitUntilConverged();
      cluster.runCommand("verify").assertSuccess();

      cluster.executeAsAdmin("head", damage.formatted("<b/>"));
      cluster.runCommand("verify", "--repair", "--source", "depot").assertSuccess();
      assertThat(cluster.queryString("head", "SELECT documents[1]::text FROM item"))
          .isEqualTo("<?xml version=\"1.0\"?><a/>");
      cluster.executeAsAdmin("head", damage.formatted("<a/>"));
      cluster.runCommand("verify").assertFailure("Differing rows: 1.");
    }
  }
}
