package org.rowship.app.agent;

import java.sql.SQLException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.constraint.CheckRelaxer;
import org.rowship.replication.constraint.ConstraintMonitor;
import org.rowship.replication.constraint.Constraints;
import org.rowship.storage.log.ChannelStatus;

/** Creates and starts the applier and the constraint monitor. */
final class ApplyWiring {
  final Constraints constraints;
  final ConstraintMonitor constraintMonitor;
  final Applier applier;
  private final OfficeContext office;

  ApplyWiring(OfficeContext office) throws SQLException {
    this.office = office;
    constraints =
        new Constraints(
            office.officeId, office.applied, office.claimConnection, office.catalogs.get());
    constraintMonitor = new ConstraintMonitor(constraints, office.catalogs, office.log);
    applier =
        new Applier(
            office.origin,
            office.database,
            office.pool,
            office.catalogs,
            office.topology,
            office.log,
            office.applied,
            constraints,
            office.marks,
            office.tasks);
  }

  void start() {
    office.tasks.start("applier", applier::run);
    office.tasks.start("constraints", () -> constraintMonitor.run(office.pool));
  }

  /** See {@link CheckRelaxer#run}. */
  void startRelaxer(BooleanSupplier hasWaitingRows) {
    office.tasks.start(
        "check-relaxer", () -> constraints.getRelaxer().run(office.pool, hasWaitingRows));
  }

  Stream<ChannelStatus> getFailures() {
    return Stream.concat(applier.getBlockedChannels().stream(), constraintMonitor.getFailures());
  }
}
