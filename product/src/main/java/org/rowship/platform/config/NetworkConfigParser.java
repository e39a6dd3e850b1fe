package org.rowship.platform.config;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.TableWriters;
import org.rowship.core.topology.Topology;

/** Validates the network file and converts it to a {@link NetworkConfig}. */
final class NetworkConfigParser {
  static final String WRITERS_KEY = "writers";

  private NetworkConfigParser() {}

  static NetworkConfig parse(YamlMapping root) {
    root.checkKeys(List.of("offices", "tables"));
    YamlMapping officeEntries = root.getMapping("offices", "'offices'");
    if (officeEntries.getKeys().isEmpty()) {
      throw root.createError("offices", "'offices' must list at least the head office");
    }
    List<Office> offices = new ArrayList<>();
    Map<Integer, String> namesById = new HashMap<>();
    Map<String, String> databaseUrls = new HashMap<>();
    for (String name : officeEntries.getKeys()) {
      Office office = parseOffice(officeEntries, name);
      YamlMapping entry = getOfficeEntry(officeEntries, name);
      String otherName = namesById.put(office.id(), name);
      if (otherName != null) {
        throw entry.createError(
            "id",
            "duplicate id %d: offices '%s' and '%s' both have it"
                .formatted(office.id(), otherName, name));
      }
      if (entry.findString("database") != null) {
        entry.checkDatabaseUrl("database");
        databaseUrls.put(name, entry.getString("database"));
      }
      offices.add(office);
    }
    Topology topology = new Topology(offices);
    checkTree(officeEntries, topology);
    SubsetConfigParser.checkPartialOffices(officeEntries, topology);
    return new NetworkConfig(
        topology.withFallbacks(FallbackEntries.parseFallbacks(officeEntries, topology)),
        parseTables(root.getMapping("tables", "'tables'"), topology),
        databaseUrls);
  }

  private static Office parseOffice(YamlMapping officeEntries, String name) {
    officeEntries.checkValue(name, () -> Office.checkName(name));
    YamlMapping entry = getOfficeEntry(officeEntries, name);
    List<String> keys = new ArrayList<>(List.of("id", "parent", "address", "database"));
    keys.addAll(FallbackEntries.getKeys());
    entry.checkKeys(UnreleasedFeature.SUBSETS.addKey(keys, SubsetConfigParser.SUBSCRIPTION_KEY));
    String parent = entry.findString("parent");
    if (parent != null && !officeEntries.getKeys().contains(parent)) {
      throw entry.createError(
          "parent", "office '" + name + "' has the unknown parent '" + parent + "'");
    }
    HostAndPort address = entry.findAddress("address");
    return new Office(
        parseId(entry),
        name,
        parent == null ? Office.NONE : parseId(getOfficeEntry(officeEntries, parent)),
        address == null ? null : address.toString(),
        false,
        SubsetConfigParser.parseSubscription(entry));
  }

  private static int parseId(YamlMapping entry) {
    return entry.getInteger("id", 1, Office.MAX_ID);
  }

  private static YamlMapping getOfficeEntry(YamlMapping officeEntries, String name) {
    return officeEntries.getMapping(name, "office '" + name + "'");
  }

  private static void checkTree(YamlMapping officeEntries, Topology topology) {
    Map<Integer, Office> officesById = new HashMap<>();
    topology.offices().forEach(office -> officesById.put(office.id(), office));
    for (Office office : topology.offices()) {
      if (office.parentId() == Office.NONE && office.id() != topology.getHead().id()) {
        throw officeEntries.createError(
            office.name(),
            "second root: neither '%s' nor '%s' has a parent"
                .formatted(topology.getHead().name(), office.name()));
      }
      Set<String> path = new LinkedHashSet<>();
      for (Office next = office; next != null; next = officesById.get(next.parentId())) {
        if (!path.add(next.name())) {
          throw officeEntries.createError(
              next.name(), "cycle of parents: " + String.join(" -> ", path) + " -> " + next.name());
        }
      }
    }
  }

  private static List<TableConfig> parseTables(YamlMapping tableEntries, Topology topology) {
    List<TableConfig> tables = new ArrayList<>();
    for (String name : tableEntries.getKeys()) {
      YamlMapping entry = tableEntries.getMapping(name, "table '" + name + "'");
      List<String> tokenKeys = List.of("token", "token_condition");
      entry.checkKeys(
          UnreleasedFeature.TABLE_WRITERS.addKey(
              UnreleasedFeature.SUBSETS.addKey(tokenKeys, SubsetConfigParser.SCOPE_KEY),
              WRITERS_KEY));
      entry.checkValuesPresent(tokenKeys);
      TableConfig table =
          new TableConfig(
              name,
              entry.getBoolean("token"),
              entry.findString("token_condition"),
              SubsetConfigParser.parseScope(entry),
              parseWriters(entry, topology));
      if (table.tokenCondition() != null && !table.token()) {
        throw entry.createError(
            "token_condition", "'token_condition' of table '" + name + "' requires 'token: true'");
      }
      tables.add(table);
    }
    return tables;
  }

  private static TableWriters parseWriters(YamlMapping tableEntry, Topology topology) {
    List<String> names = tableEntry.findStringList(WRITERS_KEY);
    try {
      return names == null ? TableWriters.ALL : TableWriters.resolveNames(names, topology);
    } catch (IllegalArgumentException e) {
      throw tableEntry.createError(WRITERS_KEY, String.valueOf(e.getMessage()));
    }
  }
}
