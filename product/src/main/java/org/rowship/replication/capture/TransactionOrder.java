package org.rowship.replication.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.change.KeyChain;
import org.rowship.core.change.RowKey;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.version.VersionVector;
import org.rowship.replication.capture.ChangeSorter.Entry;

/**
 * Puts a transaction's outbox rows into the order in which the rows were written, and resolves its
 * links. A nested statement is captured before the one that contains it.
 *
 * <p>A written row draws its counter just before the write. A delete draws it only when it is
 * captured, so it follows its base and the rows that were captured before it. Positions are twice a
 * counter for a written row, and odd for a delete.
 */
final class TransactionOrder implements AutoCloseable {
  @FunctionalInterface
  interface BlockConsumer {
    void accept(List<Change> block) throws InterruptedException;
  }

  private final VersionVector ownIds;
  private final ChangeSorter byKey;
  private final ChangeSorter byPosition =
      new ChangeSorter(
          Comparator.comparingLong(Entry::position)
              .thenComparingLong(entry -> entry.change().id().counter()));
  private long maxPosition;

  /** {@code ownIds} has the transaction's changes, and no others. */
  TransactionOrder(VersionVector ownIds) {
    this.ownIds = ownIds;
    byKey =
        new ChangeSorter(
            Comparator.<Entry>comparingInt(entry -> entry.change().key().tableId())
                .thenComparing(entry -> entry.change().key().image(), Arrays::compare)
                .thenComparingLong(entry -> getPositionInKey(entry.change())));
  }

  /** Takes the outbox rows in the order of their capture. */
  void addRows(List<Change> rows) {
    for (Change row : rows) {
      long position = getPositionInKey(row);
      if (!row.isDelete()) {
        maxPosition = Math.max(maxPosition, position);
      }
      byKey.addChange(row, row.isDelete() ? Math.max(position, maxPosition + 1) : position);
    }
  }

  void emitBlocks(BlockConsumer consumer) throws InterruptedException {
    linkChains();
    List<Change> block = new ArrayList<>();
    long blockBytes = 0;
    for (Iterator<Entry> entries = byPosition.sortEntries().iterator(); entries.hasNext(); ) {
      Change change = entries.next().change();
      block.add(change);
      blockBytes += change.getByteCount();
      if (blockBytes > BlockCodec.TARGET_BYTES || !entries.hasNext()) {
        consumer.accept(block);
        block.clear();
        blockBytes = 0;
      }
    }
  }

  private void linkChains() {
    Iterable<Entry> sorted = byKey.sortEntries();
    PeekingIterator<Entry> firstPass = Iterators.peekingIterator(sorted.iterator());
    PeekingIterator<Entry> secondPass =
        Iterators.peekingIterator(
            Iterators.filter(sorted.iterator(), entry -> !entry.change().isLink()));
    while (firstPass.hasNext()) {
      RowKey key = requireNonNull(firstPass.peek()).change().key();
      KeyChain chain = new KeyChain(ownIds);
      while (hasKey(firstPass, key)) {
        chain.addRow(requireNonNull(firstPass.next()).change());
      }
      while (hasKey(secondPass, key)) {
        Entry entry = requireNonNull(secondPass.next());
        boolean isLast = !hasKey(secondPass, key);
        Change next = isLast ? entry.change() : requireNonNull(secondPass.peek()).change();
        byPosition.addChange(
            chain.linkChange(entry.change(), isLast),
            entry.change().isDelete() && !next.isDelete()
                ? Math.min(entry.position(), getPositionInKey(next) - 1)
                : entry.position());
      }
    }
  }

  @Override
  public void close() {
    try (byKey) {
      byPosition.close();
    }
  }

  private long getPositionInKey(Change row) {
    if (!row.isDelete()) {
      return 2 * row.id().counter();
    }
    return ownIds.contains(row.base()) ? 2 * row.base().counter() + 1 : 0;
  }

  private static boolean hasKey(PeekingIterator<Entry> entries, RowKey key) {
    return entries.hasNext() && requireNonNull(entries.peek()).change().key().equals(key);
  }
}
