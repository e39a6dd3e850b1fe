package org.rowship.operations.doctor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.rowship.coordination.enrolment.AuthorityInstaller;
import org.rowship.coordination.enrolment.EnrolmentService;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.platform.text.Units;

/** Checks the office's certificates, secret files and disks. */
final class FileChecks {
  private static final Duration MIN_REMAINING_VALIDITY = Duration.ofDays(30);
  private static final long MIN_FREE_BYTES = 1_000_000_000L;
  private static final String SECRET_FILES = "{office.yaml,*.token,*.key}";

  private FileChecks() {}

  static List<Check> checkCertificates(OfficeDirectory office) {
    String fix = "get a new invitation and run 'rowship join'";
    String expected = "office ID " + office.getOfficeId() + ", signed by ca.crt";
    try {
      OfficeCredentials credentials = OfficeCredentials.read(office.getTlsDirectory());
      credentials.certificate().verify(credentials.authorityCertificate().getPublicKey());
      int officeId = credentials.getOfficeId();
      return List.of(
          Check.require(
              "certificate",
              officeId == office.getOfficeId(),
              expected,
              "office ID " + officeId,
              fix),
          checkValidity(
              "certificate validity",
              credentials.certificate(),
              "check this host's clock, and restore the link so that the certificate renews; if it has expired, "
                  + fix),
          checkValidity(
              "authority validity",
              credentials.authorityCertificate(),
              "check this host's clock; an expired authority must be replaced at all offices"));
    } catch (IOException | GeneralSecurityException e) {
      return List.of(
          Check.require("certificate", false, expected, String.valueOf(e.getMessage()), fix));
    }
  }

  /** Without it, the head office can neither invite nor renew certificates. */
  static Check checkAuthorityKey(OfficeDirectory headOffice) {
    Path directory = EnrolmentService.getAuthorityDirectory(headOffice.getPath());
    boolean exists = CertificateAuthority.existsIn(directory);
    return Check.recommend(
        "authority key",
        exists,
        "present",
        exists ? "present" : "missing",
        AuthorityInstaller.describeRemedy(directory));
  }

  static Check checkSecretFiles(OfficeDirectory office) throws IOException {
    List<String> exposedFiles = new ArrayList<>();
    for (Path directory : List.of(office.getPath(), office.getTlsDirectory())) {
      if (Files.isDirectory(directory)) {
        try (var files = Files.newDirectoryStream(directory, SECRET_FILES)) {
          for (Path file : files) {
            if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                .endsWith("------")) {
              exposedFiles.add(file.toString());
            }
          }
        }
      }
    }
    return Check.require(
        "secret files",
        exposedFiles.isEmpty(),
        "owner only",
        exposedFiles.isEmpty()
            ? "owner only"
            : "open to others: " + String.join(", ", exposedFiles),
        "chmod 600 each of them");
  }

  static Check checkFreeSpace(String name, long bytes) {
    return Check.recommend(
        name,
        bytes >= MIN_FREE_BYTES,
        "at least " + Units.formatBytes(MIN_FREE_BYTES),
        Units.formatBytes(bytes),
        "free some space on its file system");
  }

  private static Check checkValidity(String name, X509Certificate certificate, String fix) {
    Instant now = Instant.now();
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    String expected = "valid for " + MIN_REMAINING_VALIDITY.toDays() + " more days";
    String actual = start + " to " + end;
    return now.isBefore(start) || now.isAfter(end)
        ? Check.require(name, false, expected, actual, fix)
        : Check.recommend(
            name, now.plus(MIN_REMAINING_VALIDITY).isBefore(end), expected, actual, fix);
  }
}
