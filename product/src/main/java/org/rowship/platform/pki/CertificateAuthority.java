package org.rowship.platform.pki;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.rowship.core.topology.Office;
import org.rowship.platform.config.PrivateFiles;

/** The network's certificate authority, stored in one directory at the head office. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(36_500);

  /** Certificates are backdated, so that an office whose clock is behind accepts them. */
  private static final Duration CLOCK_SKEW_TOLERANCE = Duration.ofDays(365);

  private static final String KEY_FILE = "ca.key";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  private CertificateAuthority(PrivateKey privateKey, X509Certificate certificate) {
    this.privateKey = privateKey;
    this.certificate = certificate;
  }

  /** Creates a new authority. Fails if {@code directory} already holds one. */
  public static CertificateAuthority create(Path directory) throws IOException {
    if (existsIn(directory)) {
      throw new IOException(directory + " already holds a certificate authority");
    }
    CertificateAuthority authority = generate();
    authority.write(directory);
    return authority;
  }

  /** Returns a new authority that is not yet stored. */
  public static CertificateAuthority generate() throws IOException {
    KeyPair keys = Certificates.generateKeyPair();
    X500Principal name = new X500Principal("CN=rowship-network-" + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), Instant.now(), AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(keys.getPrivate(), signCertificate(builder, keys.getPrivate()));
  }

  /** Stores this authority in {@code directory}, in place of any other. */
  public void write(Path directory) throws IOException {
    Certificates.writeCertificate(directory.resolve(OfficeCredentials.AUTHORITY_FILE), certificate);
    PrivateFiles.writeBytes(directory.resolve(KEY_FILE), privateKey.getEncoded());
  }

  public static CertificateAuthority open(Path directory) throws IOException {
    try {
      return new CertificateAuthority(
          Certificates.readPrivateKey(directory.resolve(KEY_FILE)),
          Certificates.readCertificate(directory.resolve(OfficeCredentials.AUTHORITY_FILE)));
    } catch (NoSuchFileException e) {
      throw new IOException(
          directory + " holds no certificate authority: " + e.getFile() + " is missing", e);
    }
  }

  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(KEY_FILE));
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Writes a new key and certificate for {@code officeId} to {@code tlsDirectory}. */
  public void issueCredentials(int officeId, Path tlsDirectory) throws IOException {
    issueCredentials(officeId, System.currentTimeMillis(), tlsDirectory);
  }

  /** {@code generation} is that of {@link org.rowship.core.topology.OfficeKey}. */
  public void issueCredentials(int officeId, long generation, Path tlsDirectory)
      throws IOException {
    KeyPair keys = Certificates.generateKeyPair();
    new OfficeCredentials(
            keys.getPrivate(),
            certifyKey(officeId, keys.getPublic(), generation, Instant.now()),
            certificate)
        .write(tlsDirectory);
  }

  /** Returns a certificate that binds {@code publicKey} to {@code officeId}. */
  public X509Certificate certifyKey(
      int officeId, PublicKey publicKey, long generation, Instant issuedAt) throws IOException {
    if (officeId < 1 || officeId > Office.MAX_ID) {
      throw new IllegalArgumentException(
          "officeId " + officeId + " is outside 1 to " + Office.MAX_ID);
    }
    return signCertificate(
        createLeafBuilder(Certificates.getSubject(officeId), publicKey, issuedAt)
            .addExtension(
                new ASN1ObjectIdentifier(Certificates.GENERATION_OID),
                false,
                new DEROctetString(Longs.toByteArray(generation))),
        privateKey);
  }

  /** Returns new credentials with which an invited office authenticates its enrolment request. */
  public OfficeCredentials issueInvitationCredentials() throws IOException {
    KeyPair keys = Certificates.generateKeyPair();
    return new OfficeCredentials(
        keys.getPrivate(),
        signCertificate(
            createLeafBuilder(Certificates.INVITATION_SUBJECT, keys.getPublic(), Instant.now()),
            privateKey),
        certificate);
  }

  private X509v3CertificateBuilder createLeafBuilder(
      X500Principal subject, PublicKey publicKey, Instant issuedAt) throws IOException {
    return createBuilder(
            certificate.getSubjectX500Principal(),
            subject,
            publicKey,
            issuedAt,
            Certificates.OFFICE_LIFETIME)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer,
      X500Principal subject,
      PublicKey publicKey,
      Instant issuedAt,
      Duration lifetime) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(127, RANDOM).add(BigInteger.ONE),
        Date.from(issuedAt.minus(CLOCK_SKEW_TOLERANCE)),
        Date.from(issuedAt.plus(lifetime)),
        subject,
        publicKey);
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException {
    try {
      return Certificates.parseCertificate(
          builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
    } catch (OperatorCreationException | CertificateException e) {
      throw new IOException("cannot sign a certificate: " + e.getMessage(), e);
    }
  }
}
