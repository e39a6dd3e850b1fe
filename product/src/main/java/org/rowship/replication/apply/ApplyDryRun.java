package org.rowship.replication.apply;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.store.WinnerReader;

/** Finds the changes that this office's tables reject, by applying them and rolling back. */
public abstract class ApplyDryRun implements LocalJob {

  /** Failures of the server, of locks, privileges or a schema version say nothing about a row. */
  private static final Pattern UNRELATED_STATES =
      Pattern.compile("(08|40|53|55|57|58)...|42501|" + SqlStates.UNDEFINED_OBJECT);

  /** The search for transactions among refused changes takes quadratic time. */
  private static final int MAX_REFUSED_COUNT = 64;

  private static final int MAX_REFUSED_BYTES = 4 << 20;

  /** Bounds the predecessors that are kept for the later blocks of one segment. */
  private static final int MAX_PREDECESSOR_BYTES = 16 << 20;

  /** Passes the blocks of one segment, at each call. */
  @FunctionalInterface
  protected interface BlockSource {
    void forEachBlock(BlockConsumer consumer) throws SQLException, InterruptedException;
  }

  /** Takes changes in their current schema versions. */
  @FunctionalInterface
  protected interface BlockConsumer {
    void accept(List<Change> block) throws SQLException, InterruptedException;
  }

  @FunctionalInterface
  private interface Attempt {
    void run() throws SQLException, InterruptedException;
  }

  /**
   * A change without its values, and the error that writing it raised.
   *
   * @param predecessor the row's winner after the acceptable changes that precede {@code change}.
   *     It has its values only if this office has not applied it
   * @param ancestorId what {@code change} has replaced, directly or by way of other rejected
   *     changes
   */
  public record Rejection(
      Change change, String cause, @Nullable Change predecessor, ChangeId ancestorId) {
    /** Returns whether a replacement repeats only what the origin of the change has overwritten. */
    public boolean restoresAncestor() {
      return ancestorId.equals(predecessor == null ? ChangeId.NONE : predecessor.id());
    }
  }

  private final Map<RowKey, Rejection> rejections = new LinkedHashMap<>();
  private final Set<RowKey> acceptedKeys = new HashSet<>();

  /** The last change of each row that has passed the {@link WriterCheck} in this segment. */
  private final Map<RowKey, Change> passedChanges = new HashMap<>();

  private long passedBytes;
  private boolean checksOnlyWriters;

  /** Makes it apply nothing, and report only the changes that the {@link WriterCheck} rejects. */
  public void limitToWriters() {
    checksOnlyWriters = true;
  }

  /** Returns the last rejected change of each row. */
  public List<Rejection> getRejections() {
    return List.copyOf(rejections.values());
  }

  @Override
  public boolean locksNewKeys() {
    return true;
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
    // An earlier attempt can have run under another definition of the table.
    rejections.clear();
    acceptedKeys.clear();
    Sql.execute(transaction.getConnection(), "SAVEPOINT dry_run; SET CONSTRAINTS ALL DEFERRED");
    transaction.getChecks().beginDryRun();
    try {
      tryAllChanges(transaction);
    } catch (SQLException e) {
      // The dry run ends before changes that need a migration that has not run here.
      if (!SqlStates.hasState(e, SqlStates.UNDEFINED_OBJECT)) {
        throw e;
      }
    }
    Sql.execute(transaction.getConnection(), "ROLLBACK TO dry_run");
  }

  /** Passes the unapplied changes to {@link #tryChanges}. */
  protected abstract void tryAllChanges(ApplyTransaction transaction)
      throws SQLException, InterruptedException;

  /**
   * Records the rejections of the {@link WriterCheck}, and returns the changes that remain to be
   * tried. {@code changes} must have the schema versions of their origins.
   */
  protected List<Change> removeWriterViolations(ApplyTransaction transaction, List<Change> changes)
      throws SQLException {
    Catalog catalog = transaction.getCatalog();
    List<Change> rejected = WriterCheck.findRejectedChanges(transaction, changes, passedChanges);
    Set<ChangeId> rejectedIds = rejected.stream().map(Change::id).collect(Collectors.toSet());
    Set<RowKey> rejectedKeys = rejected.stream().map(Change::key).collect(Collectors.toSet());
    for (Change change : changes) {
      if (rejectedIds.contains(change.id())) {
        // A segment can have a row's valid edit and then its rejected one.
        Change passed = passedChanges.get(change.key());
        recordRejection(
            transaction,
            catalog.upgradeChanges(List.of(change)).get(0),
            WriterCheck.describeViolation(catalog, change),
            passed == null ? null : catalog.upgradeChanges(List.of(passed)).get(0));
      } else if (!change.isLink()
          && (passedBytes < MAX_PREDECESSOR_BYTES || rejectedKeys.contains(change.key()))) {
        passedChanges.put(change.key(), change);
        passedBytes += Change.sumByteCounts(List.of(change));
      }
    }
    return checksOnlyWriters
        ? List.of()
        : changes.stream().filter(change -> !rejectedIds.contains(change.id())).toList();
  }

  /** {@code passed} is an acceptable earlier change of the row that the table may lack. */
  private void recordRejection(
      ApplyTransaction transaction, Change change, String cause, @Nullable Change passed)
      throws SQLException {
    if (acceptedKeys.contains(change.key())) {
      return;
    }
    Rejection earlier = rejections.get(change.key());
    ChangeId ancestorId =
        earlier != null && earlier.change().id().equals(change.base())
            ? earlier.ancestorId()
            : change.base();
    Change winner = readWinner(transaction, change);
    if (passed != null && (winner == null || passed.stamp().compareTo(winner.stamp()) > 0)) {
      winner = passed;
    }
    Rejection rejection =
        new Rejection(
            omitValues(change),
            cause,
            winner != null && isApplied(transaction, winner.id()) ? omitValues(winner) : winner,
            ancestorId);
    // A replacement would undo the ancestor that the change has overtaken, or delete its new row.
    if (rejection.restoresAncestor()
        || ancestorId.equals(ChangeId.NONE)
        || ancestorId.getOfficeId() == change.id().getOfficeId()
        || isApplied(transaction, ancestorId)) {
      rejections.put(change.key(), rejection);
    }
  }

  /** Returns false if a channel can still deliver the change {@code id}. */
  protected abstract boolean isApplied(ApplyTransaction transaction, ChangeId id);

  private static Change omitValues(Change change) {
    return new Change(change.key(), change.schemaVersionId(), null, change.stamp(), change.base());
  }

  private static @Nullable Change readWinner(ApplyTransaction transaction, Change change)
      throws SQLException {
    SchemaVersion schemaVersion =
        transaction.getCatalog().getTable(change.key().tableId()).schemaVersion();
    return Iterables.getLast(
        new WinnerReader(transaction.getConnection(), schemaVersion)
            .readFirstGroup(List.of(change))
            .getWinners(),
        null);
  }

  /** Leaves later rejections of {@code keys} to a dry run after their acceptable changes. */
  protected void acceptKeys(Set<RowKey> keys) {
    acceptedKeys.addAll(Sets.difference(keys, rejections.keySet()));
  }

  /**
   * Tries whole transactions. Deferred triggers run after all of them, as in apply. Only if one of
   * those fails do they run after each part.
   */
  protected void tryChanges(ApplyTransaction transaction, BlockSource source)
      throws SQLException, InterruptedException {
    clearPassedChanges();
    Attempt applyAll = () -> source.forEachBlock(block -> applyBisecting(transaction, block, null));
    if (runAttempt(transaction, true, applyAll) != null) {
      List<Change> refused = new ArrayList<>();
      clearPassedChanges();
      source.forEachBlock(block -> applyBisecting(transaction, block, refused));
    }
  }

  private void clearPassedChanges() {
    passedChanges.clear();
    passedBytes = 0;
  }

  /** With {@code refused}, the deferred triggers run too, and it collects the rejected changes. */
  private void applyBisecting(
      ApplyTransaction transaction, List<Change> changes, @Nullable List<Change> refused)
      throws SQLException, InterruptedException {
    SQLException failure =
        changes.isEmpty() ? null : applyPart(transaction, changes, refused != null);
    if (failure == null) {
      return;
    } else if (changes.size() > 1) {
      for (List<Change> half : Lists.partition(changes, (changes.size() + 1) / 2)) {
        applyBisecting(transaction, half, refused);
      }
      return;
    }
    Change change = changes.get(0);
    recordRejection(
        transaction,
        change,
        String.valueOf(failure.getMessage()).lines().findFirst().orElse(""),
        null);
    if (refused != null) {
      refused.add(change);
      acceptSplitTransaction(transaction, refused);
    }
  }

  /**
   * A segment does not mark its transactions, so bisecting can split one that a deferred trigger
   * accepts only whole. Its parts are then the last of {@code refused}.
   */
  private void acceptSplitTransaction(ApplyTransaction transaction, List<Change> refused)
      throws SQLException, InterruptedException {
    for (int start = refused.size() - 2; start >= 0; start--) {
      List<Change> parts = refused.subList(start, refused.size());
      if (applyPart(transaction, List.copyOf(parts), true) == null) {
        parts.forEach(part -> rejections.remove(part.key()));
        parts.clear();
        return;
      }
    }
    while (refused.size() > MAX_REFUSED_COUNT
        || Change.sumByteCounts(refused) > MAX_REFUSED_BYTES) {
      refused.remove(0);
    }
  }

  private static @Nullable SQLException applyPart(
      ApplyTransaction transaction, List<Change> changes, boolean runsDeferredTriggers)
      throws SQLException, InterruptedException {
    return runAttempt(
        transaction,
        runsDeferredTriggers,
        () -> ApplyPipeline.applyChanges(transaction, changes, ApplyPipeline.RowOrder.EXCLUSIVE));
  }

  /** Returns the rejection for which {@code attempt} was rolled back, or null. */
  private static @Nullable SQLException runAttempt(
      ApplyTransaction transaction, boolean runsDeferredTriggers, Attempt attempt)
      throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    Sql.execute(connection, "SAVEPOINT attempt");
    try {
      attempt.run();
      if (runsDeferredTriggers) {
        Sql.execute(connection, "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED");
      }
      Sql.execute(connection, "RELEASE attempt");
      return null;
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (!(e instanceof RetryException)
          && UNRELATED_STATES.matcher(state).matches()
          && !SqlStates.isRaisedByApplication(e)) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO attempt; RELEASE attempt");
      return e;
    }
  }
}
