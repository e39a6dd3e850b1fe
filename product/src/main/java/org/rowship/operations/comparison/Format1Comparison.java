package org.rowship.operations.comparison;

import java.time.Duration;
import java.util.Set;

/** What a {@code verify} command of format 1 expects of the offices that it compares. */
final class Format1Comparison {
  /** It does not renew its leases. */
  static final Duration LEASE = Duration.ofMinutes(10);

  private static final Set<String> INTERNAL_TABLES =
      Set.of(
          "rowship.office",
          "rowship.resolution",
          "rowship.schema_version",
          "rowship.discarded_entry",
          "rowship.office_move");

  private Format1Comparison() {}

  /** It refuses an office that lists another table than its own release has. */
  static ComparisonProtocol.Snapshot convertSummary(ComparisonProtocol.Snapshot summary) {
    return new ComparisonProtocol.Snapshot(
        summary.versionVector(),
        summary.tables().stream()
            .filter(table -> !table.belongsToRowship() || INTERNAL_TABLES.contains(table.name()))
            .toList(),
        null);
  }
}
