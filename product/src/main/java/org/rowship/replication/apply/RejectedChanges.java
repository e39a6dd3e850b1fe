package org.rowship.replication.apply;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.Segment;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentLog;

/**
 * Finds the changes of a blocked channel that this office's tables reject, by a trial that it rolls
 * back.
 */
public final class RejectedChanges implements LocalJob {
  /** The trial ends after the segment that reaches either limit, because it pauses all channels. */
  private static final int MAX_CHANGE_COUNT = 50_000;

  private static final int MAX_SEGMENT_COUNT = 1000;

  /** The segment needs a migration that has not run here, so the trial ends before it. */
  private static final String UNKNOWN_SCHEMA_VERSION = "42704";

  /** Failures of the server, of locks, privileges or a schema version say nothing about a row. */
  private static final Pattern UNRELATED_STATES =
      Pattern.compile("(08|40|53|55|57|58)...|42501|" + UNKNOWN_SCHEMA_VERSION);

  /** The applier resolves a collision by an eviction. */
  private static final Pattern COLLISION_STATES = Pattern.compile("23505|23P01");

  /** A change, and the error that writing it raised. */
  public record Rejection(Change change, String cause) {}

  private final SegmentLog log;
  private final ChannelCursor cursor;
  private final AppliedVersionVector applied;
  private final Map<RowKey, Rejection> rejections = new LinkedHashMap<>();

  /**
   * A row's rejection is left to a later trial if an earlier segment has an acceptable change of
   * it.
   */
  private final Set<RowKey> earlierKeys = new HashSet<>();

  /** {@code cursor} is at or before the channel's first unapplied segment. */
  public RejectedChanges(SegmentLog log, ChannelCursor cursor, AppliedVersionVector applied) {
    this.log = log;
    this.cursor = cursor;
    this.applied = applied;
  }

  /** Returns the last rejected change of each row, without its values. */
  public List<Rejection> getRejections() {
    return List.copyOf(rejections.values());
  }

  @Override
  public boolean locksNewKeys() {
    return true;
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
    Sql.execute(transaction.getConnection(), "SAVEPOINT trial; SET CONSTRAINTS ALL IMMEDIATE");
    long changeCount = 0;
    int segmentCount = 0;
    try {
      for (LogEntry entry;
          changeCount < MAX_CHANGE_COUNT
              && segmentCount < MAX_SEGMENT_COUNT
              && (entry = cursor.peek()) != null;
          cursor.advance()) {
        Set<RowKey> keys = trySegment(transaction, entry.segment());
        keys.stream().filter(key -> !rejections.containsKey(key)).forEach(earlierKeys::add);
        changeCount += keys.size();
        segmentCount += keys.isEmpty() ? 0 : 1;
      }
    } catch (SQLException e) {
      if (!UNKNOWN_SCHEMA_VERSION.equals(e.getSQLState())) {
        throw e;
      }
    }
    Sql.execute(transaction.getConnection(), "ROLLBACK TO trial");
  }

  /** Returns the keys of the unapplied changes, up to about {@link #MAX_CHANGE_COUNT}. */
  private Set<RowKey> trySegment(ApplyTransaction transaction, Segment segment)
      throws SQLException, InterruptedException {
    Set<RowKey> keys = new HashSet<>();
    tryBlock(transaction, segment.decodeBlock(), keys);
    if (segment.chunkedPayload() != null) {
      for (ChunkReader reader = new ChunkReader(log.getStore(), segment.chunkedPayload());
          reader.hasNextBlock(); ) {
        tryBlock(transaction, reader.readBlock(), keys);
      }
    }
    return keys;
  }

  private void tryBlock(ApplyTransaction transaction, List<Change> block, Set<RowKey> keys)
      throws SQLException, InterruptedException {
    List<Change> changes =
        transaction
            .getCatalog()
            .upgradeChanges(
                block.stream().filter(change -> !applied.get().contains(change.id())).toList());
    if (keys.size() < MAX_CHANGE_COUNT) {
      changes.forEach(change -> keys.add(change.key()));
    }
    if (!changes.isEmpty()) {
      tryChanges(transaction, changes);
    }
  }

  private void tryChanges(ApplyTransaction transaction, List<Change> changes)
      throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    Sql.execute(connection, "SAVEPOINT attempt");
    try {
      ApplyPipeline.applyChanges(transaction, changes, ApplyPipeline.RowOrder.EXCLUSIVE);
      Sql.execute(connection, "RELEASE attempt");
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (!(e instanceof RetryException) && UNRELATED_STATES.matcher(state).matches()) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO attempt; RELEASE attempt");
      Change first = changes.get(0);
      if (changes.size() > 1) {
        for (List<Change> half : Lists.partition(changes, (changes.size() + 1) / 2)) {
          tryChanges(transaction, half);
        }
      } else if (!COLLISION_STATES.matcher(state).matches() && !earlierKeys.contains(first.key())) {
        Change stampOnly =
            new Change(first.key(), first.schemaVersionId(), null, first.stamp(), first.base());
        rejections.put(
            first.key(),
            new Rejection(
                stampOnly, String.valueOf(e.getMessage()).lines().findFirst().orElse("")));
      }
    }
  }
}
