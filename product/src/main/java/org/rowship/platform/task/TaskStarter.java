package org.rowship.platform.task;

/** Starts background tasks. */
@FunctionalInterface
public interface TaskStarter {
  /** Returns without waiting for {@code task}. */
  void start(String name, TaskGroup.Task task);
}
