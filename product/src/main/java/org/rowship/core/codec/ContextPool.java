package org.rowship.core.codec;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Reuses zstd contexts. Creating one runs {@code CPUID}, which a hypervisor emulates, and takes
 * longer than a small block. The pool grows to the number of concurrent callers.
 */
final class ContextPool<T> {
  private final Supplier<T> factory;
  private final Deque<T> idleContexts = new ArrayDeque<>();

  ContextPool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Calls {@code operation} with a context that no other caller has meanwhile. */
  int useContext(ToIntFunction<T> operation) {
    T context = takeContext();
    try {
      return operation.applyAsInt(context);
    } finally {
      releaseContext(context);
    }
  }

  private synchronized T takeContext() {
    return idleContexts.isEmpty() ? factory.get() : idleContexts.pop();
  }

  private synchronized void releaseContext(T context) {
    idleContexts.push(context);
  }
}
