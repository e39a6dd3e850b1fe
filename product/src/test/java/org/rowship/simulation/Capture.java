package org.rowship.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.GapRule;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.log.SegmentLog;

/** Models logical decoding and gap closing, which append to the production {@code LogWriter}. */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail.
final class Capture implements GapRule.CounterUsage<RuntimeException> {
  private static final int ROW_BYTES = 40;

  private final Server server;
  private final Environment environment;
  private final SegmentLog log;
  private final LogWriter writer;
  private int decodedTransactionId;

  Capture(Server server, SegmentLog log, LogWriter writer) {
    this.server = server;
    this.log = log;
    this.writer = writer;
    environment = server.environment;
  }

  /**
   * Decodes up to {@code maxCount} durable commits, visible or not, as one segment. Returns whether
   * there was one.
   */
  boolean captureTransactions(int maxCount) {
    List<Transaction> pending =
        server.database.durable.outbox.stream()
            .filter(
                transaction ->
                    transaction.id() > decodedTransactionId
                        && !log.getLogged().containsAll(transaction.getVersionVector()))
            .toList();
    if (pending.isEmpty()) {
      return false;
    }
    if (environment.hasFault(Fault.CAPTURE_IN_COUNTER_ORDER)) {
      pending.stream()
          .sorted(Comparator.comparing(transaction -> transaction.changes().get(0).id()))
          .forEach(transaction -> appendTransactions(List.of(transaction)));
    } else {
      appendTransactions(
          pending.stream()
              .limit(maxCount)
              .takeWhile(transaction -> transaction.getOrigin() == pending.get(0).getOrigin())
              .toList());
    }
    return true;
  }

  @Override
  public CounterSet readOpenCounters(CounterSet gaps) {
    return environment.hasFault(Fault.CLOSE_OPEN_GAPS)
        ? CounterSet.EMPTY
        : Segment.collectCounters(server.streamUncommittedChanges().toList());
  }

  @Override
  public CounterSet readOutboxCounters(CounterSet gaps) {
    return server.database.durable.outbox.stream()
        .map(transaction -> transaction.getVersionVector().getCounters(server.origin))
        .reduce(CounterSet.EMPTY, CounterSet::union);
  }

  @Override
  public CounterSet getLoggedCounters() {
    return log.getLogged().getCounters(server.origin);
  }

  void closeGaps() {
    CounterSet unused = GapRule.findClosableGaps(this, true);
    if (!unused.isEmpty()) {
      writer.appendDurably(
          server.getOfficeId(), Segment.ofChanges(server.origin, unused, List.of()));
    }
  }

  /** Advances the slot, and truncates the outbox, over what the log has {@code flushed}. */
  void advanceSlot(VersionVector flushed) {
    List<Transaction> passed =
        server.getDisk().outbox.stream()
            .filter(transaction -> flushed.containsAll(transaction.getVersionVector()))
            .toList();
    if (!passed.isEmpty()) {
      server.database.commitAsynchronously(disk -> disk.outbox.removeAll(passed));
    }
  }

  private void appendTransactions(List<Transaction> transactions) {
    List<Change> changes = new ArrayList<>();
    CounterSet counters = CounterSet.EMPTY;
    for (Transaction transaction : transactions) {
      if (!server.database.readMvccSnapshot().hasEnded(transaction.id())) {
        environment.trace().recordEvent(Trace.Event.INVISIBLE_COMMIT_DECODED);
      }
      if (!environment.hasFault(Fault.LOG_INVISIBLE_COMMITS)) {
        writer.requireVisible(transaction.id());
      }
      changes.addAll(transaction.changes());
      counters = counters.union(transaction.counters());
      decodedTransactionId = Math.max(decodedTransactionId, transaction.id());
    }
    Segment segment = Segment.ofChanges(transactions.get(0).getOrigin(), counters, changes);
    long rowCount = counters.getCount();
    if (rowCount > changes.size()) {
      long payloadId = environment.random().nextLong();
      List<Message.Chunk> chunks = FakeLogStorage.splitBlock(payloadId, segment.block());
      writer.append(server.getOfficeId(), chunks, List.of());
      long byteCount = rowCount * ROW_BYTES;
      segment =
          new Segment(
              segment.origin(),
              counters,
              rowCount,
              byteCount,
              new byte[0],
              new ChunkedPayload(payloadId, chunks.size(), byteCount));
    }
    writer.append(server.getOfficeId(), List.of(), List.of(segment));
  }
}
