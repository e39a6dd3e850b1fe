package org.rowship.replication.apply;

import java.sql.SQLException;
import org.rowship.platform.task.Pipeline;

/**
 * Applies the chunks of one large transaction in order, and keeps its backend busy: a chunk runs
 * until it first needs the connection while the previous chunk is written.
 */
public final class ChunkPipeline implements AutoCloseable {
  /** The sum of the changes' byte counts at which a caller ends a chunk. */
  public static final int CHUNK_BYTES = 512 << 10;

  private final ApplyTransaction transaction;
  private final Pipeline pipeline = new Pipeline("apply-chunk");

  /** Applies one chunk, only through the transaction that it is given. */
  @FunctionalInterface
  public interface Chunk {
    void apply(ApplyTransaction transaction) throws SQLException, InterruptedException;
  }

  /** The caller must not use {@code transaction} again before {@link #finish} or {@link #close}. */
  public ChunkPipeline(ApplyTransaction transaction) {
    this.transaction = transaction;
  }

  public void submit(long byteCount, Chunk chunk) throws SQLException, InterruptedException {
    pipeline.submit(
        byteCount,
        turn -> {
          ApplyTransaction step = transaction.withTurn(turn);
          chunk.apply(step);
          step.awaitTurn();
        });
  }

  public void finish() throws SQLException, InterruptedException {
    pipeline.finish();
  }

  @Override
  public void close() {
    pipeline.close();
  }
}
