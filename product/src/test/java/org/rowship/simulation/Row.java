package org.rowship.simulation;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.change.Change;
import org.rowship.core.conflict.Loser;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;

/** The table row or tombstone of one key, with its conflict log and missing bases. */
record Row(
    Change winner,
    List<Loser> losers,
    Map<ChangeId, Long> missingBases,
    Set<ChangeId> supersededIds) {
  static Row create(Change winner) {
    return new Row(winner, List.of(), Map.of(), Set.of());
  }

  Row withWinner(Change change) {
    return new Row(change, losers, missingBases, supersededIds);
  }

  RowHeads toHeads() {
    return new RowHeads(
        Stream.concat(Stream.of(winner), losers.stream().map(Loser::change)).toList(),
        missingBases);
  }

  Set<ChangeId> getLoserIds(Predicate<Loser> filter) {
    return losers.stream()
        .filter(filter)
        .map(loser -> loser.change().id())
        .collect(Collectors.toSet());
  }
}
