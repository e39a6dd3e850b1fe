package org.rowship.coordination.enrolment;

import com.google.common.io.BaseEncoding;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import org.rowship.platform.config.Json;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

/**
 * What an office needs to find and authenticate its parent and to prove that it is invited. The key
 * is the invitation's own, and is never the office's.
 */
public record Invitation(
    String officeName,
    int parentId,
    String parentAddress,
    Instant expiresAt,
    byte[] privateKey,
    byte[] certificate,
    byte[] authorityCertificate) {
  public static final int MAX_TEXT_BYTES = 64 << 10;
  public static final String PREFIX = "rowship-invitation-1:";

  /** Parses the result of {@link #formatText}. White space and a byte order mark are ignored. */
  public static Invitation parseText(byte[] text) {
    String compact = new String(text, StandardCharsets.UTF_8).replaceAll("[\\s\\uFEFF]", "");
    if (text.length > MAX_TEXT_BYTES || !compact.startsWith(PREFIX)) {
      throw new IllegalArgumentException(
          "the input is not an invitation: expected the output of 'rowship office invite', which starts with "
              + PREFIX);
    }
    try {
      Invitation invitation =
          Json.decode(
              BaseEncoding.base64().decode(compact.substring(PREFIX.length())), Invitation.class);
      var unused = invitation.getCredentials();
      return invitation;
    } catch (GeneralSecurityException | RuntimeException e) {
      // The cause is left out, because its message can quote the secret.
      throw new IllegalArgumentException("the invitation is truncated or corrupt; copy it again");
    }
  }

  public String formatText() {
    return PREFIX + "\n" + BaseEncoding.base64().withSeparator("\n", 76).encode(Json.encode(this));
  }

  OfficeCredentials getCredentials() throws GeneralSecurityException {
    return new OfficeCredentials(
        Certificates.parsePrivateKey(privateKey),
        Certificates.parseCertificate(certificate),
        Certificates.parseCertificate(authorityCertificate));
  }
}
