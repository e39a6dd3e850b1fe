package org.rowship.core.topology;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.rowship.core.version.VersionVector;

/**
 * The copy of {@code rowship.office} that an office keeps outside its database. After a restore or
 * a recovery, it has the rows that the database has lost.
 */
public final class SavedRows {
  private final Map<Integer, OfficeRow> rowsById = new TreeMap<>();

  public SavedRows(Collection<OfficeRow> rows) {
    rows.forEach(row -> rowsById.put(row.office().id(), row));
  }

  public List<OfficeRow> getRows() {
    return List.copyOf(rowsById.values());
  }

  /** Saves {@code rows} of another office, except where a saved row is stricter. */
  public void importRows(List<OfficeRow> rows) {
    for (OfficeRow row : rows) {
      rowsById.merge(
          row.office().id(),
          row,
          (saved, imported) -> saved.isStricterThan(imported) ? saved : imported);
    }
  }

  /** Saves each of {@code storedRows} that follows the saved row or is stricter. */
  void saveRows(List<OfficeRow> storedRows, VersionVector applied, Predicate<OfficeRow> canSave) {
    for (OfficeRow row : storedRows) {
      OfficeRow saved = rowsById.get(row.office().id());
      if (!row.equals(saved)
          && (saved == null
              || (saved.isContainedIn(applied) && !saved.hasRevocationMissingIn(row))
              || row.isStricterThan(saved))
          && canSave.test(row)) {
        rowsById.put(row.office().id(), row);
      }
    }
  }

  List<OfficeRow> listLostRows(List<OfficeRow> storedRows, VersionVector applied) {
    return rowsById.values().stream().filter(row -> isLost(row, storedRows, applied)).toList();
  }

  private static boolean isLost(
      OfficeRow saved, List<OfficeRow> storedRows, VersionVector applied) {
    if (!saved.isContainedIn(applied)) {
      return !storedRows.contains(saved);
    }
    return saved.office().retired()
        && storedRows.stream()
            .anyMatch(
                row ->
                    row.office().id() == saved.office().id() && saved.hasRevocationMissingIn(row));
  }

  /** Deletes the row of {@code childId} unless {@code childChanges} contains it. */
  void deleteUndeliverableRow(int childId, VersionVector childChanges) {
    rowsById.computeIfPresent(childId, (id, row) -> row.isContainedIn(childChanges) ? row : null);
  }
}
