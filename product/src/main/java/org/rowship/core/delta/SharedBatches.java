package org.rowship.core.delta;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.rowship.core.codec.Encoder;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;

/**
 * The last large batches in standalone form, so that a hub encodes a backlog once for all its thin
 * links, or relays it as it has arrived. It is thread-safe.
 */
final class SharedBatches {
  /** A standalone batch is larger than one that a link's own models have coded. */
  private static final int MIN_SENDER_COUNT = 3;

  static final int MIN_ROW_COUNT = 192;

  /** A link that is further behind the others encodes its batches again. */
  private static final int MAX_BYTES = 12 << 20;

  record EncodedBatch(Message.DeltaBatch message, int deltaCount) {}

  private static final class Entry {
    final Supplier<EncodedBatch> batch;
    int byteCount;

    Entry(Supplier<EncodedBatch> encoder) {
      batch = Suppliers.memoize(encoder::get);
    }
  }

  private final Map<HashCode, Entry> entriesByHash = new LinkedHashMap<>();
  private long byteCount;
  private int senderCount;

  /** Counts the links that have sent a shareable batch. A negative {@code count} removes them. */
  synchronized void addSenders(int count) {
    senderCount += count;
    if (senderCount < MIN_SENDER_COUNT) {
      entriesByHash.clear();
      byteCount = 0;
    }
  }

  /** No other link has the same filtered segment. */
  static boolean isShareable(List<Segment> segments) {
    long rowCount = 0;
    for (Segment segment : segments) {
      if (segment.isFiltered()) {
        return false;
      }
      rowCount += segment.rowCount();
    }
    return rowCount >= MIN_ROW_COUNT;
  }

  synchronized boolean hasEnoughSenders() {
    return senderCount >= MIN_SENDER_COUNT;
  }

  /** Calls {@code encoder} unless another link has done so for equal segments, or is doing so. */
  EncodedBatch getBatch(List<Segment> segments, Supplier<EncodedBatch> encoder) {
    Encoder identity = new Encoder();
    segments.forEach(segment -> segment.encode(identity));
    HashCode hash = Hashing.sha256().hashBytes(identity.toByteArray());
    Entry entry = findOrAddEntry(hash, encoder);
    EncodedBatch batch = entry.batch.get();
    recordSize(hash, entry, batch.message().body().length);
    return batch;
  }

  private synchronized Entry findOrAddEntry(HashCode hash, Supplier<EncodedBatch> encoder) {
    return entriesByHash.computeIfAbsent(hash, unused -> new Entry(encoder));
  }

  private synchronized void recordSize(HashCode hash, Entry entry, int size) {
    if (entry.equals(entriesByHash.get(hash))) {
      byteCount += size - entry.byteCount;
      entry.byteCount = size;
    }
    for (Iterator<Entry> entries = entriesByHash.values().iterator(); byteCount > MAX_BYTES; ) {
      byteCount -= entries.next().byteCount;
      entries.remove();
    }
  }
}
