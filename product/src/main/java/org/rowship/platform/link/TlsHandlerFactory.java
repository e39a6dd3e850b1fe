package org.rowship.platform.link;

import com.google.common.primitives.Ints;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.rowship.platform.pki.OfficeCredentials;
import org.rowship.platform.task.ThreadPools;

/** Creates mutual TLS 1.3 handlers, and reloads the credentials after a certificate renewal. */
final class TlsHandlerFactory {
  /**
   * On the event loop, the handshakes of many children would delay the heartbeats of the open
   * links, whose children would then dial too.
   */
  private static final Executor HANDSHAKE_POOL =
      ThreadPools.createFixed(
          "tls-handshake",
          Ints.constrainToRange(Runtime.getRuntime().availableProcessors() / 2, 1, 4));

  private final LinkConfig config;
  private OfficeCredentials credentials;
  private SSLContext context;
  private FileTime loadedModificationTime;
  private boolean isAuthorityReplaced;

  TlsHandlerFactory(LinkConfig config) throws IOException {
    this.config = config;
    credentials = readCredentials(config);
    context = credentials.createSslContext();
    loadedModificationTime = getModificationTime(config);
  }

  SslHandler createClientHandler() throws IOException {
    reloadCredentials();
    checkValidity();
    return createHandler(context, true, ImmediateExecutor.INSTANCE);
  }

  /** A handshake that is still queued when its dialer gives up costs no further CPU. */
  SslHandler createServerHandler(Channel channel) throws IOException {
    reloadCredentials();
    return createHandler(
        context,
        false,
        task ->
            HANDSHAKE_POOL.execute(
                () -> {
                  if (channel.isOpen()) {
                    task.run();
                  }
                }));
  }

  /** Returns whether the authority's key has changed since the last call. */
  boolean takeAuthorityReplacement() throws IOException {
    reloadCredentials();
    boolean wasReplaced = isAuthorityReplaced;
    isAuthorityReplaced = false;
    return wasReplaced;
  }

  private void reloadCredentials() throws IOException {
    FileTime modificationTime = getModificationTime(config);
    if (!modificationTime.equals(loadedModificationTime)) {
      OfficeCredentials next = readCredentials(config);
      context = next.createSslContext();
      isAuthorityReplaced |=
          !next.authorityCertificate()
              .getPublicKey()
              .equals(credentials.authorityCertificate().getPublicKey());
      credentials = next;
      loadedModificationTime = modificationTime;
    }
  }

  static SslHandler createHandler(SSLContext context, boolean isClient, Executor executor) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    engine.setSSLParameters(Frames.offerFormats(engine.getSSLParameters()));
    SslHandler handler = new SslHandler(engine, executor);
    handler.setHandshakeTimeoutMillis(0); // Connection enforces the timeouts.
    return handler;
  }

  /** The parent would answer an expired certificate with an alert that does not name the cause. */
  private void checkValidity() throws IOException {
    Instant expiresAt = credentials.certificate().getNotAfter().toInstant();
    if (expiresAt.isBefore(Instant.now())) {
      throw new IOException(
          "this office's certificate expired at "
              + expiresAt
              + "; check the clock, or run 'rowship join' with a new invitation");
    }
  }

  private static FileTime getModificationTime(LinkConfig config) throws IOException {
    return Files.getLastModifiedTime(
        config.tlsDirectory().resolve(OfficeCredentials.CERTIFICATE_FILE));
  }

  private static OfficeCredentials readCredentials(LinkConfig config) throws IOException {
    OfficeCredentials credentials = OfficeCredentials.read(config.tlsDirectory());
    if (credentials.getOfficeId() != config.officeId()) {
      throw new IOException(
          "the certificate in %s is bound to office %d, expected office %d"
              .formatted(config.tlsDirectory(), credentials.getOfficeId(), config.officeId()));
    }
    return credentials;
  }
}
