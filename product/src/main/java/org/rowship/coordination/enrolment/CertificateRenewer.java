package org.rowship.coordination.enrolment;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.platform.routing.Endpoint;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.routing.RpcException;
import org.rowship.platform.task.Deadline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews this office's certificate early, so that a long outage cannot outlast it. */
final class CertificateRenewer {
  static final Endpoint<byte[], byte[]> ENDPOINT =
      new Endpoint<>("enrolment/renew", byte[].class, byte[].class);
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(CertificateRenewer.class);
  private static final Duration RENEWAL_AGE = Duration.ofDays(90);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofHours(1);

  private final Path tlsDirectory;
  private final Rpc rpc;
  private Deadline nextCheck = Deadline.now();

  CertificateRenewer(Path tlsDirectory, Rpc rpc) {
    this.tlsDirectory = tlsDirectory;
    this.rpc = rpc;
  }

  /** Never fails the agent: the current certificate stays in use. */
  void renewIfDue(int headId) throws InterruptedException {
    if (!nextCheck.isExpired()) {
      return;
    }
    try {
      OfficeCredentials current = OfficeCredentials.read(tlsDirectory);
      if (isDue(current)) {
        byte[] response =
            rpc.call(headId, ENDPOINT, current.certificate().getEncoded(), CALL_TIMEOUT);
        installCertificate(current, Certificates.parseCertificate(response));
        current = OfficeCredentials.read(tlsDirectory);
      }
      if (!isDue(current)) {
        return; // A clock step can make it due at any time.
      }
    } catch (IOException | GeneralSecurityException e) {
      if (e instanceof RpcException failure && failure.isTimeout()) {
        return; // The head office is unreachable, and the next check tries again.
      }
      LOG.warn("Cannot renew this office's certificate: {}", e.getMessage());
    }
    nextCheck = Deadline.after(RETRY_INTERVAL);
  }

  private static boolean isDue(OfficeCredentials credentials) {
    Instant issuedAt =
        credentials.certificate().getNotAfter().toInstant().minus(Certificates.OFFICE_LIFETIME);
    return Instant.now().isAfter(issuedAt.plus(RENEWAL_AGE)) || isNotYetValid(credentials);
  }

  /** The head office renews its own certificate by its own clock, which may have been ahead. */
  private static boolean isNotYetValid(OfficeCredentials credentials) {
    return credentials.certificate().getNotBefore().toInstant().isAfter(Instant.now());
  }

  private void installCertificate(OfficeCredentials current, X509Certificate renewed)
      throws IOException, GeneralSecurityException {
    renewed.verify(current.authorityCertificate().getPublicKey());
    renewed.checkValidity();
    Instant expiresAt = renewed.getNotAfter().toInstant();
    // `rowship join` may have replaced the key during the call.
    if ((expiresAt.isAfter(current.certificate().getNotAfter().toInstant())
            || isNotYetValid(current))
        && OfficeCredentials.read(tlsDirectory)
            .certificate()
            .getPublicKey()
            .equals(renewed.getPublicKey())) {
      // The key's file identifies this directory, so replacing it would look like a copy.
      OfficeCredentials.writeCertificate(tlsDirectory, renewed);
      LOG.info("Renewed this office's certificate until {}", expiresAt);
    }
  }
}
