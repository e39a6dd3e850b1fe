package org.rowship.app.agent;

import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.coordination.membership.ParentFinder;
import org.rowship.coordination.migration.MigrationService;
import org.rowship.coordination.token.TokenContext;
import org.rowship.core.token.ContinuityProof;
import org.rowship.operations.verify.VerifyService;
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
  private final TokenContext tokenContext;

  Session(OfficeDirectory directory, AdminServer admin, ContinuityProof continuity, TaskGroup tasks)
      throws Exception {
    this.directory = directory;
    this.tasks = tasks;
    this.admin = admin;
    engine = new Engine(directory, tasks);
    continuity.startSession(
        () -> engine.getLoggedVersionVector().union(engine.getAppliedVersionVector()));
    rpc = new Rpc(engine.getRouter(), tasks);
    ParentFinder parentFinder = engine.startParentFinder(directory, rpc);
    tokenContext =
        new TokenContext(
            getDatabase(),
            this::getCatalog,
            engine,
            getRouter(),
            rpc,
            tasks,
            engine.getTokenGate(),
            continuity,
            parentFinder::isRetired);
    MigrationService.startService(getDatabase(), engine, rpc, tasks);
    engine.setEnrolmentHandler(EnrolmentService.startService(directory, engine, rpc, admin, tasks));
    new VerifyService(getDatabase(), engine, engine.getApplier(), rpc, admin, tasks).start();
  }

  public OfficeDirectory getDirectory() {
    return directory;
  }

  public Database getDatabase() {
    return engine.getDatabase();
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

  TokenContext getTokenContext() {
    return tokenContext;
  }

  public Catalog getCatalog() {
    return engine.getCatalogs().get();
  }
}
