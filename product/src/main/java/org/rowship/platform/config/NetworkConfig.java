package org.rowship.platform.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/**
 * The file that describes the network.
 *
 * @param databaseUrls by office name, for the offices that state one
 */
public record NetworkConfig(
    Topology topology, List<TableConfig> tables, Map<String, String> databaseUrls) {
  public NetworkConfig {
    tables = List.copyOf(tables);
    databaseUrls = Map.copyOf(databaseUrls);
  }

  public NetworkConfig(Topology topology, List<TableConfig> tables) {
    this(topology, tables, Map.of());
  }

  /** Throws {@link IllegalArgumentException} with the line and the cause if the file is invalid. */
  public static NetworkConfig read(Path file) throws IOException {
    return NetworkConfigParser.parse(YamlMapping.read(file));
  }

  /** Returns the text that precedes an error about an office in {@code file}. */
  public static String locateOffice(Path file, String officeName) throws IOException {
    return YamlMapping.read(file).getMapping("offices", "'offices'").formatLocation(officeName);
  }

  /** Returns the text that precedes an error about an office's subscription in {@code file}. */
  public static String locateSubscription(Path file, String officeName) throws IOException {
    return YamlMapping.read(file)
        .getMapping("offices", "'offices'")
        .getMapping(officeName, "office '" + officeName + "'")
        .formatLocation(SubsetConfigParser.SUBSCRIPTION_KEY);
  }

  /** Returns the office {@code name}, or throws an error that lists the valid names. */
  public Office getOffice(String name) {
    Office office = topology.findOffice(name);
    if (office == null) {
      throw new IllegalArgumentException(
          "unknown office '%s'; the offices are %s"
              .formatted(name, topology.offices().stream().map(Office::name).toList()));
    }
    return office;
  }

  /** Writes the active offices and the tables. Database URLs hold passwords and are left out. */
  public void write(Path file) throws IOException {
    Map<String, Object> officeEntries = new LinkedHashMap<>();
    for (Office office : topology.getActiveOffices()) {
      Map<String, Object> entry = new LinkedHashMap<>(Map.of("id", office.id()));
      if (office.parentId() != Office.NONE) {
        entry.put("parent", topology.getName(office.parentId()));
      }
      if (office.address() != null) {
        entry.put("address", office.address());
      }
      FallbackEntries.addKeys(entry, topology, office.id());
      if (office.isPartial()) {
        entry.put(SubsetConfigParser.SUBSCRIPTION_KEY, office.subscription().getValues());
      }
      officeEntries.put(office.name(), entry);
    }
    Map<String, Object> tableEntries = new LinkedHashMap<>();
    for (TableConfig table : tables) {
      Map<String, Object> entry = new LinkedHashMap<>(Map.of("token", table.token()));
      if (table.tokenCondition() != null) {
        entry.put("token_condition", table.tokenCondition());
      }
      if (!table.scope().isEmpty()) {
        entry.put(SubsetConfigParser.SCOPE_KEY, table.scope().getColumnNames());
      }
      // The file must not name a retired office.
      List<String> writerNames = table.writers().listActiveNames(topology);
      if (!writerNames.isEmpty()) {
        entry.put(NetworkConfigParser.WRITERS_KEY, writerNames);
      }
      tableEntries.put(table.name(), entry);
    }
    Map<String, Object> root = new LinkedHashMap<>(Map.of("offices", officeEntries));
    root.put("tables", tableEntries);
    PrivateFiles.writeYaml(file, root);
  }
}
