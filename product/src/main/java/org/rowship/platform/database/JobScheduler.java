package org.rowship.platform.database;

import java.sql.Connection;
import java.time.Duration;
import org.rowship.platform.task.TaskGroup;

/** Runs periodic jobs, each run with a connection from the pool. */
public final class JobScheduler {
  private final ConnectionPool pool;
  private final TaskGroup tasks;

  /** One run of a job. It must leave no session state, such as a setting or a lock. */
  @FunctionalInterface
  public interface Job {
    void run(Connection connection) throws Exception;
  }

  public JobScheduler(ConnectionPool pool, TaskGroup tasks) {
    this.pool = pool;
    this.tasks = tasks;
  }

  /** Runs {@code job} now and {@code interval} after each run. An exception fails the group. */
  public void schedule(String name, Duration interval, Job job) {
    tasks.startPeriodic(
        name,
        interval,
        () -> {
          try (ConnectionPool.Lease lease = pool.borrow()) {
            job.run(lease.getConnection());
          }
        });
  }
}
