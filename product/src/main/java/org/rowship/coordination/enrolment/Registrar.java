package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/**
 * The head office's decisions on invitations and certificates. Only the head office's clock counts.
 * Each office has at most one invitation, stored beside the authority.
 */
final class Registrar {
  private static final int FORMAT_VERSION = 1;

  private final Path authorityDirectory;
  private final Supplier<Topology> topology;
  private final IntToLongFunction nextGenerations;
  private final InstantSource clock;

  /** {@code redeemedKey} is the public key that used the invitation. */
  record StoredInvitation(
      int format, BigInteger serialNumber, Instant expiresAt, byte @Nullable [] redeemedKey) {}

  /** {@code nextGenerations} returns the generation for a new key of an office. */
  Registrar(
      Path authorityDirectory,
      Supplier<Topology> topology,
      IntToLongFunction nextGenerations,
      InstantSource clock) {
    this.nextGenerations = nextGenerations;
    this.authorityDirectory = authorityDirectory;
    this.topology = topology;
    this.clock = clock;
  }

  /** Returns an invitation for {@code office}, which cancels its previous one. */
  synchronized Invitation createInvitation(Office office, String parentAddress, Duration lifetime)
      throws IOException, GeneralSecurityException {
    OfficeCredentials credentials = openAuthority().issueInvitationCredentials();
    Instant expiresAt = clock.instant().plus(lifetime).truncatedTo(ChronoUnit.SECONDS);
    writeInvitation(
        office.id(),
        new StoredInvitation(
            FORMAT_VERSION, credentials.certificate().getSerialNumber(), expiresAt, null));
    return new Invitation(
        office.name(),
        office.parentId(),
        parentAddress,
        expiresAt,
        credentials.privateKey().getEncoded(),
        credentials.certificate().getEncoded(),
        credentials.authorityCertificate().getEncoded());
  }

  /** Certifies {@code publicKey}. Only that key may repeat the request, after a lost response. */
  synchronized X509Certificate redeemInvitation(
      Topology network, String officeName, BigInteger serialNumber, byte[] publicKey)
      throws IOException, GeneralSecurityException {
    Office office = checkActive(network.findOffice(officeName), officeName);
    StoredInvitation stored = readInvitation(authorityDirectory, office.id());
    if (stored == null || !stored.serialNumber().equals(serialNumber)) {
      throw createRefusal(office, "is unknown or was replaced by a newer one");
    } else if (stored.redeemedKey() != null && !Arrays.equals(stored.redeemedKey(), publicKey)) {
      throw createRefusal(office, "has already been used");
    } else if (clock.instant().isAfter(stored.expiresAt())) {
      throw createRefusal(office, "expired at " + stored.expiresAt());
    }
    X509Certificate certificate =
        openAuthority()
            .certifyKey(
                office.id(),
                Certificates.parsePublicKey(publicKey),
                nextGenerations.applyAsLong(office.id()),
                clock.instant());
    writeInvitation(
        office.id(),
        new StoredInvitation(FORMAT_VERSION, serialNumber, stored.expiresAt(), publicKey));
    return certificate;
  }

  /** Certifies the same office and key again, so the result is useless without that key. */
  X509Certificate renewCertificate(X509Certificate current)
      throws IOException, GeneralSecurityException {
    CertificateAuthority authority = openAuthority();
    current.verify(authority.getCertificate().getPublicKey());
    int officeId = Certificates.getOfficeId(current);
    checkActive(topology.get().findOffice(officeId), "office " + officeId);
    return authority.certifyKey(
        officeId,
        current.getPublicKey(),
        Certificates.getOfficeKey(current).generation(),
        clock.instant());
  }

  private CertificateAuthority openAuthority() throws IOException {
    if (!CertificateAuthority.existsIn(authorityDirectory)) {
      throw new IOException(
          "the head office lacks the certificate authority; "
              + AuthorityInstaller.describeRemedy(authorityDirectory));
    }
    return CertificateAuthority.open(authorityDirectory);
  }

  static Office checkActive(@Nullable Office office, String description) {
    if (office == null) {
      throw new IllegalArgumentException(description + " is not a member of the network");
    } else if (office.retired()) {
      throw new IllegalArgumentException(office.name() + " is retired");
    }
    return office;
  }

  private static IllegalArgumentException createRefusal(Office office, String cause) {
    return new IllegalArgumentException(
        "the invitation %s; create another with 'rowship office invite %s'"
            .formatted(cause, office.name()));
  }

  private void writeInvitation(int officeId, StoredInvitation invitation) throws IOException {
    PrivateFiles.writeBytes(
        getInvitationFile(authorityDirectory, officeId), Json.encode(invitation));
  }

  static @Nullable StoredInvitation readInvitation(Path authorityDirectory, int officeId)
      throws IOException {
    Path file = getInvitationFile(authorityDirectory, officeId);
    StoredInvitation stored =
        Files.exists(file) ? Json.decode(Files.readAllBytes(file), StoredInvitation.class) : null;
    return stored != null && stored.format() == FORMAT_VERSION ? stored : null;
  }

  private static Path getInvitationFile(Path authorityDirectory, int officeId) {
    return authorityDirectory.resolve("invitations").resolve(officeId + ".json");
  }
}
