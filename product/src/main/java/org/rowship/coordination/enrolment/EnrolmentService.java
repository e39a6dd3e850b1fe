package org.rowship.coordination.enrolment;

import java.nio.file.Path;
import java.time.Duration;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.link.EnrolmentHandler;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.progress.Replication;

/** Forwards invitation and enrolment requests to the head office, and renews the certificate. */
public final class EnrolmentService {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

  private EnrolmentService() {}

  /** Returns where the head office's directory holds the network's certificate authority. */
  public static Path getAuthorityDirectory(Path headDirectory) {
    return headDirectory.resolve("ca");
  }

  /** Serves until {@code tasks} is closed. Returns the handler for invited offices' connections. */
  public static EnrolmentHandler startService(
      OfficeDirectory office,
      Replication replication,
      Rpc rpc,
      AdminServer admin,
      TaskGroup tasks) {
    int headId = replication.getTopology().getHead().id();
    if (headId == office.getOfficeId()) {
      var unused = new HeadEnrolmentService(office, replication, rpc);
    }
    tasks.register(
        admin.register(
            InvitationRequest.ENDPOINT,
            request -> rpc.call(headId, InvitationRequest.ENDPOINT, request, CALL_TIMEOUT)));
    CertificateRenewer renewer = new CertificateRenewer(office.getTlsDirectory(), rpc);
    tasks.startPeriodic(
        "certificate-renewer",
        CertificateRenewer.CHECK_INTERVAL,
        () -> {
          if (replication.isHeadOffice() || replication.isUplinkConnected()) {
            renewer.renewIfDue(headId);
          }
        });
    return (invitation, request) -> {
      var redemption =
          new HeadEnrolmentService.Redemption(
              invitation.getSerialNumber(), Json.decode(request, Enrolment.Request.class));
      // A head office of release 0.3.0 would accept it.
      redemption.request().requireSchemaOffset();
      Integer formatVersion = redemption.request().formatVersion();
      if (formatVersion == null || formatVersion < FormatVersion.CURRENT) {
        // It could not store the tables that a network uses once all its offices are upgraded.
        // rowship.get_outdated_offices relies on this refusal.
        throw new IllegalArgumentException(
            "the invited office has an earlier release than its parent; install Rowship %s, and repeat the join"
                .formatted(FormatVersion.RELEASE));
      }
      return rpc.callAsync(headId, HeadEnrolmentService.REDEEM, redemption, CALL_TIMEOUT)
          .thenApply(Json::encode);
    };
  }
}
