package org.rowship.replication.capture;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.replication.capture.SortFile.Extent;

/**
 * An external merge sort of changes. A small input stays in memory. A merge holds one block of each
 * run, so large values are stored outside the blocks, and the number of runs is bounded.
 */
final class ChangeSorter {
  /**
   * A change with two numbers that the comparator may use.
   *
   * @param storedValues if not null, the values of {@code change}, whose own are then empty
   */
  record Entry(Change change, long position, int depth, @Nullable Extent storedValues) {}

  /** {@code level} counts the merges that have made the run. */
  private record Run(Iterable<Entry> entries, int level) {}

  private static final int RUN_BYTES = 16 << 20;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int MAX_RUNS_IN_LEVEL = 128;

  /** The heap that an entry takes beside its images. */
  private static final int ENTRY_BYTES = 200;

  private final SortFile file;
  private final Comparator<Entry> order;
  private final int runBytes;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private long entryBytes;

  ChangeSorter(SortFile file, Comparator<Entry> order) {
    this(file, order, RUN_BYTES);
  }

  ChangeSorter(SortFile file, Comparator<Entry> order, int runBytes) {
    this.file = file;
    this.order = order;
    this.runBytes = runBytes;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    entryBytes += getByteCount(entry);
    if (entryBytes > runBytes) {
      entries.sort(order);
      writeRun(entries, 0);
      entries.clear();
      entryBytes = 0;
    }
  }

  /** Ends the input. The result can be iterated repeatedly until the file is closed. */
  Iterable<Entry> sortEntries() {
    entries.sort(order);
    return Iterables.mergeSorted(
        Iterables.concat(Iterables.transform(runs, Run::entries), List.of(entries)), order);
  }

  /** Returns the change of {@code entry} with its values. */
  Change readChange(Entry entry) {
    return entry.storedValues == null
        ? entry.change
        : replaceValues(entry.change, file.readBytes(entry.storedValues));
  }

  private void writeRun(Iterable<Entry> sorted, int level) {
    List<Extent> blocks = new ArrayList<>();
    List<Entry> block = new ArrayList<>();
    long blockBytes = 0;
    for (Iterator<Entry> iterator = sorted.iterator(); iterator.hasNext(); ) {
      Entry entry = storeLargeValues(iterator.next());
      block.add(entry);
      blockBytes += getByteCount(entry);
      if (blockBytes > BLOCK_BYTES || !iterator.hasNext()) {
        blocks.add(writeBlock(block));
        block.clear();
        blockBytes = 0;
      }
    }
    runs.add(new Run(Iterables.concat(Iterables.transform(blocks, this::readBlock)), level));
    // The levels of the runs never rise along the list.
    int start = runs.size() - MAX_RUNS_IN_LEVEL;
    if (start >= 0 && runs.get(start).level == level) {
      List<Run> merged = runs.subList(start, runs.size());
      Iterable<Entry> longRun =
          Iterables.mergeSorted(merged.stream().map(Run::entries).toList(), order);
      merged.clear();
      writeRun(longRun, level + 1);
    }
  }

  private Entry storeLargeValues(Entry entry) {
    byte[] values = entry.change.values();
    return values == null || values.length <= BLOCK_BYTES
        ? entry
        : new Entry(
            replaceValues(entry.change, new byte[0]),
            entry.position,
            entry.depth,
            file.appendBytes(values));
  }

  /** Empty values are no row image, so such a change is encoded as a delete. */
  private Extent writeBlock(List<Entry> block) {
    Encoder encoder =
        new Encoder()
            .writeBytes(
                BlockCodec.encode(
                    block.stream()
                        .map(
                            entry ->
                                entry.storedValues == null
                                    ? entry.change
                                    : replaceValues(entry.change, null))
                        .toList()));
    for (Entry entry : block) {
      Extent values = entry.storedValues == null ? new Extent(0, 0) : entry.storedValues;
      encoder.writeUnsigned(entry.position).writeUnsigned(entry.depth);
      encoder.writeUnsigned(values.offset()).writeUnsigned(values.length());
    }
    return file.appendBytes(encoder.toByteArray());
  }

  private List<Entry> readBlock(Extent block) {
    Decoder decoder = new Decoder(file.readBytes(block));
    List<Entry> decoded = new ArrayList<>();
    for (Change change : BlockCodec.decode(decoder.readBytes())) {
      long position = decoder.readUnsigned();
      int depth = (int) decoder.readUnsigned();
      Extent values = new Extent(decoder.readUnsigned(), (int) decoder.readUnsigned());
      decoded.add(
          values.length() == 0
              ? new Entry(change, position, depth, null)
              : new Entry(replaceValues(change, new byte[0]), position, depth, values));
    }
    return decoded;
  }

  private static int getByteCount(Entry entry) {
    return ENTRY_BYTES + entry.change.getByteCount();
  }

  private static Change replaceValues(Change change, byte @Nullable [] values) {
    return change.withValues(change.schemaVersionId(), values);
  }
}
