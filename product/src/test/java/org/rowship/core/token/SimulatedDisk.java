package org.rowship.core.token;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.token.TokenMessage.Watermark;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** What an office's database stores. A copy of it is a backup. */
final class SimulatedDisk {
  /** The changes of each office, in order. */
  final Map<Integer, List<Change>> channels = new HashMap<>();

  final Set<ChangeId> knownIds = new HashSet<>();
  final Map<RowKey, Change> winners = new HashMap<>();
  final Set<Watermark> watermarks = new HashSet<>();
  VersionVector logged = VersionVector.EMPTY;
  VersionVector applied = VersionVector.EMPTY;
  long changeCounter;
  long resumedOrigin;

  void logChange(Change change) {
    if (!logged.contains(change.id())) {
      logged = logged.union(VersionVector.of(change.id()));
      channels.computeIfAbsent(change.id().getOfficeId(), id -> new ArrayList<>()).add(change);
    }
  }

  void applyChange(Change change) {
    if (knownIds.add(change.id())) {
      applied = applied.union(VersionVector.of(change.id()));
      logChange(change);
      winners.merge(
          change.key(),
          change,
          (stored, arrived) ->
              Comparator.comparing(Change::stamp).compare(stored, arrived) > 0 ? stored : arrived);
    }
  }

  SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk();
    for (List<Change> channel : channels.values()) {
      channel.forEach(copy::logChange);
      channel.stream().filter(change -> knownIds.contains(change.id())).forEach(copy::applyChange);
    }
    copy.watermarks.addAll(watermarks);
    copy.changeCounter = changeCounter;
    copy.resumedOrigin = resumedOrigin;
    return copy;
  }
}
