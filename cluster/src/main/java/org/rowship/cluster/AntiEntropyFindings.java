package org.rowship.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;

/**
 * Reads what anti-entropy has found in a cluster's rows. Without damage, each finding is a fault.
 */
public final class AntiEntropyFindings {
  private static final String FINDINGS =
      """
      SELECT 'repaired ' || repaired_row_count || ' rows' FROM rowship.anti_entropy WHERE repaired_row_count > 0
      UNION ALL SELECT 'found that ' || differences[1] FROM rowship.comparison WHERE differing_row_count > 0
      """;

  /** The server is down or starting, or the office has format 1 or no installation. */
  private static final Pattern SKIPPED_SQL_STATES = Pattern.compile("08...|57P0.|3D000|42P01");

  private AntiEntropyFindings() {}

  public static List<String> listFindings(LocalCluster cluster) {
    return cluster.getOffices().stream()
        .flatMap(
            office -> listFindings(office.getName(), office.getServer().getAdminUrl()).stream())
        .toList();
  }

  public static List<String> listFindings(String officeName, String adminUrl) {
    List<String> findings = new ArrayList<>();
    try (Connection connection = new Database(adminUrl).connectWithDefaults()) {
      Sql.forEachRow(
          connection,
          FINDINGS,
          row -> findings.add("anti-entropy at " + officeName + " " + row.getString(1)));
    } catch (SQLException e) {
      if (!SKIPPED_SQL_STATES.matcher(String.valueOf(e.getSQLState())).matches()) {
        findings.add("cannot read the findings of " + officeName + ": " + e.getMessage());
      }
    }
    return findings;
  }
}
