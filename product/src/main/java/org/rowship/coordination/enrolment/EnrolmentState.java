package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.rowship.coordination.enrolment.Registrar.StoredInvitation;
import org.rowship.coordination.membership.MembershipFiles;
import org.rowship.storage.catalog.OfficeReleases;

/** What the head office's directory and database record about invitations and their use. */
public final class EnrolmentState {
  private final Path authorityDirectory;

  /** These can have joined without an invitation, or before the authority's backup was restored. */
  private final Set<Integer> connectedIds = new HashSet<>();

  public EnrolmentState(Path headDirectory, Connection connection) throws SQLException {
    authorityDirectory = EnrolmentService.getAuthorityDirectory(headDirectory);
    OfficeReleases.readReleases(connection).forEach(entry -> connectedIds.add(entry.officeId()));
    new MembershipFiles(headDirectory)
        .read()
        .keys()
        .forEach(key -> connectedIds.add(key.officeId()));
  }

  /** Returns whether the office has used its invitation, or its agent has ever connected. */
  public boolean hasJoined(int officeId) throws IOException {
    StoredInvitation stored = Registrar.readInvitation(authorityDirectory, officeId);
    return connectedIds.contains(officeId) || (stored != null && stored.redeemedKey() != null);
  }

  /** Returns whether {@code invitation} is the latest one of the office, and has not expired. */
  public boolean isValid(int officeId, Invitation invitation)
      throws IOException, GeneralSecurityException {
    StoredInvitation stored = Registrar.readInvitation(authorityDirectory, officeId);
    return stored != null
        && stored.serialNumber().equals(invitation.getCredentials().certificate().getSerialNumber())
        && Instant.now().isBefore(stored.expiresAt());
  }
}
