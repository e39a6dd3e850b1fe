package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rowship.core.change.Change;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.shipping.History.Sample;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.platform.database.Sql;

/**
 * Archives history samples of the sender's own changes in a snapshot, which have no segments at
 * this office. Their positions are negative, and the newest has the lowest. Thread-safe.
 */
public final class SnapshotSamples {
  public static final int MAX_SAMPLE_COUNT = 8;

  private record CounterRange(long origin, boolean isBlock) {}

  private final int peerId;
  private final Predicate<ChangeId> isNew;
  private final Map<CounterRange, Sample> lastSamples = new HashMap<>();

  public SnapshotSamples(int peerId, Predicate<ChangeId> isNew) {
    this.peerId = peerId;
    this.isNew = isNew;
  }

  public synchronized void recordChanges(List<Change> changes) {
    for (Change change : changes) {
      ChangeId id = change.id();

      if (id.getOfficeId() == peerId
          && !id.mayBeSeed()
          && SnapshotRole.of(change) != SnapshotRole.MISSING_BASE
          && isNew.test(id)) {
        lastSamples.merge(
            new CounterRange(id.origin(), id.counter() >= CounterBlocks.FIRST_COUNTER),
            new Sample(id, change.stamp().editedAtMicros()),
            (first, second) -> first.id().counter() < second.id().counter() ? second : first);
      }
    }
  }

  /** Returns the samples to archive, oldest first. */
  public synchronized List<Sample> listSamples() {
    return lastSamples.values().stream()
        .sorted(Comparator.comparingLong(Sample::editedAtMicros))
        .skip(Math.max(0, lastSamples.size() - MAX_SAMPLE_COUNT))
        .toList();
  }

  void archiveSamples(Connection connection) throws SQLException {
    for (Sample sample : listSamples()) {
      Sql.update(
          connection,
          """
          WITH added AS (
            INSERT INTO rowship.history_sample SELECT least(0, min(position)) - 1, ?, ?, ?, ? FROM rowship.history_sample WHERE lane = ?
            RETURNING lane, position)
          DELETE FROM rowship.history_sample s USING added WHERE s.lane = added.lane AND s.position BETWEEN added.position + ? AND -1
          """,
          sample.id().origin(),
          sample.id().counter(),
          sample.editedAtMicros(),
          peerId,
          peerId,
          MAX_SAMPLE_COUNT);
    }
  }
}
