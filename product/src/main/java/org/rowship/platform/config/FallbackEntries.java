package org.rowship.platform.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * Reads and writes the keys {@code fallbacks} and {@code standby} of the network file's offices.
 */
final class FallbackEntries {
  private static final String FALLBACKS_KEY = "fallbacks";
  private static final String STANDBY_KEY = "standby";

  private FallbackEntries() {}

  static List<String> getKeys() {
    return List.of(FALLBACKS_KEY, STANDBY_KEY);
  }

  /** Returns a row for each office that has one of the keys. */
  static Fallbacks parseFallbacks(YamlMapping officeEntries, Topology topology) {
    List<FallbackRow> rows = new ArrayList<>();
    for (Office office : topology.offices()) {
      YamlMapping entry = officeEntries.getMapping(office.name(), "office '" + office.name() + "'");
      FallbackRow row = parseList(entry, topology, office);
      if (entry.getBoolean(STANDBY_KEY)) {
        entry.checkValue(STANDBY_KEY, () -> FallbackRules.checkStandby(topology, office));
        row = row.withStandby(true);
      }
      if (!row.equals(FallbackRow.ofDefault(office.id()))) {
        rows.add(row);
      }
    }
    return new Fallbacks(rows);
  }

  private static FallbackRow parseList(YamlMapping entry, Topology topology, Office office) {
    List<String> names = entry.findStringList(FALLBACKS_KEY);
    if (names == null) {
      return FallbackRow.ofDefault(office.id());
    }
    List<Office> fallbacks = new ArrayList<>();
    for (String name : names) {
      Office fallback = topology.findOffice(name);
      if (fallback == null) {
        throw entry.createError(
            FALLBACKS_KEY,
            "office '%s' has the unknown fallback '%s'".formatted(office.name(), name));
      }
      fallbacks.add(fallback);
    }
    entry.checkValue(
        FALLBACKS_KEY, () -> FallbackRules.checkFallbacks(topology, office, fallbacks));
    return FallbackRow.ofList(office.id(), fallbacks.stream().map(Office::id).toList());
  }

  static void addKeys(Map<String, Object> entry, Topology topology, int officeId) {
    FallbackRow row = topology.fallbacks().getCurrentRow(officeId);
    if (!row.isDefault()) {
      entry.put(FALLBACKS_KEY, row.fallbackIds().stream().map(topology::getName).toList());
    }
    if (row.isStandby()) {
      entry.put(STANDBY_KEY, true);
    }
  }
}
