package org.rowship.platform.pki;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.rowship.core.topology.OfficeKey;
import org.rowship.platform.config.PrivateFiles;

/** The contents of an office's TLS directory. */
public record OfficeCredentials(
    PrivateKey privateKey, X509Certificate certificate, X509Certificate authorityCertificate) {
  public static final String KEY_FILE = "office.key";
  public static final String CERTIFICATE_FILE = "office.crt";
  public static final String AUTHORITY_FILE = "ca.crt";

  public static OfficeCredentials read(Path tlsDirectory) throws IOException {
    try {
      return new OfficeCredentials(
          Certificates.readPrivateKey(tlsDirectory.resolve(KEY_FILE)),
          Certificates.readCertificate(tlsDirectory.resolve(CERTIFICATE_FILE)),
          Certificates.readCertificate(tlsDirectory.resolve(AUTHORITY_FILE)));
    } catch (NoSuchFileException e) {
      throw new IOException(
          e.getFile() + " is missing; `rowship init` or `rowship join` creates it", e);
    }
  }

  /** Writes the certificate last, so that its presence implies a complete directory. */
  public void write(Path tlsDirectory) throws IOException {
    PrivateFiles.writeBytes(tlsDirectory.resolve(KEY_FILE), privateKey.getEncoded());
    Certificates.writeCertificate(tlsDirectory.resolve(AUTHORITY_FILE), authorityCertificate);
    writeCertificate(tlsDirectory, certificate);
  }

  public static void writeCertificate(Path tlsDirectory, X509Certificate certificate)
      throws IOException {
    Certificates.writeCertificate(tlsDirectory.resolve(CERTIFICATE_FILE), certificate);
  }

  public OfficeKey getOfficeKey() {
    return Certificates.getOfficeKey(certificate);
  }

  public int getOfficeId() {
    return Certificates.getOfficeId(certificate);
  }

  /** Returns a context that presents the certificate and trusts only the network's authority. */
  public SSLContext createSslContext() throws IOException {
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      trustStore.setCertificateEntry("authority", authorityCertificate);
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {new OfficeKeyManager(this)}, trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context: " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "credentials of " + certificate.getSubjectX500Principal();
  }
}
