package org.rowship.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.LoserAction;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.catalog.SchemaVersion;

/** Collects how merges change the losers and missing bases of rows, and writes that in sets. */
public final class ConflictWriter {
  private final ListMultimap<LoserAction, Change> losers = ArrayListMultimap.create();
  private final Map<RowKey, Change> winnersByKey = new HashMap<>();
  private final List<Change> newMissingBases = new ArrayList<>();
  private final List<Change> arrivedBases = new ArrayList<>();

  /** Adds the difference between one row's stored losers and missing bases, and {@code merged}. */
  public void addRow(List<Loser> storedLosers, List<Change> storedBases, RowHeads merged) {
    LoserAction.computeActions(
        storedLosers,
        merged,
        (action, loser) -> {
          losers.put(action, loser);
          winnersByKey.computeIfAbsent(loser.key(), key -> merged.getWinner());
        });
    Set<ChangeId> storedIds = new HashSet<>();
    for (Change base : storedBases) {
      storedIds.add(base.id());
      if (!merged.getMissingBases().containsKey(base.id())) {
        arrivedBases.add(base);
      }
    }
    Change head = merged.getHeads().get(0);
    merged
        .getMissingBases()
        .forEach(
            (id, version) -> {
              if (!storedIds.contains(id)) {
                newMissingBases.add(
                    ConflictStore.createMissingBase(
                        head.key(), head.schemaVersionId(), id, version));
              }
            });
  }

  /** Returns the losers that are not yet logged. */
  public List<Change> getNewLosers() {
    return Stream.concat(
            losers.get(LoserAction.INSERT_REPORTED).stream(),
            losers.get(LoserAction.INSERT_UNREPORTED).stream())
        .toList();
  }

  /** All new losers must have {@code schemaVersion}. */
  public void writeDifferences(ConflictStore conflicts, SchemaVersion schemaVersion)
      throws SQLException {
    Function<Change, Change> winners = loser -> requireNonNull(winnersByKey.get(loser.key()));
    conflicts.insertHeads(schemaVersion, losers.get(LoserAction.INSERT_REPORTED), true, winners);
    conflicts.insertHeads(schemaVersion, losers.get(LoserAction.INSERT_UNREPORTED), false, winners);
    conflicts.markReported(losers.get(LoserAction.REPORT));
    conflicts.markSuperseded(losers.get(LoserAction.SUPERSEDE));
    conflicts.deleteEntries(losers.get(LoserAction.DELETE));
    conflicts.insertMissingBases(newMissingBases);
    conflicts.deleteMissingBases(arrivedBases);
  }
}
