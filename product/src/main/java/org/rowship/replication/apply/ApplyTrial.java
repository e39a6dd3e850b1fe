package org.rowship.replication.apply;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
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
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;

/** Finds the changes that this office's tables reject, by applying them and rolling back. */
public abstract class ApplyTrial implements LocalJob {

  /** Failures of the server, of locks, privileges or a schema version say nothing about a row. */
  private static final Pattern UNRELATED_STATES =
      Pattern.compile("(08|40|53|55|57|58)...|42501|" + SqlStates.UNDEFINED_OBJECT);

  /** The applier resolves a collision by an eviction. */
  private static final Pattern COLLISION_STATES = Pattern.compile("23505|23P01");

  /** A change without its values, and the error that writing it raised. */
  public record Rejection(Change change, String cause) {}

  private final Map<RowKey, Rejection> rejections = new LinkedHashMap<>();
  private final Set<RowKey> acceptedKeys = new HashSet<>();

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
    Sql.execute(transaction.getConnection(), "SAVEPOINT trial; SET CONSTRAINTS ALL IMMEDIATE");
    try {
      tryAllChanges(transaction);
    } catch (SQLException e) {
      // The trial ends before changes that need a migration that has not run here.
      if (!SqlStates.hasState(e, SqlStates.UNDEFINED_OBJECT)) {
        throw e;
      }
    }
    Sql.execute(transaction.getConnection(), "ROLLBACK TO trial");
  }

  /** Passes the unapplied changes to {@link #tryChanges}, in their current schema versions. */
  protected abstract void tryAllChanges(ApplyTransaction transaction)
      throws SQLException, InterruptedException;

  /** Leaves later rejections of {@code keys} to a trial after their acceptable changes. */
  protected void acceptKeys(Set<RowKey> keys) {
    acceptedKeys.addAll(Sets.difference(keys, rejections.keySet()));
  }

  protected void tryChanges(ApplyTransaction transaction, List<Change> changes)
      throws SQLException, InterruptedException {
    if (changes.isEmpty()) {
      return;
    }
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
      } else if (!COLLISION_STATES.matcher(state).matches()
          && !acceptedKeys.contains(first.key())) {
        Change stampOnly =
            new Change(first.key(), first.schemaVersionId(), null, first.stamp(), first.base());
        String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
        rejections.put(first.key(), new Rejection(stampOnly, cause));
      }
    }
  }
}
