package org.rowship.simulation;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rowship.coordination.recovery.Halt;
import org.rowship.coordination.recovery.OwnHistory;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.Mark;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.shipping.Marker;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.LogAppender;
import org.rowship.storage.log.LogEntry;

/** The contents of one office's database. */
final class Disk {
  final Map<RowKey, Row> rows = new LinkedHashMap<>();

  /** The committed transactions that the replication slot has not passed, in commit order. */
  final List<Transaction> outbox = new ArrayList<>();

  /** The log's entries by position. */
  final TreeMap<Long, LogEntry> entries = new TreeMap<>();

  /** The chunks by payload ID and index. */
  final Map<Long, TreeMap<Integer, LogAppender.SourcedChunk>> chunks = new TreeMap<>();

  final Map<Integer, Mark> marks = new TreeMap<>();
  final Map<Integer, SnapshotHeader> snapshotHeaders = new TreeMap<>();

  final Map<OwnHistory, VersionVector> ownChanges = new EnumMap<>(OwnHistory.class);
  final Map<Integer, VersionVector> baselines = new TreeMap<>();
  final List<Marker> markers = new ArrayList<>();
  final Map<Long, ComparisonRequest> requests = new TreeMap<>();
  private final Map<Integer, TreeMap<Long, Sample>> samplesByChannel = new TreeMap<>();

  final Set<Long> settledMoveIds = new TreeSet<>();
  final Set<ChangeId> examinedLoserIds = new HashSet<>();
  VersionVector applied = VersionVector.EMPTY;
  VersionVector logStart = VersionVector.EMPTY;

  /** Counter 1 is that of the seeded rows. */
  long lastCounter = 1;

  int lastTransactionId;
  boolean hasRows;
  Subscription subscription = Subscription.NONE;

  /** The tree file of a recovered office, which counts until its first copy. */
  Topology recoveredTopology;

  /** The office recovers at once, so no copy has this. */
  Halt halt;

  /** For the checkers only: the changes whose effect is in the rows, and the last local commit. */
  final Set<ChangeId> visibleIds = new HashSet<>();

  List<Change> lastTransaction = List.of();

  Disk copy() {
    Disk copy = new Disk();
    copy.rows.putAll(rows);
    copy.outbox.addAll(outbox);
    copy.entries.putAll(entries);
    chunks.forEach((payloadId, payload) -> copy.chunks.put(payloadId, new TreeMap<>(payload)));
    copy.marks.putAll(marks);
    copy.snapshotHeaders.putAll(snapshotHeaders);

    copy.ownChanges.putAll(ownChanges);
    copy.baselines.putAll(baselines);
    copy.markers.addAll(markers);
    copy.requests.putAll(requests);
    samplesByChannel.forEach((channel, samples) -> copy.getSamples(channel).putAll(samples));

    copy.settledMoveIds.addAll(settledMoveIds);
    copy.examinedLoserIds.addAll(examinedLoserIds);
    copy.applied = applied;
    copy.logStart = logStart;
    copy.lastCounter = lastCounter;
    copy.lastTransactionId = lastTransactionId;
    copy.hasRows = hasRows;
    copy.subscription = subscription;
    copy.recoveredTopology = recoveredTopology;
    copy.visibleIds.addAll(visibleIds);
    copy.lastTransaction = lastTransaction;
    return copy;
  }

  /** Returns the archived history samples of {@code channel} by position. */
  Map<Long, Sample> getSamples(int channel) {
    return samplesByChannel.computeIfAbsent(channel, unused -> new TreeMap<>());
  }

  /** Returns the applied changes and the uncaptured ones. */
  VersionVector getVisibleVersionVector() {
    return outbox.stream().map(Transaction::getVersionVector).reduce(applied, VersionVector::union);
  }

  boolean holdsKey(RowKey key) {
    return TableId.holdsKey(subscription, key);
  }

  /** Returns whether {@code change} is visible or in the log. */
  boolean holdsChange(Change change) {
    ChangeId id = change.id();
    return visibleIds.contains(id)
        || (holdsKey(change.key())
            && entries.values().stream()
                .map(LogEntry::segment)
                .anyMatch(
                    segment ->
                        segment.origin() == id.origin()
                            && segment.counters().contains(id.counter())));
  }

  List<RowKey> findKeysWithMissingBase(VersionVector bases) {
    return rows.values().stream()
        .filter(row -> row.missingBases().keySet().stream().anyMatch(bases::contains))
        .map(row -> row.winner().key())
        .toList();
  }
}
