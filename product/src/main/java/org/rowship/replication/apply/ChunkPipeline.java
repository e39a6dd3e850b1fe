package org.rowship.replication.apply;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.task.Pipeline;

/**
 * Applies the chunks of one large transaction in order, and keeps its backend busy: a chunk runs up
 * to its first statement, whose parameters are then bound, while the previous chunk is written.
 */
public final class ChunkPipeline implements AutoCloseable {
  /** The sum of the changes' byte counts at which a caller ends a chunk. */
  public static final int CHUNK_BYTES = 512 << 10;

  private final ApplyTransaction transaction;
  private final Pipeline pipeline = new Pipeline("apply-chunk");

  /** Applies one chunk, only through the transaction that it is given. */
  @FunctionalInterface
  public interface Chunk {
    void apply(ApplyTransaction transaction) throws SQLException;
  }

  /** The caller must not use {@code transaction} again before {@link #finish} or {@link #close}. */
  public ChunkPipeline(ApplyTransaction transaction) {
    this.transaction = transaction;
  }

  public void submit(long byteCount, Chunk chunk) throws SQLException, InterruptedException {
    pipeline.submit(
        byteCount,
        turn -> {
          // The checks have state, and use the connection directly.
          if (transaction.getChecks().hasConstraints()) {
            turn.await();
          }
          chunk.apply(transaction.withTurn(createOrderedConnection(turn), turn));
        });
  }

  public void finish() throws SQLException, InterruptedException {
    pipeline.finish();
  }

  @Override
  public void close() {
    pipeline.close();
  }

  private Connection createOrderedConnection(Pipeline.Turn turn) {
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          turn.await();
          try {
            return method.invoke(transaction.getConnection(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }
}
