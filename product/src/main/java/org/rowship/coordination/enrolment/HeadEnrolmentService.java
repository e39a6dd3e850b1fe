package org.rowship.coordination.enrolment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.ScopeChecks;

/** The head office's endpoints for inviting, enrolling and renewing. */
final class HeadEnrolmentService {
  static final Endpoint<Redemption, Enrolment> REDEEM =
      new Endpoint<>("enrolment/redeem", Redemption.class, Enrolment.class);

  private final Replication replication;
  private final OfficeDirectory directory;
  private final Registrar registrar;

  /** The compressed template that is being sent for each invitation. */
  private final Cache<BigInteger, byte[]> templates =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(5)).build();

  /** An invited office's request, with the serial number of the invitation that its parent saw. */
  record Redemption(BigInteger serialNumber, Enrolment.Request request) {}

  HeadEnrolmentService(OfficeDirectory office, Replication replication, Rpc rpc) {
    this.replication = replication;
    directory = office;
    registrar =
        new Registrar(
            EnrolmentService.getAuthorityDirectory(office.getPath()),
            replication::getTopology,
            officeId ->
                new MembershipFiles(office.getPath()).getNextGeneration(officeId, Instant.now()),
            InstantSource.system());
    rpc.register(InvitationRequest.ENDPOINT, this::inviteOffice);
    rpc.register(REDEEM, (senderId, redemption) -> enrolOffice(redemption));
    rpc.register(
        CertificateRenewer.ENDPOINT,
        (senderId, current) ->
            registrar.renewCertificate(Certificates.parseCertificate(current)).getEncoded());
  }

  private synchronized Invitation inviteOffice(int senderId, InvitationRequest request)
      throws IOException, GeneralSecurityException, SQLException {
    InvitationRules.checkLifetime(request.lifetime());
    Topology topology = readTopology(request.officeName());
    boolean isNew = topology.findOffice(request.officeName()) == null;
    Office office = InvitationRules.resolveOffice(request, topology);
    if (isNew && !replication.hasRows()) {
      throw new IllegalArgumentException(
          "the head office does not have its rows yet; try again later");
    } else if (senderId != office.parentId() && senderId != replication.getOfficeId()) {
      throw new IllegalArgumentException(
          "only the head office or the parent %s can invite %s"
              .formatted(topology.getName(office.parentId()), office.name()));
    }
    Invitation invitation =
        registrar.createInvitation(
            office, InvitationRules.requireParentAddress(office, topology), request.lifetime());
    if (isNew) {
      insertOffice(office);
    }
    return invitation;
  }

  /** The cached topology can lack offices that were just added. */
  private Topology readTopology(String officeName) throws SQLException {
    Topology cached = replication.getTopology();
    if (cached.findOffice(officeName) != null) {
      return cached;
    }
    List<Office> offices = new ArrayList<>(cached.offices());
    try (Connection connection = directory.getDatabase().connect()) {
      OfficeTable.readOffices(connection).stream()
          .filter(office -> cached.findOffice(office.id()) == null)
          .forEach(offices::add);
    }
    return cached.withOffices(offices);
  }

  private void insertOffice(Office office) throws SQLException {
    try (Connection connection = directory.getDatabase().connect()) {
      if (office.isPartial()) {
        ScopeChecks.checkReleases(connection, "--subscription");
      }
      connection.setAutoCommit(false);
      OfficeTable.insertOffice(connection, office);
      connection.commit();
    }
  }

  private Enrolment enrolOffice(Redemption redemption)
      throws IOException, GeneralSecurityException, SQLException {
    Enrolment.Request request = redemption.request();
    int offset = request.requireSchemaOffset();
    Topology topology = readTopology(request.officeName());
    byte[] certificate =
        registrar
            .redeemInvitation(
                topology, request.officeName(), redemption.serialNumber(), request.publicKey())
            .getEncoded();
    if (offset > 0) {
      return new Enrolment(
          certificate, List.of(), List.of(), getPart(redemption.serialNumber(), offset));
    }
    SchemaTemplate schema = SchemaTemplate.read(directory, request.needsDump());
    List<Office> offices = topology.getActiveOffices();

    templates.put(redemption.serialNumber(), SchemaPart.compressTemplate(schema));
    return new Enrolment(
        certificate, offices, schema.initialTables(), getPart(redemption.serialNumber(), 0));
  }

  private SchemaPart getPart(BigInteger serialNumber, int offset) {
    byte[] compressed = templates.getIfPresent(serialNumber);
    if (compressed == null) {
      throw new IllegalArgumentException(
          "the transfer of the schema was interrupted; run join again");
    }
    SchemaPart part = SchemaPart.copyPart(compressed, offset);
    if (offset + part.content().length == part.totalBytes()) {
      templates.invalidate(serialNumber);
    }
    return part;
  }
}
