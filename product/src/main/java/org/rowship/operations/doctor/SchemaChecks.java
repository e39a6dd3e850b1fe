package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.upgrade.SuperuserUpgrade;
import org.rowship.core.version.FormatVersion;
import org.rowship.operations.status.DatabaseProbes;
import org.rowship.platform.database.ScriptDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.platform.text.Units;
import org.rowship.replication.constraint.LocalOrphans;
import org.rowship.storage.catalog.SchemaScripts;
import org.rowship.storage.catalog.StoredFormat;

/** Checks what Rowship has installed in the database. */
final class SchemaChecks {
  private static final long MAX_RETAINED_WAL_BYTES = 4_000_000_000L;

  private static final Pattern EVENT_TRIGGER = Pattern.compile("(?m)^CREATE EVENT TRIGGER (\\w+)");

  private SchemaChecks() {}

  static List<Check> checkSchema(Connection connection, int officeId) throws SQLException {
    Check installation = checkInstallation(connection, officeId);
    List<Check> checks = new ArrayList<>(List.of(installation));
    if (installation.level() == Check.Level.OK) {
      Check upgrade = checkUpgrade(connection);
      checks.add(upgrade);
      if (upgrade.level() == Check.Level.ERROR) {
        return checks;
      }
      checks.add(checkOtherReleases(connection));
      checks.add(checkHalt(connection));
      checks.add(checkRetirement(connection));
      checks.addAll(checkTables(connection));
      checks.addAll(SubsetChecks.checkSubsets(connection, officeId));
      checks.addAll(WriterChecks.checkWriters(connection));
      checks.addAll(MergeChecks.checkFunctions(connection));
      checks.add(checkEventTriggers(connection));
      checks.add(checkUnadoptedRows(connection));
      checks.add(checkLocalReferences(connection));
      checks.add(checkRetainedWal(connection));
    }
    return checks;
  }

  private static Check checkUpgrade(Connection connection) throws SQLException {
    int version = StoredFormat.readVersion(connection);
    boolean isNewer = version > FormatVersion.CURRENT;
    if (isNewer || StoredFormat.needsUpgrade(connection)) {
      return Check.require(
          "upgrade",
          false,
          "stored format " + FormatVersion.CURRENT,
          version == FormatVersion.CURRENT ? "an unfinished upgrade" : "stored format " + version,
          isNewer
              ? "install the newer release"
              : "start this release's agent, then run '" + SuperuserUpgrade.COMMAND + "'");
    }
    List<String> missingFeatures = SchemaScripts.findMissingFeatures(connection);
    return Check.recommend(
        "upgrade",
        missingFeatures.isEmpty(),
        "complete",
        missingFeatures.isEmpty() ? "complete" : String.join("; ", missingFeatures),
        "run '" + SuperuserUpgrade.COMMAND + "'");
  }

  private static Check checkOtherReleases(Connection connection) throws SQLException {
    List<String> offices =
        Sql.queryStrings(
            connection,
            "SELECT name || ' has ' || release FROM rowship.office JOIN rowship.office_release ON office_id = id WHERE format_version < ? AND NOT retired AND id <> rowship.get_office_id() ORDER BY name",
            FormatVersion.OLDEST_PEER);
    return Check.recommend(
        "releases of other offices",
        offices.isEmpty(),
        "0.3.0 or later",
        offices.isEmpty() ? "0.3.0 or later" : String.join(", ", offices),
        FormatVersion.UPGRADE_PATH);
  }

  private static Check checkInstallation(Connection connection, int officeId) throws SQLException {
    boolean hasSchema =
        Sql.queryBoolean(connection, "SELECT to_regclass('rowship.local_state') IS NOT NULL");
    List<Integer> officeIds =
        hasSchema
            ? Sql.queryInts(connection, "SELECT office_id FROM rowship.local_state")
            : List.of();
    return Check.require(
        "installation",
        officeIds.equals(List.of(officeId)),
        "office ID " + officeId,
        officeIds.isEmpty() ? "not installed" : "office ID " + officeIds.get(0),
        "correct 'database' in office.yaml, or rebuild the office with 'rowship join'");
  }

  private static List<Check> checkTables(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        """
        WITH member AS (
          SELECT t.relation, c.oid::regclass AS part, c.relpersistence
          FROM rowship.replicated_table t LEFT JOIN LATERAL pg_partition_tree(t.relation) p ON true
            LEFT JOIN pg_class c ON c.oid = coalesce(p.relid, t.relation)),
        fault AS (
          SELECT relation, format('trigger %I on %s is %s', name, part, CASE WHEN g.oid IS NULL THEN 'missing' ELSE 'disabled' END) AS actual,
            CASE WHEN g.oid IS NULL THEN 'rebuild the office with ''rowship join'''
              ELSE format('ALTER TABLE %s ENABLE TRIGGER %I, then run ''rowship verify''', part, name) END AS fix
          FROM member CROSS JOIN unnest(ARRAY['~rowship_stamp', '!rowship_capture', '!rowship_capture_update', '!rowship_capture_delete']
              || CASE WHEN pg_partition_root(part) IS NOT NULL THEN ARRAY['!rowship_capture_row', '!rowship_capture_row_delete'] END) name
            LEFT JOIN pg_trigger g ON g.tgrelid = part AND g.tgname = name
          WHERE g.oid IS NULL OR g.tgenabled NOT IN ('O', 'A')
          UNION ALL
          SELECT relation, format('the partition %s is half detached, and its rows are hidden', inhrelid::regclass),
            format('as a superuser, run SET session_replication_role = replica; ALTER TABLE %1$s DETACH PARTITION %2$s FINALIZE; '
              'ALTER TABLE %1$s ATTACH PARTITION %2$s %3$s; then drop the CHECK constraint that FINALIZE has added',
              part, inhrelid::regclass, (SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid = inhrelid))
          FROM member JOIN pg_inherits ON inhparent = part AND inhdetachpending
          UNION ALL
          SELECT relation, format('%s is unlogged', part), format('ALTER TABLE %s SET LOGGED', part)
          FROM member WHERE relpersistence <> 'p')
        SELECT relation::text, actual IS NULL, coalesce(actual, 'captured'), coalesce(fix, '')
        FROM rowship.replicated_table LEFT JOIN fault USING (relation) ORDER BY 1, 3
        """,
        row ->
            Check.require(
                "table " + row.getString(1),
                row.getBoolean(2),
                "a logged table with its triggers enabled",
                row.getString(3),
                row.getString(4)));
  }

  private static Check checkHalt(Connection connection) throws SQLException {
    Optional<Halt> halt = Halt.read(connection);
    return Check.require(
        "halt",
        halt.isEmpty(),
        "none",
        halt.map(Halt::message).orElse("none"),
        "see 'rowship office recover --help'");
  }

  private static Check checkRetirement(Connection connection) throws SQLException {
    boolean isRetired = Sql.queryBoolean(connection, "SELECT rowship.is_retired()");
    return Check.require(
        "membership",
        !isRetired,
        "active",
        isRetired ? "retired" : "active",
        "this office gets no changes; stop its applications");
  }

  private static Check checkUnadoptedRows(Connection connection) throws SQLException {
    boolean hasRows = DatabaseProbes.hasUnadoptedRows(connection);
    return Check.recommend(
        "rows that are set aside",
        !hasRows,
        "none",
        hasRows ? "some, whose edits may exist at no other office" : "none",
        "run 'rowship office adopt'");
  }

  private static Check checkLocalReferences(Connection connection) throws SQLException {
    List<String> names = LocalOrphans.findUnreadableKeys(connection);
    return Check.recommend(
        "foreign keys of local tables",
        names.isEmpty(),
        "checked for orphans",
        names.isEmpty() ? "checked for orphans" : "not checked: " + String.join(", ", names),
        "let the agent's role read all rows of those tables");
  }

  /** The triggers of a pending superuser script are left to {@link #checkUpgrade}. */
  private static List<String> findMissingEventTriggers(Connection connection) throws SQLException {
    List<String> names = new ArrayList<>();
    for (String script : ScriptDirectory.listScripts(SchemaScripts.SUPERUSER)) {
      if (SchemaScripts.isInstalled(connection, script)) {
        EVENT_TRIGGER
            .matcher(Sql.readScript(script))
            .results()
            .forEach(match -> names.add(match.group(1)));
      }
    }
    names.removeAll(Sql.queryStrings(connection, "SELECT evtname FROM pg_event_trigger"));
    return names;
  }

  private static Check checkEventTriggers(Connection connection) throws SQLException {
    List<String> missingNames = findMissingEventTriggers(connection);
    if (!missingNames.isEmpty()) {
      return Check.require(
          "event triggers",
          false,
          "enabled",
          "missing: " + String.join(", ", missingNames),
          "run '%s', then 'rowship verify'".formatted(SuperuserUpgrade.COMMAND));
    }
    List<String> names =
        Sql.queryStrings(
            connection,
            "SELECT quote_ident(evtname) FROM pg_event_trigger WHERE starts_with(evtname, 'rowship_') AND evtenabled = 'D'");
    return Check.require(
        "event triggers",
        names.isEmpty(),
        "enabled",
        names.isEmpty() ? "enabled" : "disabled: " + String.join(", ", names),
        "ALTER EVENT TRIGGER name ENABLE, for each; ENABLE ALWAYS for rowship_record_catalog_change");
  }

  private static Check checkRetainedWal(Connection connection) throws SQLException {
    Optional<Long> bytes = DatabaseProbes.readRetainedWalBytes(connection);
    return Check.recommend(
        "WAL retained for the agent",
        bytes.orElse(0L) < MAX_RETAINED_WAL_BYTES,
        "less than " + Units.formatBytes(MAX_RETAINED_WAL_BYTES),
        bytes.map(Units::formatBytes).orElse("no valid slot"),
        "start the agent, and end transactions that have been open for long");
  }
}
