package org.rowship.app.agent;

import org.rowship.coordination.token.TokenService;
import org.rowship.core.token.ContinuityProof;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Database;
import org.rowship.platform.routing.Router;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;

/** The agent's work from one connection to its database until the first failure. */
public final class Session {
  private final OfficeDirectory directory;
  private final TaskGroup tasks;
  private final Engine engine;
  private final Rpc rpc;
  private final AdminServer admin;
  private final TokenService tokens;

  Session(OfficeDirectory directory, AdminServer admin, ContinuityProof continuity, TaskGroup tasks)
      throws Exception {
    this.directory = directory;
    this.tasks = tasks;
    this.admin = admin;
    engine = new Engine(directory, tasks);
    rpc = new Rpc(engine.getRouter(), tasks);
    OfficeContext office = engine.getContext();
    tokens = engine.getTokenWiring().start(engine, rpc, admin, continuity);
    engine.setCloneHandler(EntropyWiring.startCloneGuard(office, rpc));
    engine.startReceipts(rpc);
    UpgradeWiring.start(office, engine, rpc);
    SetupWiring.startEnrolment(office, engine, rpc, admin);
    ConflictWiring.startSetAside(office, engine, rpc, admin);
    EntropyWiring.start(office, engine, rpc, admin);
  }

  TokenService getTokens() {
    return tokens;
  }

  OfficeContext getContext() {
    return engine.getContext();
  }

  public OfficeDirectory getDirectory() {
    return directory;
  }

  public Database getDatabase() {
    return getContext().database;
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

  public Rpc getRpc() {
    return rpc;
  }

  /** Returns the agent's HTTP server. Pass each registration to {@link TaskGroup#register}. */
  public AdminServer getAdmin() {
    return admin;
  }

  public Catalog getCatalog() {
    return getContext().catalogs.get();
  }
}
