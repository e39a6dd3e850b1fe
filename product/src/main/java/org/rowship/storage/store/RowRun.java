package org.rowship.storage.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.BinaryArray;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;
import org.rowship.storage.catalog.Table;

/**
 * Consecutive writes of distinct keys, as one statement with a data-modifying CTE for each table
 * and operation. PostgreSQL runs a CTE only as far as its result is read, so the main query decides
 * the order of the rows, and with it the order of their triggers. Only {@link QueuedUpdates} can
 * repeat a key.
 */
public final class RowRun {
  /** Each step reads its CTE's result from the start, so their total time is quadratic. */
  private static final int MAX_STEP_COUNT = 1000;

  private static final Comparator<RowWrite> STATEMENT_ORDER =
      Comparator.<RowWrite>comparingInt(write -> write.table().id())
          .thenComparing(RowWrite::operation);

  /** Each step is consecutive writes with the same statement. */
  private final List<List<RowWrite>> steps = new ArrayList<>();

  private final Set<RowKey> keys = new HashSet<>();

  /** Returns false if {@code write} must start a new run. */
  public boolean tryAddWrite(RowWrite write) {
    RowWrite last = steps.isEmpty() ? null : steps.get(steps.size() - 1).get(0);
    boolean startsStep = last == null || !last.hasStatementOf(write);
    if ((last != null && startsStep && !canFollow(last.table(), write.table()))
        || (!keys.add(write.change().key()) && !isQueued(write))) {
      return false;
    }
    if (startsStep) {
      steps.add(new ArrayList<>());
    }
    steps.get(steps.size() - 1).add(write);
    return true;
  }

  public List<RowWrite> getWrites() {
    return Lists.newArrayList(Iterables.concat(steps));
  }

  /**
   * Executes the writes, if there are any.
   *
   * @param awaitedLock if not null, AFTER triggers fire only once its transaction has ended
   */
  public void executeWrites(
      Connection connection, Function<Change, Arrival> arrivals, @Nullable CommitLock awaitedLock)
      throws SQLException {
    if (steps.isEmpty()) {
      return;
    }
    TreeMap<RowWrite, List<Change>> changesByStatement = new TreeMap<>(STATEMENT_ORDER);
    BinaryArray offsets = new BinaryArray(WireType.INT4, steps.size());
    for (List<RowWrite> step : steps) {
      List<Change> changes =
          changesByStatement.computeIfAbsent(step.get(0), key -> new ArrayList<>());
      step.forEach(write -> changes.add(write.change()));
      offsets.addNumber(changes.size() - 1L);
    }
    List<RowWrite> statements = List.copyOf(changesByStatement.keySet());
    BinaryArray statementIndexes = new BinaryArray(WireType.INT4, steps.size());
    steps.forEach(
        step ->
            statementIndexes.addNumber(
                Collections.binarySearch(statements, step.get(0), STATEMENT_ORDER)));
    StringJoiner definitions = new StringJoiner(", ");
    StringBuilder reads = new StringBuilder();
    List<Object> parameters = new ArrayList<>();
    int index = 0;
    for (List<Change> changes : changesByStatement.values()) {
      RowWrite statement = statements.get(index);
      ChangeRelation relation = null;
      if (isQueued(statement)) {
        parameters.add(new QueuedUpdates(connection, statement.table(), changes).prepare(arrivals));
      } else {
        relation =
            new RowStore(connection, statement.table().schemaVersion())
                .createRowRelation(changes, arrivals);
        Collections.addAll(parameters, relation.getParameters());
      }
      definitions.add(
          "w%s AS (%s RETURNING 1)"
              .formatted(
                  index,
                  RowSql.forSuccessors(statement.table(), changes)
                      .getWrite(statement.operation(), relation)));
      reads.append(
          " WHEN %1$s THEN (SELECT true FROM w%1$s OFFSET row_offset LIMIT 1)".formatted(index++));
    }
    Collections.addAll(parameters, statementIndexes, offsets);
    String query =
        "SELECT count(CASE statement_index%s END) FROM (SELECT unnest(?), unnest(?)) step (statement_index, row_offset)"
            .formatted(reads);
    if (awaitedLock != null) {
      query = CommitLock.waitAfterCount(query);
      parameters.add(awaitedLock.key());
    }
    if (Sql.queryInt(connection, "WITH " + definitions + " " + query, parameters.toArray())
        != steps.size()) {
      throw RowWrite.createSkipException(getWrites());
    }
  }

  private static boolean isQueued(RowWrite write) {
    return write.operation() == RowWrite.Operation.QUEUED_UPDATE;
  }

  /**
   * Statement triggers would fire in a fixed order, and early ones before another table's AFTER
   * triggers.
   */
  private boolean canFollow(Table last, Table next) {
    return steps.size() < MAX_STEP_COUNT
        && !last.writeTraits().hasStatementTrigger()
        && !next.writeTraits().hasStatementTrigger()
        && (last.id() == next.id()
            || !(last.writeTraits().hasEarlyTrigger() || next.writeTraits().hasEarlyTrigger()));
  }
}
