package org.rowship.platform.task;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates all of the agent's threads except Netty's. They are named daemon threads. */
public final class ThreadPools {
  private static final int IDLE_TIMEOUT_SECONDS = 30;

  private static final ExecutorService BACKGROUND = createUnbounded("background");

  private ThreadPools() {}

  /**
   * Returns the pool for work that nobody waits for at shutdown, such as an uninterruptible call.
   */
  public static Executor getBackgroundPool() {
    return BACKGROUND;
  }

  /** Returns a pool that starts a thread whenever all are busy. */
  public static ExecutorService createUnbounded(String name) {
    return createBounded(name, Integer.MAX_VALUE);
  }

  /** Returns a pool that queues a task when all threads are busy. */
  public static ExecutorService createFixed(String name, int threadCount) {
    return Executors.newFixedThreadPool(threadCount, createFactory(name + "-%d"));
  }

  /** Returns a pool that starts threads on demand and rejects a task when all are busy. */
  public static ExecutorService createBounded(String name, int maxThreadCount) {
    return new ThreadPoolExecutor(
        0,
        maxThreadCount,
        IDLE_TIMEOUT_SECONDS,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        createFactory(name + "-%d"));
  }

  static ThreadFactory createFactory(String nameFormat) {
    return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(nameFormat).build();
  }
}
