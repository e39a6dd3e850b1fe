package org.rowship.platform.link;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.rowship.platform.pki.OfficeCredentials;

/** A process's first TLS handshake is many times slower than its second, so it is run in memory. */
public final class LinkWarmUp {
  private LinkWarmUp() {}

  /** Initializes the classes of the event loop and the buffer pool. Opens no socket. */
  public static void initializeTransport() {
    var unusedFactory = NioIoHandler.newFactory();
    LinkManager.ALLOCATOR.directBuffer().release();
  }

  /** Runs a mutual handshake in which the office of {@code tlsDirectory} is both peers. */
  public static void runHandshake(Path tlsDirectory) throws IOException {
    SSLContext context = OfficeCredentials.read(tlsDirectory).createSslContext();
    EmbeddedChannel client = createChannel(context, true);
    EmbeddedChannel server = createChannel(context, false);
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferMessages(client, server);
        transferMessages(server, client);
      }
    } catch (DecoderException e) {
      throw new IOException(Connection.describeFailure(e), e);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static EmbeddedChannel createChannel(SSLContext context, boolean isClient) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.config().setAllocator(LinkManager.ALLOCATOR);
    channel
        .pipeline()
        .addLast(TlsHandlerFactory.createHandler(context, isClient, ImmediateExecutor.INSTANCE));
    return channel;
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
      target.writeInbound(message);
    }
  }
}
