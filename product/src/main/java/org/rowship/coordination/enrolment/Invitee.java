package org.rowship.coordination.enrolment;

import com.google.common.net.HostAndPort;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import org.rowship.core.version.FormatVersion;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.PrivateFiles;
import org.rowship.platform.link.EnrolmentClient;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/** The invited office's side of an enrolment. Only its public key is sent. */
public final class Invitee {
  private static final String PENDING_KEY_FILE = "pending-key.json";

  private Invitee() {}

  public record Result(
      OfficeCredentials credentials, NetworkConfig network, SchemaTemplate schema) {}

  record PendingKey(byte[] privateKey, byte[] publicKey) {}

  /** Can be repeated with the same invitation until {@link #deletePendingKey} is called. */
  public static Result redeemInvitation(Invitation invitation, Path tlsDirectory, boolean needsDump)
      throws IOException, GeneralSecurityException {
    Path keyFile = tlsDirectory.resolve(PENDING_KEY_FILE);
    if (!Files.exists(keyFile)) {
      KeyPair keys = Certificates.generateKeyPair();
      PrivateFiles.writeBytes(
          keyFile,
          Json.encode(
              new PendingKey(keys.getPrivate().getEncoded(), keys.getPublic().getEncoded())));
    }
    PendingKey key = Json.decode(Files.readAllBytes(keyFile), PendingKey.class);
    OfficeCredentials invitationCredentials = invitation.getCredentials();
    Enrolment enrolment = sendRequest(invitation, key, needsDump, 0);
    SchemaPart firstPart = enrolment.requireSchemaPart();
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    compressed.writeBytes(firstPart.content());
    while (compressed.size() < firstPart.totalBytes()) {
      compressed.writeBytes(
          sendRequest(invitation, key, needsDump, compressed.size()).requireSchemaPart().content());
    }
    return new Result(
        new OfficeCredentials(
            Certificates.parsePrivateKey(key.privateKey()),
            Certificates.parseCertificate(enrolment.certificate()),
            invitationCredentials.authorityCertificate()),
        enrolment.createNetworkConfig(),
        SchemaPart.decompressTemplate(compressed.toByteArray()));
  }

  private static Enrolment sendRequest(
      Invitation invitation, PendingKey key, boolean needsDump, int schemaOffset)
      throws IOException, GeneralSecurityException {
    byte[] response =
        EnrolmentClient.sendRequest(
            invitation.getCredentials(),
            HostAndPort.fromString(invitation.parentAddress()),
            invitation.parentId(),
            Json.encode(
                new Enrolment.Request(
                    invitation.officeName(),
                    key.publicKey(),
                    needsDump,
                    schemaOffset,
                    FormatVersion.CURRENT)));
    return Json.decode(response, Enrolment.class);
  }

  public static void deletePendingKey(Path tlsDirectory) throws IOException {
    Files.deleteIfExists(tlsDirectory.resolve(PENDING_KEY_FILE));
  }
}
