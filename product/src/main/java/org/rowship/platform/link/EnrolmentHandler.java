package org.rowship.platform.link;

import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;

/** Answers an invited office's request. Runs on a thread that must not block. */
@FunctionalInterface
public interface EnrolmentHandler {
  /** {@code invitation} is the certificate whose key the peer has proven to hold. */
  CompletableFuture<byte[]> handleRequest(X509Certificate invitation, byte[] request);
}
