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
import java.util.List;
import java.util.Objects;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.ScopeChecks;

/** The head office's endpoints for inviting, enrolling and renewing. */
final class HeadEnrolmentService {
  static final Endpoint<Redemption, Enrolment> REDEEM =
      new Endpoint<>("enrolment/redeem", Redemption.class, Enrolment.class);
  private static final Duration MAX_LIFETIME = Duration.ofDays(30);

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
    if (request.lifetime().compareTo(Duration.ofSeconds(1)) < 0
        || request.lifetime().compareTo(MAX_LIFETIME) > 0) {
      throw new IllegalArgumentException(
          "--expires-in must be from 1s to " + MAX_LIFETIME.toDays() + "d");
    }
    Topology topology = replication.getTopology();
    Office existing = topology.findOffice(request.officeName());
    Office office =
        existing == null
            ? describeNewOffice(request, topology)
            : checkExistingOffice(existing, request, topology);
    Office parent = Registrar.checkActive(topology.findOffice(office.parentId()), "the parent");
    if (senderId != parent.id() && senderId != replication.getOfficeId()) {
      throw new IllegalArgumentException(
          "only the head office or the parent %s can invite %s"
              .formatted(parent.name(), office.name()));
    } else if (parent.address() == null) {
      throw new IllegalArgumentException("the parent " + parent.name() + " has no address to dial");
    }
    Invitation invitation =
        registrar.createInvitation(office, parent.address(), request.lifetime());
    if (existing == null) {
      insertOffice(office);
    }
    return invitation;
  }

  private static Office checkExistingOffice(
      Office office, InvitationRequest request, Topology topology) {
    Registrar.checkActive(office, office.name());
    if (office.parentId() == Office.NONE) {
      throw new IllegalArgumentException(
          "the head office is rebuilt with 'rowship join --ca', not by invitation");
    }
    String parentName = topology.getName(office.parentId());
    if ((request.id() != null && request.id() != office.id())
        || (request.parentName() != null && !request.parentName().equals(parentName))
        || (request.address() != null && !request.address().equals(office.address()))) {
      throw new IllegalArgumentException(
          "%s exists with ID %d, parent %s and address %s; an invitation changes none of them"
              .formatted(
                  office.name(),
                  office.id(),
                  parentName,
                  Objects.toString(office.address(), "none")));
    } else if (request.subscription() != null
        && !request.subscription().equals(office.subscription())) {
      throw new IllegalArgumentException(
          "%s has the subscription %s, which never changes; invite a new office with another ID, and retire this one"
              .formatted(office.name(), office.subscription()));
    }
    return office;
  }

  private Office describeNewOffice(InvitationRequest request, Topology topology) {
    Integer id = request.id();
    if (id == null || request.parentName() == null) {
      throw new IllegalArgumentException(
          "there is no office '" + request.officeName() + "'; to add it, pass --id and --parent");
    } else if (id < 1 || id > Office.MAX_ID) {
      throw new IllegalArgumentException(
          "--id must be from 1 to " + Office.MAX_ID + ", but is " + id);
    } else if (topology.findOffice(id) != null) {
      throw new IllegalArgumentException(
          "--id " + id + " belongs to " + topology.getName(id) + "; IDs are never reused");
    } else if (!replication.hasRows()) {
      throw new IllegalArgumentException(
          "the head office does not have its rows yet; try again later");
    }
    Office.checkName(request.officeName());
    Office parent =
        Registrar.checkActive(topology.findOffice(request.parentName()), request.parentName());
    FallbackRules.checkParent(topology, parent);
    String address =
        request.address() == null
            ? null
            : OfficeSettings.parseAddress(request.address()).toString();

    return new Office(
        id,
        request.officeName(),
        parent.id(),
        address,
        false,
        Objects.requireNonNullElse(request.subscription(), Subscription.NONE));
  }

  /** The topology can lag behind the table, so the statement checks the name again. */
  private void insertOffice(Office office) throws SQLException {
    try (Connection connection = directory.getDatabase().connect()) {
      if (office.isPartial()) {
        ScopeChecks.checkReleases(connection, "--subscription");
      }
      connection.setAutoCommit(false);
      int rowCount =
          Sql.update(
              connection,
              "INSERT INTO rowship.office (id, name, parent_id, address) SELECT ?, ?, ?, ? WHERE NOT EXISTS (SELECT FROM rowship.office WHERE id = ? OR name = ?)",
              office.id(),
              office.name(),
              office.parentId(),
              office.address(),
              office.id(),
              office.name());
      if (rowCount == 0) {
        throw new IllegalArgumentException(
            "an office with ID %d or name %s has just been added"
                .formatted(office.id(), office.name()));
      }
      OfficeTable.insertSubscription(connection, office);
      connection.commit();
    }
  }

  private Enrolment enrolOffice(Redemption redemption)
      throws IOException, GeneralSecurityException, SQLException {
    Enrolment.Request request = redemption.request();
    int offset = request.requireSchemaOffset();
    byte[] certificate =
        registrar
            .redeemInvitation(request.officeName(), redemption.serialNumber(), request.publicKey())
            .getEncoded();
    if (offset > 0) {
      return new Enrolment(
          certificate, List.of(), List.of(), getPart(redemption.serialNumber(), offset));
    }
    SchemaTemplate schema = SchemaTemplate.read(directory, request.needsDump());
    List<Office> offices = replication.getTopology().getActiveOffices();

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
