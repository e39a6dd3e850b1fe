package org.rowship.coordination.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of {@code rowship.office} outside the database. It lets an office reach its neighbors
 * after a restore or a recovery has removed their current rows.
 */
public final class TreeFile {
  private static final Logger LOG = LoggerFactory.getLogger(TreeFile.class);

  /** A row of {@code rowship.office}, and the change that wrote it. */
  public record Row(Office office, long origin, long counter, boolean refusesLateEdits) {
    boolean isStricterThan(Row other) {
      return (office.retired() && !other.office.retired())
          || (refusesLateEdits && !other.refusesLateEdits);
    }

    boolean isContainedIn(VersionVector changes) {
      return changes.contains(new ChangeId(origin, counter));
    }
  }

  private final Path file;
  private final int officeId;
  private final IntFunction<VersionVector> peerVersionVectors;
  private final Map<Integer, Row> rowsById = new TreeMap<>();
  private boolean hasWriteFailed;

  public TreeFile(Path file, int officeId, IntFunction<VersionVector> peerVersionVectors) {
    this.file = file;
    this.officeId = officeId;
    this.peerVersionVectors = peerVersionVectors;
    try {
      if (Files.exists(file)) {
        for (Row row : Json.decode(Files.readAllBytes(file), Row[].class)) {
          rowsById.put(row.office().id(), row);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot read {}, which is written again: {}", file, e.toString());
    }
  }

  /**
   * Saves the table's rows, and returns the saved ones that the database has lost.
   *
   * @param applied read before the call
   */
  public List<Row> saveRows(Connection connection, VersionVector applied) throws SQLException {
    List<Row> storedRows = OfficeTable.readStampedRows(connection);
    boolean hasChanged = false;
    for (Row row : storedRows) {
      Row saved = rowsById.get(row.office().id());
      if (!row.equals(saved)
          && (saved == null || saved.isContainedIn(applied) || row.isStricterThan(saved))
          && canReturn(row)) {
        rowsById.put(row.office().id(), row);
        hasChanged = true;
      }
    }
    if (hasChanged || hasWriteFailed) {
      writeFile();
    }
    return rowsById.values().stream()
        .filter(row -> !row.isContainedIn(applied) && !storedRows.contains(row))
        .toList();
  }

  /** Saves {@code rows} of another office in {@code file}, except where a saved row is stricter. */
  public static void importRows(Path file, List<Row> rows) {
    TreeFile treeFile = new TreeFile(file, Office.NONE, peerId -> VersionVector.EMPTY);
    rows.forEach(
        row ->
            treeFile.rowsById.merge(
                row.office().id(),
                row,
                (saved, imported) -> saved.isStricterThan(imported) ? saved : imported));
    treeFile.writeFile();
  }

  /**
   * Deletes the saved row of {@code childId} unless {@code childChanges}, which is all that the
   * child and its subtree have, contains it. The next {@link #saveRows} saves the table's row.
   */
  public void deleteUndeliverableRow(int childId, VersionVector childChanges) {
    Row row = rowsById.get(childId);
    if (row != null && !row.isContainedIn(childChanges)) {
      rowsById.remove(childId);
      writeFile();
    }
  }

  /** A child is admitted by a lost row only if it can deliver that row. */
  private boolean canReturn(Row row) {
    return row.office().parentId() != officeId
        || row.office().retired()
        || row.isContainedIn(peerVersionVectors.apply(row.office().id()));
  }

  private void writeFile() {
    try {
      PrivateFiles.writeBytes(file, Json.encode(rowsById.values()));
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("cannot write {}: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }
}
