package org.rowship.replication.apply;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;
import org.rowship.storage.store.WinnerReader;

/** Everything that the database holds for one key. */
public final class StoredRow {
  /** The row or its tombstone. */
  public @Nullable Change winner;

  /** False for a tombstone, which has values if it stands for an evicted row. */
  public boolean isInTable;

  public final List<Loser> losers = new ArrayList<>(0);
  public final List<Change> missingBases = new ArrayList<>(0);

  /** Returns an entry for each key of {@code group}, without losers and missing bases. */
  public static Map<RowKey, StoredRow> indexWinners(WinnerReader.Group group) {
    Map<RowKey, StoredRow> rows = new HashMap<>(group.keys().size() * 2);
    group.keys().forEach(key -> rows.put(key.key(), new StoredRow()));
    group.getWinners().forEach(winner -> requireNonNull(rows.get(winner.key())).winner = winner);
    group.rows().forEach(row -> requireNonNull(rows.get(row.key())).isInTable = true);
    return rows;
  }

  public RowHeads toHeads() {
    List<Change> heads = new ArrayList<>();
    if (winner != null) {
      heads.add(winner);
    }
    losers.forEach(loser -> heads.add(loser.change()));
    Map<ChangeId, Long> versions = new HashMap<>();
    missingBases.forEach(base -> versions.put(base.id(), base.stamp().version()));
    return new RowHeads(heads, versions);
  }
}
