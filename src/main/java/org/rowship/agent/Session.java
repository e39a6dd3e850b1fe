package org.rowship.agent;

import org.rowship.catalog.Catalog;
import org.rowship.config.OfficeDirectory;
import org.rowship.database.Database;
import org.rowship.routing.Router;
import org.rowship.task.TaskGroup;

/** The agent's work from one connection to its database until the first failure. */
public final class Session {
  private final OfficeDirectory directory;
  private final TaskGroup tasks;
  private final Engine engine;

  Session(OfficeDirectory directory, TaskGroup tasks) throws Exception {
    this.directory = directory;
    this.tasks = tasks;
    engine = new Engine(directory, tasks);
  }

  public OfficeDirectory getDirectory() {
    return directory;
  }

  public Database getDatabase() {
    return directory.getDatabase();
  }

  public TaskGroup getTasks() {
    return tasks;
  }

  public Replication getReplication() {
    return engine;
  }

  public Router getRouter() {
    return engine.getRouter();
  }

  public Catalog getCatalog() {
    return engine.getCatalogs().get();
  }
}
