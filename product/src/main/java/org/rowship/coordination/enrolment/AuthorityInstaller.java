package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.OfficeCredentials;

/** Gives a promoted office the certificate authority, whose key is never replicated. */
public final class AuthorityInstaller {
  private final OfficeDirectory office;
  private final Path directory;
  private final @Nullable CertificateAuthority backup;

  /** Fails unless {@code backupDirectory} is null or has this network's authority. */
  public AuthorityInstaller(OfficeDirectory office, @Nullable Path backupDirectory)
      throws IOException {
    this.office = office;
    directory = EnrolmentService.getAuthorityDirectory(office.getPath());
    backup = backupDirectory == null ? null : CertificateAuthority.open(backupDirectory);
    if (backup != null
        && !backup
            .getCertificate()
            .equals(OfficeCredentials.read(office.getTlsDirectory()).authorityCertificate())) {
      throw new IllegalArgumentException(
          backupDirectory + " holds another authority than the one that has certified this office");
    }
  }

  /** {@code directory} is where the head office should have the authority. */
  public static String describeRemedy(Path directory) {
    return "copy its backup to %s, as 'rowship office promote --ca' does".formatted(directory);
  }

  /** Returns whether the office has the authority after {@link #installBackup}. */
  public boolean hasAuthority() {
    return backup != null || CertificateAuthority.existsIn(directory);
  }

  public void installBackup() throws IOException {
    if (backup != null) {
      backup.write(directory);
    }
  }

  /** The running agent then closes each link of the earlier authority. */
  public void createAuthority() throws IOException {
    CertificateAuthority authority = CertificateAuthority.generate();
    authority.write(directory);
    int officeId = office.getOfficeId();
    authority.issueCredentials(
        officeId,
        new MembershipFiles(office.getPath()).getNextGeneration(officeId, Instant.now()),
        office.getTlsDirectory());
  }
}
