package org.rowship.link;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.rowship.pki.OfficeCredentials;

/** Creates mutual TLS 1.3 handlers, and reloads the credentials after a certificate renewal. */
final class TlsHandlerFactory {
  private final LinkConfig config;
  private SSLContext context;
  private FileTime loadedModificationTime;

  TlsHandlerFactory(LinkConfig config) throws IOException {
    this.config = config;
    context = loadContext(config);
    loadedModificationTime = getModificationTime(config);
  }

  SslHandler createHandler(boolean isClient) throws IOException {
    FileTime modificationTime = getModificationTime(config);
    if (!modificationTime.equals(loadedModificationTime)) {
      context = loadContext(config);
      loadedModificationTime = modificationTime;
    }
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    SslHandler handler = new SslHandler(engine);
    handler.setHandshakeTimeoutMillis(0); // Connection enforces the timeouts.
    return handler;
  }

  private static FileTime getModificationTime(LinkConfig config) throws IOException {
    return Files.getLastModifiedTime(
        config.tlsDirectory().resolve(OfficeCredentials.CERTIFICATE_FILE));
  }

  private static SSLContext loadContext(LinkConfig config) throws IOException {
    OfficeCredentials credentials = OfficeCredentials.read(config.tlsDirectory());
    if (credentials.getOfficeId() != config.officeId()) {
      throw new IOException(
          "the certificate in %s is bound to office %d, expected office %d"
              .formatted(config.tlsDirectory(), credentials.getOfficeId(), config.officeId()));
    }
    return credentials.createSslContext();
  }
}
