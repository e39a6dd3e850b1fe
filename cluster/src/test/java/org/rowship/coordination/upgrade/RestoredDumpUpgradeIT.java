package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** A dump lacks the database's owner and privileges. */
class RestoredDumpUpgradeIT {
  private static final String OWNER =
      "SELECT datdba::regrole FROM pg_database WHERE datname = current_database()";

  private static TestCluster createCluster() {
    return new TestCluster(
        "head: {id: 1}\ndepot: {id: 2, parent: head}",
        "item: {}",
        "CREATE TABLE item (id int PRIMARY KEY)");
  }

  @Test
  void upgradesWithoutThePrivilegeToCreateSchemas() throws Exception {
    try (TestCluster cluster = createCluster().startReleased(ReleasedVersion.FORMAT_2)) {
      cluster.waitUntilFirstCopyCleanedUp("depot");
      Backups backups = new Backups(cluster, "depot");
      backups.restoreDump(backups.createDump(), "postgres");
      cluster.upgradeAllOffices();

      cluster.execute("head", "INSERT INTO item VALUES (1)");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM item", 1);

      cluster.applyMigration("CREATE TABLE note (id int PRIMARY KEY)").assertSuccess();
      cluster.waitUntilValue(
          "depot",
          "SELECT cause ~ 'ALTER DATABASE name OWNER TO' FROM rowship.migration_failure",
          "t");
      cluster.executeAsAdmin(
          "depot",
          "ALTER DATABASE %s OWNER TO %s"
              .formatted(
                  cluster.queryString("depot", "SELECT current_database()"),
                  cluster.queryString("head", OWNER)));
      cluster.waitUntilValue("depot", "SELECT to_regclass('public.note') IS NOT NULL", "t");
    }
  }

  @Test
  void replicatesAfterTheUpgradingRoleHasLostItsPrivileges() throws Exception {
    try (TestCluster cluster = createCluster().start()) {
      cluster.kill("depot", ProcessKind.AGENT);
      cluster.executeAsAdmin(
          "depot",
          """
          SET session_replication_role = replica; CREATE ROLE former_superuser;
          DO $$ BEGIN
            EXECUTE (SELECT string_agg(format('ALTER FUNCTION %s OWNER TO former_superuser', oid::regprocedure), ';') FROM pg_proc
              WHERE pronamespace = 'rowship'::regnamespace AND proowner = current_user::regrole);
          END $$
          """);
      cluster.start("depot", ProcessKind.AGENT);

      cluster.execute("head", "INSERT INTO item VALUES (1)");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM item", 1);
      cluster.execute("depot", "INSERT INTO item VALUES (2)");
      cluster.waitUntilValue("head", "SELECT count(*) FROM item", 2);
      assertThat(cluster.runCommand("doctor", "--office", "depot").stdout())
          .contains("rowship upgrade");
      cluster.runCommand("upgrade", "--office", "depot").assertSuccess();
      assertThat(
              cluster.queryStrings(
                  "depot",
                  "SELECT proname FROM pg_proc WHERE proowner = 'former_superuser'::regrole"))
          .isEmpty();
    }
  }

  @Test
  void upgradeCommandKeepsTheRecordedOwner() throws Exception {
    try (TestCluster cluster = createCluster().start()) {
      String owner = cluster.queryString("depot", OWNER);
      assertThat(owner).isNotEqualTo("postgres");
      Backups backups = new Backups(cluster, "depot");
      backups.restoreDump(backups.createDump(), "postgres");

      cluster.runCommand("upgrade", "--office", "depot").assertSuccess();

      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("depot", OWNER, owner);
    }
  }
}
