package org.rowship.platform.link;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.ThreadPools;

/**
 * Dials one candidate whenever no connection to it is responsive, including a link that is stalled
 * but has not yet timed out.
 *
 * <p>Attempts overlap. Attempt n may stay unanswered for 2^k seconds, where 2^k is the largest
 * power of two that divides n. So a healed link is found by the next attempt, a slow link gets
 * attempts that last long enough, and about seven sockets are open during an outage.
 *
 * <p>An attempt that is refused is repeated sooner for the first minute, because the peer's agent
 * is probably restarting. A candidate that the office does not need now is dialed less often, since
 * a firewall may block it for good.
 */
final class CandidateDialer implements AutoCloseable {
  private static final Duration ATTEMPT_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_ATTEMPT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REFUSAL_RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_REFUSAL_RETRY_COUNT = 600;
  private static final int MAX_TIMEOUT_EXPONENT = 5;

  private final int peerId;
  private final BooleanSupplier isNeeded;
  private final LinkConfig config;
  private final Supplier<Topology> topologySupplier;
  private final EventLoop eventLoop;
  private final LinkRegistry registry;
  private final TlsHandlerFactory tlsHandlers;

  /**
   * Name resolution blocks, for seconds during an outage, and must not stall the children's links.
   */
  private final ExecutorService resolver = ThreadPools.createFixed("link-resolver", 1);

  private Deadline nextAttempt = Deadline.now();
  private Deadline nextIdleAttempt = Deadline.now();
  private int attemptCount;
  private boolean isResolving;

  CandidateDialer(
      int peerId,
      BooleanSupplier isNeeded,
      LinkConfig config,
      Supplier<Topology> topologySupplier,
      EventLoop eventLoop,
      LinkRegistry registry,
      TlsHandlerFactory tlsHandlers) {
    this.peerId = peerId;
    this.isNeeded = isNeeded;
    this.config = config;
    this.topologySupplier = topologySupplier;
    this.eventLoop = eventLoop;
    this.registry = registry;
    this.tlsHandlers = tlsHandlers;
  }

  /** Starts an attempt if one is due. Runs on the event loop. */
  void dialIfNeeded() {
    Office peer = topologySupplier.get().findOffice(peerId);
    if (peer == null) {
      return;
    }
    Connection link = registry.findEstablished(peerId, /* isDialed= */ true);
    if (link != null && link.isResponsive()) {
      attemptCount = 0;
      registry.cancelAttempts(peerId);
      return;
    }
    if (isResolving
        || resolver.isShutdown()
        || !nextAttempt.isExpired()
        || !(isNeeded.getAsBoolean() || nextIdleAttempt.isExpired())
        || registry.getConnections().stream()
            .anyMatch(
                attempt ->
                    attempt.isDialed()
                        && attempt.getPeerId() == peerId
                        && attempt.isResponsive())) {
      return;
    }
    nextAttempt = Deadline.after(ATTEMPT_INTERVAL);
    nextIdleAttempt = Deadline.after(IDLE_ATTEMPT_INTERVAL);
    isResolving = true;
    var unused =
        CompletableFuture.supplyAsync(() -> resolveAddress(peer), resolver)
            .whenCompleteAsync(
                (address, failure) -> {
                  isResolving = false;
                  if (failure != null) {
                    registry.recordFailedDial(
                        peerId,
                        CloseReason.ofText(
                            Connection.describeFailure(Throwables.getRootCause(failure))),
                        /* isRefused= */ false);
                  } else if (!resolver.isShutdown()) {
                    startAttempt(peer, address);
                  }
                },
                eventLoop);
  }

  private InetSocketAddress resolveAddress(Office peer) {
    HostAndPort hostAndPort = HostAndPort.fromString(peer.address() == null ? "" : peer.address());
    if (!hostAndPort.hasPort()) {
      throw new IllegalArgumentException(
          "the address of " + peer.name() + " is " + peer.address() + ", expected host:port");
    }
    if (config.socksProxy() != null) {
      return InetSocketAddress.createUnresolved(hostAndPort.getHost(), hostAndPort.getPort());
    }
    InetSocketAddress address = new InetSocketAddress(hostAndPort.getHost(), hostAndPort.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve host " + hostAndPort.getHost());
    }
    return address;
  }

  private void startAttempt(Office peer, InetSocketAddress address) {
    long timeoutSeconds =
        1L << Math.min(MAX_TIMEOUT_EXPONENT, Integer.numberOfTrailingZeros(attemptCount++));
    ChannelFuture connected =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.ALLOCATOR, LinkManager.ALLOCATOR)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializeAttempt(channel, peer, timeoutSeconds);
                  }
                })
            .connect(address);
    var unused =
        connected.addListener(
            result -> {
              Connection attempt = connected.channel().pipeline().get(Connection.class);
              if (!result.isSuccess() && attempt != null) {
                attempt.closeNow(Connection.describeFailure(result.cause()));
              }
            });
  }

  private void initializeAttempt(Channel channel, Office peer, long timeoutSeconds) {
    if (config.socksProxy() != null) {
      Socks5ProxyHandler proxyHandler = new Socks5ProxyHandler(config.socksProxy());
      proxyHandler.setConnectTimeoutMillis(0);
      channel.pipeline().addLast(proxyHandler);
    }
    Connection attempt = new Connection(channel, peerId, registry, config.maxBytesPerSecond());
    try {
      attempt.installHandlers(tlsHandlers.createClientHandler());
    } catch (IOException e) {
      attempt.closeNow(Connection.describeFailure(e));
      return;
    }
    registry.addConnection(attempt);
    Runnable expireAttempt =
        () -> {
          if (!attempt.hasReadBytes()) {
            attempt.closeNow("no answer from " + peer.address());
          }
        };
    Future<?> expiry = eventLoop.schedule(expireAttempt, timeoutSeconds, TimeUnit.SECONDS);
    int attemptNumber = attemptCount;
    var unused =
        channel
            .closeFuture()
            .addListener(
                closed -> {
                  if (expiry.cancel(false)
                      && !attempt.hasReadBytes()
                      && attemptNumber == attemptCount) {
                    scheduleRefusalRetry();
                  }
                });
  }

  private void scheduleRefusalRetry() {
    if (attemptCount <= MAX_REFUSAL_RETRY_COUNT && !resolver.isShutdown()) {
      nextAttempt = Deadline.after(REFUSAL_RETRY_DELAY);
      var unused =
          eventLoop.schedule(
              this::dialIfNeeded, REFUSAL_RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void close() {
    resolver.shutdownNow();
  }
}
