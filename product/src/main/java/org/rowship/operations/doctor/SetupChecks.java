package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.version.FormatVersion;
import org.rowship.operations.server.HostProbe;
import org.rowship.operations.server.HostResources;
import org.rowship.operations.server.ServerTuning;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.AgentRole;
import org.rowship.storage.catalog.IncompatibilityFinder;
import org.rowship.storage.catalog.IncompatibilityReport;
import org.rowship.storage.catalog.StoredFormat;
import org.rowship.storage.log.VersionVectorStore;

/** Repeats the checks of set-up at an office that exists. */
final class SetupChecks {
  private static final String WRITERS =
      """
      SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_class, aclexplode(relacl)
      WHERE relnamespace = 'rowship'::regnamespace AND relkind <> 'v' AND privilege_type <> 'SELECT' AND grantee <> relowner
        AND pg_get_userbyid(grantee) !~ '^rowship_guard_' ORDER BY 1
      """;

  /** Snapshot transfers are slow from here, and a control message holds about 250,000. */
  private static final int HIGH_ORIGIN_COUNT = 100_000;

  private SetupChecks() {}

  static List<Check> checkSetup(Connection connection) throws SQLException {
    List<Check> checks = new ArrayList<>(checkHost(connection));
    if (AgentRole.isSuperuser(connection)) {
      checks.add(
          Check.recommend(
              "login",
              false,
              "the agent's own role",
              "office.yaml has a superuser's URL",
              "run 'rowship join --keep-database' with that URL, and restart the agent"));
    }
    if (StoredFormat.readVersion(connection) == FormatVersion.CURRENT) {
      checks.add(checkPrivileges(connection));
      checks.add(checkOriginCount(connection));
      checks.addAll(checkObstacles(connection));
      checks.addAll(checkNameCollisions(connection));
    }
    return checks;
  }

  private static Check checkOriginCount(Connection connection) throws SQLException {
    int originCount = VersionVectorStore.APPLIED.read(connection).getOriginCount();
    return Check.recommend(
        "database starts",
        originCount < HIGH_ORIGIN_COUNT,
        "under " + HIGH_ORIGIN_COUNT,
        originCount + " in the network that were followed by a write",
        "stop any server that restarts in a loop; before the limit of about 250000, run 'rowship uninstall' and set the network up again");
  }

  private static List<Check> checkHost(Connection connection) throws SQLException {
    String name = "free space for the database";
    HostResources host = HostProbe.measureHost(connection);
    if (host == null) {
      return List.of(
          Check.recommend(
              name,
              false,
              "measurable",
              "the database's host is not accessible from here",
              "monitor it there; give shared_buffers two fifths of its memory, and max_wal_size two fifths of its free space"));
    }
    List<Check> checks = new ArrayList<>();
    checks.add(FileChecks.checkFreeSpace(name, host.freeDiskBytes()));
    for (ServerTuning.SettingChange change : ServerTuning.findSizeChanges(connection, host)) {
      checks.add(
          Check.recommend(
              change.name(),
              false,
              change.newValue(),
              change.oldValue() + ", the default, which slows a catch-up",
              change.formatStatement()
                  + (change.needsRestart()
                      ? ", then restart PostgreSQL"
                      : "; SELECT pg_reload_conf()")));
    }
    return checks;
  }

  private static Check checkPrivileges(Connection connection) throws SQLException {
    String roles = String.join(", ", Sql.queryStrings(connection, WRITERS));
    return Check.require(
        "privileges",
        roles.isEmpty(),
        "only the agent writes the schema rowship",
        roles.isEmpty() ? "exact" : "it is writable by " + roles,
        "REVOKE their privileges other than SELECT on its tables and sequences");
  }

  private static List<Check> checkNameCollisions(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        "SELECT schema_id::regnamespace::text, description FROM rowship.list_name_collisions() WHERE rowship.uses_shared_schemas()",
        row ->
            Check.require(
                "search path",
                false,
                "the tables' functions find names in the schema " + row.getString(1),
                "the agent omits that schema, because " + row.getString(2),
                "rename or drop that object, or give it to the owner of the replicated tables"));
  }

  private static List<Check> checkObstacles(Connection connection) throws SQLException {
    IncompatibilityReport report = IncompatibilityFinder.findObstacles(connection, List.of());
    List<Check> checks = new ArrayList<>();
    for (IncompatibilityReport.SchemaIncompatibility obstacle : report.obstacles()) {
      checks.add(
          Check.require(
              "obstacle",
              false,
              "none",
              obstacle.message(),
              obstacle.fix() == null
                  ? Check.AS_STATED
                  : "write the fixes with --fix-script FILE, and run 'rowship schema apply FILE' at the head office"));
    }
    for (String warning : report.warnings()) {
      checks.add(Check.recommend("application", false, "no finding", warning, Check.AS_STATED));
    }
    return checks;
  }
}
