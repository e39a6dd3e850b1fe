package org.rowship.operations.doctor;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.TableConfig;
import org.rowship.storage.catalog.TableEntry;

/** Finds the tables that no office can write, in a network that has a list of writers. */
final class WriterChecks {
  private WriterChecks() {}

  static List<Check> checkWriters(Connection connection) throws SQLException {
    List<TableConfig> tables =
        TableEntry.filterUserTables(TableEntry.readAll(connection)).stream()
            .filter(table -> !table.writers().admitsAll())
            .toList();
    Topology topology = tables.isEmpty() ? null : OfficeTable.readTopology(connection).orElse(null);
    if (topology == null) {
      return List.of();
    }
    return List.of(
        Check.recommendNone(
            "tables whose writers are all retired",
            tables.stream()
                .filter(table -> table.writers().listActiveNames(topology).isEmpty())
                .map(TableConfig::name)
                .toList(),
            "run 'rowship table set-writers' at the head office"));
  }
}
