package org.rowship.platform.task;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for request handlers. */
public final class ThreadPools {
  private static final int IDLE_TIMEOUT_SECONDS = 30;

  private ThreadPools() {}

  /** Returns a pool that starts daemon threads on demand and rejects a task when all are busy. */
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
