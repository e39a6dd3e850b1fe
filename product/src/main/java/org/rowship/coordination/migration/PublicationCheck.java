package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChannelPosition;
import org.rowship.core.token.OwnChangeReport;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.Deadline;
import org.rowship.replication.progress.Replication;
import org.rowship.replication.ship.PeerStatus;
import org.rowship.storage.catalog.TokenResumption;
import org.rowship.storage.log.ChannelCursor;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/**
 * Determines whether this office ran a {@code table add} before a restore. The transaction that
 * published the rows also recorded the migration, and neighbors return it to this office's log
 * whether or not they have applied it. This class is not thread-safe.
 */
public final class PublicationCheck {
  /** A child may be offline for days, so it is awaited only until it could have reconnected. */
  private static final Duration CHILD_TIMEOUT = Duration.ofSeconds(30);

  /** The parent's catch-up can wait for an offline office, or for another office's migration. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

  private final Replication replication;
  private final IntFunction<@Nullable VersionVector> statedVersionVectors;
  private final Supplier<OwnChangeReport> ownChangeReports;
  private final SegmentLog log;
  private final Marks marks;
  private final Set<Integer> loggedSchemaVersionIds = new HashSet<>();
  private final Deadline childDeadline = Deadline.after(CHILD_TIMEOUT);
  private @Nullable Deadline catchUpDeadline;
  private ChannelPosition scannedPosition = ChannelPosition.START;

  /** {@code statedVersionVectors} returns what a neighbor has logged, or null before its hello. */
  public PublicationCheck(
      Replication replication,
      IntFunction<@Nullable VersionVector> statedVersionVectors,
      Supplier<OwnChangeReport> ownChangeReports,
      SegmentLog log,
      Marks marks) {
    this.replication = replication;
    this.statedVersionVectors = statedVersionVectors;
    this.ownChangeReports = ownChangeReports;
    this.log = log;
    this.marks = marks;
  }

  /**
   * Returns whether an earlier incarnation may have published the rows of the tables that the
   * received {@code migration} adds.
   *
   * @throws SQLException if a neighbor must first return this office's changes
   */
  boolean mayHavePublished(Connection connection, Migration migration) throws SQLException {
    int officeId = replication.getOfficeId();
    // It is read before the scan, so that the scan covers it.
    VersionVector logged = replication.getLoggedVersionVector().filterOffice(officeId);
    if (replication.isHeadOffice()
        || MigrationStore.readRunVersions(connection).getOrDefault(officeId, 0)
            >= migration.version()
        || hasLoggedRecord(migration)) {
      return true;
    }
    return !TokenResumption.areTokensResumed(connection) && hasUnloggedChanges(logged);
  }

  /**
   * Returns whether own changes outside {@code logged} arrive in a snapshot, whose merge needs the
   * migration, or have not arrived within {@link #CATCH_UP_TIMEOUT}. Throws {@link SQLException}
   * while such changes can still arrive in the log.
   */
  private boolean hasUnloggedChanges(VersionVector logged) throws SQLException {
    OwnChangeReport report = ownChangeReports.get();
    List<PeerStatus> peers = replication.getPeerStatuses();
    // While one neighbor's snapshot is unmerged, the offers of the others can be refused.
    boolean hasTransfer = peers.stream().anyMatch(peer -> peer.snapshotTransfer() != null);
    for (PeerStatus peer : peers) {
      VersionVector stated = statedVersionVectors.apply(peer.peerId());
      boolean isAwaited =
          stated == null
              ? peer.peerId() == replication.getParentId() || !childDeadline.isExpired()
              : !isLogged(stated, logged);
      if (isAwaited && (stated == null ? peer.snapshotTransfer() != null : hasTransfer)) {
        return true;
      } else if (isAwaited) {
        throw createWaitException(replication.getTopology().getName(peer.peerId()));
      }
    }
    if (!isLogged(report.changes(), logged)) {
      // The database is restored, so the rows are not published even if the changes never arrive.
      if (!hasTransfer) {
        throwUntilCatchUpTimeout("this office's changes from an office behind a neighbor");
      }
      return true;
    }
    checkUnansweredOffices(report.unansweredIds());
    return false;
  }

  /** Only an earlier incarnation can have published the rows. */
  private boolean isLogged(VersionVector changes, VersionVector logged) {
    return logged.containsAll(
        changes
            .filterOffice(replication.getOfficeId())
            .filterOrigins(origin -> origin != replication.getOrigin()));
  }

  /** A neighbor that was restored too may lack changes that the offices behind it have. */
  private void checkUnansweredOffices(Set<Integer> unansweredIds) throws SQLException {
    int parentId = replication.getParentId();
    if (!Collections.disjoint(unansweredIds, replication.getOfficeIdsBehind(parentId))) {
      throwUntilCatchUpTimeout("the catch-up of " + replication.getTopology().getName(parentId));
    }
    if (!unansweredIds.isEmpty() && !childDeadline.isExpired()) {
      throw createWaitException(replication.getTopology().getName(Collections.min(unansweredIds)));
    }
  }

  private void throwUntilCatchUpTimeout(String subject) throws SQLException {
    if (catchUpDeadline == null) {
      catchUpDeadline = Deadline.after(CATCH_UP_TIMEOUT);
    }
    if (!catchUpDeadline.isExpired()) {
      throw createWaitException(subject);
    }
  }

  private SQLException createWaitException(String subject) {
    return new SQLException(
        "it waits for %s, which may have a later state of this office's rows; if this database was not restored from a backup, run 'rowship office vouch'"
            .formatted(subject));
  }

  /** Reads each unapplied segment of this office's own channel once. */
  private boolean hasLoggedRecord(Migration migration) throws SQLException {
    int officeId = replication.getOfficeId();
    ChannelPosition mark = marks.get(officeId).getPosition(officeId);
    ChannelCursor cursor =
        new ChannelCursor(
            log, officeId, mark.position() > scannedPosition.position() ? mark : scannedPosition);
    for (LogEntry entry; (entry = cursor.peek()) != null; cursor.advance()) {
      if (!replication.getAppliedVersionVector().containsAll(entry.segment().getVersionVector())) {
        ChunkReader.forEachBlock(log.getStore(), entry.segment(), this::recordSchemaVersionIds);
      }
      scannedPosition = entry.end();
    }
    return migration.steps().stream()
        .anyMatch(step -> loggedSchemaVersionIds.contains(step.toSchemaVersionId()));
  }

  private void recordSchemaVersionIds(List<Change> changes) {
    changes.stream()
        .filter(change -> change.key().tableId() == Change.MIGRATION_TABLE_ID)
        .forEach(change -> loggedSchemaVersionIds.add(change.schemaVersionId()));
  }
}
