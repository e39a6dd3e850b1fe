package org.rowship.coordination.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.Certificates;

class RegistrarTest {
  private static final Office HEAD = new Office(1, "head", 0, "localhost:7480", false);
  private static final Office DEPOT = new Office(2, "depot", 1, null, false);

  @TempDir Path directory;
  private Topology topology =
      new Topology(List.of(HEAD, DEPOT, new Office(3, "other", 1, null, false)));
  private Instant now = Instant.now();
  private final byte[] publicKey = Certificates.generateKeyPair().getPublic().getEncoded();

  @BeforeEach
  void createAuthority() throws Exception {
    CertificateAuthority.create(directory);
  }

  /** Each call uses a new instance, as after a restart. */
  private Registrar openRegistrar() {
    return new Registrar(directory, () -> topology, officeId -> now.toEpochMilli(), () -> now);
  }

  private Invitation createInvitation() throws Exception {
    return openRegistrar().createInvitation(DEPOT, "localhost:7480", Duration.ofHours(1));
  }

  private X509Certificate redeemInvitation(Invitation invitation, String name, byte[] key)
      throws Exception {
    return openRegistrar()
        .redeemInvitation(
            topology, name, invitation.getCredentials().certificate().getSerialNumber(), key);
  }

  @Test
  void certifiesOneKeyForTheInvitedOfficeOnly() throws Exception {
    Invitation invitation = createInvitation();
    assertThatThrownBy(() -> redeemInvitation(invitation, "other", publicKey))
        .hasMessageContaining("is unknown");
    assertThat(Certificates.getOfficeId(redeemInvitation(invitation, "depot", publicKey)))
        .isEqualTo(2);
    assertThat(redeemInvitation(invitation, "depot", publicKey).getPublicKey().getEncoded())
        .isEqualTo(publicKey);
    byte[] otherKey = Certificates.generateKeyPair().getPublic().getEncoded();
    assertThatThrownBy(() -> redeemInvitation(invitation, "depot", otherKey))
        .hasMessageContaining("already been used");
  }

  @Test
  void refusesReplacedAndExpiredInvitations() throws Exception {
    Invitation first = createInvitation();
    Invitation second = createInvitation();
    assertThatThrownBy(() -> redeemInvitation(first, "depot", publicKey))
        .hasMessageContaining("replaced");
    now = now.plus(Duration.ofHours(2));
    assertThatThrownBy(() -> redeemInvitation(second, "depot", publicKey))
        .hasMessageContaining("expired at");
  }

  @Test
  void renewsOnlyItsOwnCertificatesOfActiveOffices() throws Exception {
    Invitation invitation = createInvitation();
    X509Certificate current = redeemInvitation(invitation, "depot", publicKey);
    now = now.plus(Duration.ofDays(100));
    X509Certificate renewed = openRegistrar().renewCertificate(current);
    assertThat(renewed.getPublicKey()).isEqualTo(current.getPublicKey());
    assertThat(renewed.getNotAfter().toInstant())
        .isEqualTo(current.getNotAfter().toInstant().plus(Duration.ofDays(100)));

    X509Certificate foreign =
        CertificateAuthority.create(directory.resolve("other"))
            .certifyKey(2, current.getPublicKey(), 1, now);
    assertThatThrownBy(() -> openRegistrar().renewCertificate(foreign))
        .isInstanceOf(SignatureException.class);
    assertThatThrownBy(
            () -> openRegistrar().renewCertificate(invitation.getCredentials().certificate()))
        .hasMessageContaining("is not an office");

    topology = new Topology(List.of(HEAD, new Office(2, "depot", 1, null, true)));
    assertThatThrownBy(() -> openRegistrar().renewCertificate(current))
        .hasMessage("depot is retired");
    assertThatThrownBy(() -> redeemInvitation(invitation, "depot", publicKey))
        .hasMessage("depot is retired");
  }

  @Test
  void parsesPastedTextAndRefusesCorruptText() throws Exception {
    Invitation invitation = createInvitation();
    String text = invitation.formatText();
    String pasted = "\uFEFF\r\n" + text.replace("\n", "\r\n  ") + "\r\n";
    assertThat(Invitation.parseText(pasted.getBytes(UTF_8)).privateKey())
        .isEqualTo(invitation.privateKey());
    assertThatThrownBy(() -> Invitation.parseText(text.substring(0, 500).getBytes(UTF_8)))
        .hasMessageContaining("truncated or corrupt")
        .hasNoCause();
    assertThatThrownBy(() -> Invitation.parseText(new byte[0]))
        .hasMessageContaining("not an invitation");
  }
}
