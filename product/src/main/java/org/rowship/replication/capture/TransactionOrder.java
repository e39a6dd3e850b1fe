package org.rowship.replication.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
 * captured, so it follows its base and the rows that were captured before it. That is wrong beside
 * a nested statement, so there a hint has the last counter before the delete. See {@code
 * 32_delete_order.sql}. Positions are twice a counter for a written row, and odd for a delete.
 */
final class TransactionOrder implements AutoCloseable {
  @FunctionalInterface
  interface BlockConsumer {
    void accept(List<Change> block) throws InterruptedException;
  }

  private final VersionVector ownIds;
  private final SortFile file = new SortFile();
  private final ChangeSorter byKey;
  private final ChangeSorter byPosition =
      new ChangeSorter(
          file,
          Comparator.comparingLong(Entry::position)
              .thenComparingInt(Entry::depth)
              .thenComparingLong(entry -> entry.change().id().counter()));
  private long maxPosition;

  /** {@code ownIds} has the transaction's changes, and no others. */
  TransactionOrder(VersionVector ownIds) {
    this.ownIds = ownIds;
    byKey =
        new ChangeSorter(
            file,
            Comparator.<Entry>comparingInt(entry -> entry.change().key().tableId())
                .thenComparing(entry -> entry.change().key().image(), Arrays::compare)
                .thenComparingLong(entry -> getPositionInKey(entry.change()))
                .thenComparing(entry -> !isHint(entry.change())));
  }

  /** Takes the outbox rows in the order of their capture. */
  void addRows(List<Change> rows) {
    for (Change row : rows) {
      long position = getPositionInKey(row);
      if (!row.isDelete()) {
        maxPosition = Math.max(maxPosition, position);
      }
      if (isHint(row)) {
        long lastCounter = Math.min(row.stamp().tokenEpoch(), row.id().counter() - 1);
        byKey.addEntry(
            new Entry(
                row, Math.max(position, 2 * lastCounter + 1), row.stamp().tokenHolder(), null));
      } else {
        byKey.addEntry(
            new Entry(
                row, row.isDelete() ? Math.max(position, maxPosition + 1) : position, 0, null));
      }
    }
  }

  void emitBlocks(BlockConsumer consumer) throws InterruptedException {
    linkChains();
    List<Change> block = new ArrayList<>();
    long blockBytes = 0;
    for (Iterator<Entry> entries = byPosition.sortEntries().iterator(); entries.hasNext(); ) {
      Change change = byPosition.readChange(entries.next());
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
    PeekingIterator<Entry> firstPass =
        Iterators.peekingIterator(
            Iterators.filter(sorted.iterator(), entry -> !isHint(entry.change())));
    PeekingIterator<Entry> secondPass = Iterators.peekingIterator(applyHints(sorted.iterator()));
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
        byPosition.addEntry(
            new Entry(
                chain.linkChange(entry.change(), isLast),
                entry.change().isDelete() && !next.isDelete()
                    ? Math.min(entry.position(), getPositionInKey(next) - 1)
                    : entry.position(),
                entry.depth(),
                entry.storedValues()));
      }
    }
  }

  /** Omits the links, and gives each delete the position of its hint, which precedes it. */
  private static Iterator<Entry> applyHints(Iterator<Entry> entries) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Entry computeNext() {
        Entry hint = null;
        while (entries.hasNext()) {
          Entry entry = entries.next();
          if (isHint(entry.change())) {
            hint = entry;
          } else if (!entry.change().isLink()) {
            return hint == null || !hint.change().id().equals(entry.change().id())
                ? entry
                : new Entry(entry.change(), hint.position(), hint.depth(), null);
          }
        }
        return endOfData();
      }
    };
  }

  @Override
  public void close() {
    file.close();
  }

  /** A hint's token epoch is the last counter, and its token holder the trigger depth. */
  private static boolean isHint(Change row) {
    return row.isLink() && row.stamp().version() == 0;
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
