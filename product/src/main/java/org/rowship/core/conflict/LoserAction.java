package org.rowship.core.conflict;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;

/** A change to one entry of the conflict log. */
public enum LoserAction {
  INSERT_REPORTED,
  INSERT_UNREPORTED,
  REPORT,
  /** A reported loser that a successor has replaced stays in the log. */
  SUPERSEDE,
  DELETE;

  /**
   * Passes to {@code consumer} the actions that turn one row's {@code stored} losers into those of
   * {@code merged}.
   */
  public static void computeActions(
      List<Loser> stored, RowHeads merged, BiConsumer<LoserAction, Change> consumer) {
    ChangeId winnerId = merged.getWinner().id();
    Map<ChangeId, Change> newLosers = new LinkedHashMap<>();
    merged.getLosers().forEach(loser -> newLosers.put(loser.id(), loser));
    for (Loser loser : stored) {
      ChangeId id = loser.change().id();
      if (newLosers.remove(id) == null) {
        consumer.accept(
            loser.isReported() && !id.equals(winnerId) ? SUPERSEDE : DELETE, loser.change());
      } else if (merged.isConflict(loser.change()) && !loser.isReported()) {
        consumer.accept(REPORT, loser.change());
      }
    }
    for (Change loser : newLosers.values()) {
      consumer.accept(merged.isConflict(loser) ? INSERT_REPORTED : INSERT_UNREPORTED, loser);
    }
  }
}
