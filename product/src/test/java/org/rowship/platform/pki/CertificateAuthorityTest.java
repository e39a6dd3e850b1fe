package org.rowship.platform.pki;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  @TempDir Path directory;

  @Test
  void issuesOwnerOnlyCredentialsAfterReopening() throws Exception {
    CertificateAuthority created = CertificateAuthority.create(directory.resolve("ca"));
    CertificateAuthority.open(directory.resolve("ca"))
        .issueCredentials(17, directory.resolve("tls"));
    OfficeCredentials credentials = OfficeCredentials.read(directory.resolve("tls"));
    assertThat(credentials.getOfficeId()).isEqualTo(17);
    credentials.certificate().verify(created.getCertificate().getPublicKey());
    assertThat(credentials.certificate().getBasicConstraints()).isEqualTo(-1);
    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths.skip(1).toList())
          .hasSize(7)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .endsWith("------"));
    }
  }

  @Test
  void refusesInvalidUse() throws Exception {
    assertThatThrownBy(() -> CertificateAuthority.open(directory))
        .hasMessageContaining("holds no certificate authority");
    CertificateAuthority authority = CertificateAuthority.create(directory);
    assertThatThrownBy(() -> CertificateAuthority.create(directory))
        .hasMessageContaining("already holds");
    assertThatThrownBy(() -> authority.issueCredentials(0, directory))
        .hasMessageContaining("officeId 0");
  }
}
