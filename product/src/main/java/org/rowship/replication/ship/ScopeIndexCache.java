package org.rowship.replication.ship;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.ScopeIndex;
import org.rowship.core.segment.Segment;
import org.rowship.core.subset.TableScopes;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/** Reads and decodes each block of the log once for all partial children. It is thread-safe. */
final class ScopeIndexCache {
  /** About 100,000 changes of a backlog. The {@link BacklogGate} keeps the links within that. */
  private static final long MAX_BYTES = 32 << 20;

  /** {@code next} is the start of the payload's next block. */
  record Block(ScopeIndex index, ChunkReader.Position next) {}

  /** An inline block has the position {@link ChunkReader.Position#START}. */
  private record Key(long logPosition, ChunkReader.Position position) {}

  private record Stored(Key key, Future<Block> future, int byteCount) {}

  private final Supplier<? extends TableScopes> scopes;

  /** A Guava cache takes one lock at each miss, for which the links of a hub would queue. */
  private final Map<Key, Future<Block>> blocks = new ConcurrentHashMap<>();

  private final Queue<Stored> evictionQueue = new ConcurrentLinkedQueue<>();
  private final AtomicLong byteCount = new AtomicLong();

  ScopeIndexCache(Supplier<? extends TableScopes> scopes) {
    this.scopes = scopes;
  }

  boolean hasBlock(LogEntry entry, ChunkReader.Position position) {
    Future<Block> future = blocks.get(new Key(entry.end().position(), position));
    return future != null && future.isDone();
  }

  /** Returns the block of {@code entry} at {@code position}. */
  Block readBlock(SegmentStore store, LogEntry entry, ChunkReader.Position position)
      throws SQLException {
    Key key = new Key(entry.end().position(), position);
    Future<Block> future = blocks.get(key);
    if (future != null) {
      return awaitBlock(key, future);
    }
    FutureTask<Block> task = new FutureTask<>(() -> decodeBlock(store, entry.segment(), position));
    future = blocks.putIfAbsent(key, task);
    if (future != null) {
      return awaitBlock(key, future);
    }
    task.run();
    Block block = awaitBlock(key, task);
    evictOldest(new Stored(key, task, block.index().estimateMemoryBytes()));
    return block;
  }

  private Block awaitBlock(Key key, Future<Block> future) throws SQLException {
    try {
      Block block = requireNonNull(Uninterruptibles.getUninterruptibly(future));
      if (block.index().findUnscopedChange() != null) {
        blocks.remove(key, future);
      }
      return block;
    } catch (ExecutionException e) {
      blocks.remove(key, future);
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }

  /** Makes room for {@code added}. */
  private void evictOldest(Stored added) {
    byteCount.addAndGet(added.byteCount());
    for (Stored oldest; byteCount.get() > MAX_BYTES && (oldest = evictionQueue.poll()) != null; ) {
      blocks.remove(oldest.key(), oldest.future());
      byteCount.addAndGet(-oldest.byteCount());
    }
    evictionQueue.add(added);
  }

  private Block decodeBlock(SegmentStore store, Segment segment, ChunkReader.Position position)
      throws SQLException {
    ChunkedPayload payload = segment.chunkedPayload();
    if (payload == null) {
      return new Block(createIndex(segment.block(), Segment.MAX_INLINE_BYTES), position);
    }
    ChunkReader reader = new ChunkReader(store, payload);
    reader.seek(position);
    return new Block(
        createIndex(reader.readRawBlock(), BlockCodec.MAX_BLOCK_BYTES), reader.getPosition());
  }

  private ScopeIndex createIndex(byte[] block, int maxBytes) {
    return block.length == 0
        ? new ScopeIndex(List.of(), scopes.get())
        : ScopeIndex.ofBlock(BlockCodec.parse(block, maxBytes), scopes.get());
  }
}
