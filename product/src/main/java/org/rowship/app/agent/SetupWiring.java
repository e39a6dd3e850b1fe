package org.rowship.app.agent;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.rowship.coordination.adoption.AdoptionPublisher;
import org.rowship.coordination.adoption.DemotedChanges;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.coordination.enrolment.FirstCopyService;
import org.rowship.coordination.recovery.DatabaseProperties;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.Rpc;
import org.rowship.storage.catalog.SequenceModes;

/** Starts the services for enrolment and adoption. */
final class SetupWiring {
  private static final Duration ADOPTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POSITION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROPERTY_INTERVAL = Duration.ofSeconds(5);

  private SetupWiring() {}

  static void startEnrolment(OfficeContext office, Engine engine, Rpc rpc, AdminServer admin)
      throws Exception {
    // The database may have been restored, and its sequences with it.
    office.pool.run(
        connection -> {
          SequenceModes.assignModes(connection, List.of());
          SequenceModes.advanceRanges(connection);
          DatabaseProperties.synchronizeProperties(connection);
        });
    office.scheduler.schedule(
        "database-properties", PROPERTY_INTERVAL, DatabaseProperties::synchronizeProperties);
    office.scheduler.schedule(
        "sequence-positions", POSITION_INTERVAL, SequenceModes::recordPositions);
    new FirstCopyService(engine, engine.snapshots.sender)
        .start(
            rpc,
            admin,
            peerId -> engine.closeLink(peerId, "a first copy was imported"),
            office.tasks);
    engine.setEnrolmentHandler(
        EnrolmentService.startService(office.directory, engine, rpc, admin, office.tasks));
  }

  static void startAdoption(OfficeContext office) {
    office.scheduler.schedule(
        "adoption",
        ADOPTION_INTERVAL,
        borrowed -> {
          if (AdoptionPublisher.preparePublication(borrowed)) {
            try (Connection connection = office.database.connect(office.tasks)) {
              new AdoptionPublisher(connection, new DemotedChanges(office.officeId, office.writer))
                  .publishApprovedRows(office.catalogs.get(), office.topology.get().getHead().id());
            }
          }
        });
  }
}
