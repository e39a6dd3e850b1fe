package org.rowship.coordination.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.LockBackoff;
import org.rowship.storage.catalog.SchemaScripts;

/** The part of an upgrade that the agent's role may not run. */
public final class SuperuserUpgrade {
  public static final String COMMAND = "rowship upgrade --database SUPERUSER_URL";

  private SuperuserUpgrade() {}

  /**
   * Returns what was missing before. The superuser reads and writes no table of the agent's role,
   * which could attach code to it.
   */
  public static List<String> runScripts(Connection superuser, Connection agent, int officeId)
      throws SQLException {
    checkArgument(
        AgentRole.isSuperuser(superuser),
        "the upgrade replaces event triggers; pass a superuser's URL with --database");
    checkSameDatabase(superuser, agent);
    List<String> missingFeatures = SchemaScripts.findMissingFeatures(agent);
    superuser.setAutoCommit(false);
    new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT).limitLockWaits(superuser);
    Sql.execute(superuser, "SET LOCAL session_replication_role = replica");
    SchemaScripts.executeSuperuserScripts(superuser, officeId);
    superuser.commit();
    SchemaScripts.recordSuperuserScripts(agent);
    CatalogReader.incrementVersion(agent);
    return missingFeatures;
  }

  /** Advisory locks belong to one database of one server. */
  private static void checkSameDatabase(Connection superuser, Connection agent)
      throws SQLException {
    long key = ThreadLocalRandom.current().nextLong();
    String lock = "SELECT pg_try_advisory_lock(?)";
    checkArgument(
        Sql.queryBoolean(agent, lock, key) && !Sql.queryBoolean(superuser, lock, key),
        "--database names another database than 'database' in office.yaml");
  }
}
