package org.rowship.platform.pki;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.rowship.core.topology.OfficeKey;
import org.rowship.platform.config.PrivateFiles;

/** The formats of keys (P-256, PKCS #8 DER) and certificates (X.509 PEM). */
public final class Certificates {
  /**
   * The lifetime of an office's certificate. Every agent reads it, so it is not in {@link
   * CertificateAuthority}, whose loading verifies and retains Bouncy Castle's signed manifests.
   */
  public static final Duration OFFICE_LIFETIME = Duration.ofDays(730);

  private static final String SUBJECT_PREFIX = "CN=rowship-office-";
  private static final Pattern OFFICE_SUBJECT =
      Pattern.compile(SUBJECT_PREFIX + "([1-9][0-9]{0,4})");

  static final X500Principal INVITATION_SUBJECT = new X500Principal("CN=rowship-invitation");

  /** The extension whose value is an OCTET STRING with the 64 bits of the key's generation. */
  static final String GENERATION_OID = "2.25.94027561398233110487412395561786437202";

  private Certificates() {}

  /**
   * Returns whether {@code certificate} is an invitation's, which admits its holder only to enrol.
   */
  public static boolean isInvitation(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().equals(INVITATION_SUBJECT);
  }

  /** Returns the office ID that {@code certificate} is bound to. */
  public static int getOfficeId(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher matcher = OFFICE_SUBJECT.matcher(subject);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("certificate subject " + subject + " is not an office");
    }
    return Integer.parseInt(matcher.group(1));
  }

  /** A certificate of format 3 states no generation, so the time of its issue takes that role. */
  public static OfficeKey getOfficeKey(X509Certificate certificate) {
    byte[] extension = certificate.getExtensionValue(GENERATION_OID);
    return new OfficeKey(
        getOfficeId(certificate),
        Hashing.sha256().hashBytes(certificate.getPublicKey().getEncoded()).toString(),
        extension == null
            ? certificate.getNotAfter().toInstant().minus(OFFICE_LIFETIME).toEpochMilli()
            : ByteBuffer.wrap(extension).getLong(extension.length - Long.BYTES));
  }

  public static X509Certificate getPeerCertificate(SSLSession session)
      throws SSLPeerUnverifiedException {
    return (X509Certificate) session.getPeerCertificates()[0];
  }

  static X500Principal getSubject(int officeId) {
    return new X500Principal(SUBJECT_PREFIX + officeId);
  }

  public static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot generate a P-256 key", e);
    }
  }

  /** Parses a PEM or DER certificate. */
  public static X509Certificate parseCertificate(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  public static PrivateKey parsePrivateKey(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  public static PublicKey parsePublicKey(byte[] encoded) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
  }

  static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return parseCertificate(Files.readAllBytes(file));
    } catch (CertificateException e) {
      throw new IOException(file + " is not an X.509 certificate: " + e.getMessage(), e);
    }
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    try {
      return parsePrivateKey(Files.readAllBytes(file));
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a PKCS #8 EC private key", e);
    }
  }

  static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(certificate);
    }
    PrivateFiles.writeBytes(file, text.toString().getBytes(StandardCharsets.US_ASCII));
  }
}
