package org.rowship.replication.ship;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.rowship.core.segment.ChunkedPayload;
import org.rowship.core.segment.ScopeIndex;
import org.rowship.core.segment.Segment;
import org.rowship.core.subset.TableScopes;
import org.rowship.storage.log.ChunkReader;
import org.rowship.storage.log.LogEntry;
import org.rowship.storage.log.SegmentStore;

/** Reads and decodes each block of the log once for all partial children. It is thread-safe. */
final class ScopeIndexCache {
  /** About 15 s of 3,000 edits/s. A child that is further behind decodes its backlog itself. */
  private static final long MAX_BYTES = 16 << 20;

  /** {@code next} is the start of the payload's next block. */
  record Block(ScopeIndex index, ChunkReader.Position next) {}

  /** An inline block has the position {@link ChunkReader.Position#START}. */
  private record Key(long logPosition, ChunkReader.Position position) {}

  private final Supplier<? extends TableScopes> scopes;
  private final Cache<Key, Block> blocks =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .<Key, Block>weigher((key, block) -> block.index().estimateMemoryBytes())
          .build();

  ScopeIndexCache(Supplier<? extends TableScopes> scopes) {
    this.scopes = scopes;
  }

  /** Returns the block of {@code entry} at {@code position}. */
  Block readBlock(SegmentStore store, LogEntry entry, ChunkReader.Position position)
      throws SQLException {
    Key key = new Key(entry.end().position(), position);
    try {
      Block block = blocks.get(key, () -> decodeBlock(store, entry.segment(), position));
      if (block.index().findUnscopedChange() != null) {
        blocks.invalidate(key);
      }
      return block;
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }

  private Block decodeBlock(SegmentStore store, Segment segment, ChunkReader.Position position)
      throws SQLException {
    ChunkedPayload payload = segment.chunkedPayload();
    if (payload == null) {
      return new Block(new ScopeIndex(segment.decodeBlock(), scopes.get()), position);
    }
    ChunkReader reader = new ChunkReader(store, payload);
    reader.seek(position);
    return new Block(new ScopeIndex(reader.readBlock(), scopes.get()), reader.getPosition());
  }
}
