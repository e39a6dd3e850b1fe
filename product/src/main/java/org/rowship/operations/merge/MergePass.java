package org.rowship.operations.merge;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.conflict.MergeRule;
import org.rowship.operations.merge.MergeQueue.Candidate;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.task.Pipeline;
import org.rowship.storage.catalog.Table;

/** One iteration over the unexamined losers, which applies the {@link MergeRule} to each. */
final class MergePass {
  private final ConnectionPool pool;
  private final List<MergeSession> sessions;
  private final boolean isSuspended;
  private final long destroyedSequenceNumber;
  private volatile boolean hasProgress;
  private volatile boolean hasWaitingLoser;

  MergePass(
      ConnectionPool pool,
      List<MergeSession> sessions,
      boolean isSuspended,
      long destroyedSequenceNumber) {
    this.pool = pool;
    this.sessions = sessions;
    this.isSuspended = isSuspended;
    this.destroyedSequenceNumber = destroyedSequenceNumber;
  }

  boolean hasProgress() {
    return hasProgress;
  }

  boolean hasWaitingLoser() {
    return hasWaitingLoser;
  }

  void examineTable(Table table, @Nullable MergeFunction function)
      throws SQLException, InterruptedException {
    if (table.isInternal()) {
      MergeQueue.call(pool, queue -> queue.markTableExamined(table.id()));
      return;
    }
    Iterator<MergeSession> nextSessions = Iterators.cycle(sessions);
    try (Pipeline pipeline = new Pipeline("merger")) {
      for (List<Candidate> next = readPage(table, null);
          !next.isEmpty();
          next = readPage(table, Iterables.getLast(next))) {
        List<Candidate> page = next;
        MergeSession session = nextSessions.next();
        pipeline.submit(0, turn -> examinePage(page, function, session));
      }
      pipeline.finish();
    }
  }

  private List<Candidate> readPage(Table table, @Nullable Candidate after) throws SQLException {
    return MergeQueue.call(pool, queue -> queue.readPage(table, after, destroyedSequenceNumber));
  }

  private void examinePage(
      List<Candidate> page, @Nullable MergeFunction function, MergeSession session)
      throws SQLException {
    Map<Long, String> errorsById = new HashMap<>();
    List<Long> redundantIds = new ArrayList<>();
    // A merge changes the winner, so a row's further losers are left to the next pass.
    Map<ByteBuffer, Candidate> callsByKey = new LinkedHashMap<>();
    for (Candidate candidate : page) {
      switch (candidate.isResolved()
          ? MergeRule.Action.LEAVE_OPEN
          : candidate.rule().chooseAction(function != null, isSuspended)) {
        case LEAVE_OPEN -> errorsById.put(candidate.conflictId(), "");
        case KEEP_WINNER -> redundantIds.add(candidate.conflictId());
        case WAIT -> hasWaitingLoser = true;
        case CALL_FUNCTION -> callsByKey.putIfAbsent(ByteBuffer.wrap(candidate.key()), candidate);
      }
    }
    if (function != null && !callsByKey.isEmpty()) {
      List<Long> ids = callsByKey.values().stream().map(Candidate::conflictId).toList();
      errorsById.putAll(session.mergeLosers(function, ids, destroyedSequenceNumber));
      for (Candidate call : callsByKey.values()) {
        if (call.rule().isRedundant()
            && !errorsById.getOrDefault(call.conflictId(), "").isEmpty()) {
          redundantIds.add(call.conflictId());
        }
      }
    }
    redundantIds.forEach(id -> errorsById.put(id, ""));
    if (!errorsById.isEmpty()
        && MergeQueue.call(
                pool,
                queue ->
                    DuplicateLosers.withdrawSecondCopies(queue.connection(), errorsById.keySet())
                        + queue.keepWinners(redundantIds)
                        + queue.markExamined(errorsById))
            > 0) {
      hasProgress = true;
    }
  }
}
