package org.rowship.coordination.adoption;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rowship.coordination.adoption.StagedRows.Outcome;
import org.rowship.core.change.Change;
import org.rowship.platform.text.TextTable;
import org.rowship.platform.text.Units;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogReader;

/** How the rows that were set aside compare with the network's. */
public record AdoptionSummary(List<TableCounts> tables) {
  /** The row counts of one table. */
  public record TableCounts(String table, long equal, long extra, long differing) {}

  /** Reads all rows that were set aside, and changes nothing. */
  public static AdoptionSummary compute(Connection connection) throws SQLException {
    Catalog catalog = CatalogReader.readCatalog(connection);
    StagedRows rows = new StagedRows(connection);
    Map<String, Multiset<Outcome>> outcomes = new TreeMap<>();
    for (List<Change> page = rows.readPage(0);
        !page.isEmpty();
        page = rows.readPage(page.get(page.size() - 1).id().counter())) {
      for (StagedRows.Comparison row : rows.compareRows(catalog, page)) {
        outcomes
            .computeIfAbsent(
                catalog.getTable(row.change().key().tableId()).name(),
                name -> EnumMultiset.create(Outcome.class))
            .add(row.outcome());
      }
    }
    return new AdoptionSummary(
        outcomes.entrySet().stream()
            .map(
                entry ->
                    new TableCounts(
                        entry.getKey(),
                        entry.getValue().count(Outcome.EQUAL),
                        entry.getValue().count(Outcome.EXTRA),
                        entry.getValue().count(Outcome.DIFFERING)))
            .toList());
  }

  public String formatText() {
    if (tables.isEmpty()) {
      return "No rows are waiting for adoption.\n";
    }
    TextTable text = new TextTable("TABLE", "EQUAL", "EXTRA (inserted)", "DIFFERING (conflicts)");
    tables.forEach(
        counts ->
            text.addRow(
                counts.table(),
                Units.formatCount(counts.equal()),
                Units.formatCount(counts.extra()),
                Units.formatCount(counts.differing())));
    return text.toString();
  }
}
