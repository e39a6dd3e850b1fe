package org.rowship.platform.link;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.Office;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an office's connections to its candidates and its children, on one event loop thread. */
public final class LinkManager implements AutoCloseable {
  /** One heap arena and one direct arena, with chunks of 1 MiB and no thread caches. */
  static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 7, 0, 0, false);

  private static final Logger LOG = LoggerFactory.getLogger(LinkManager.class);
  private static final long CHECK_INTERVAL_MILLIS = 250;

  private final LinkConfig config;
  private final TlsHandlerFactory tlsHandlers;
  private final LinkRegistry registry;
  private final EventLoop eventLoop;
  private final MembershipState membership;
  private final RouteKeeper routeKeeper;
  private final Map<Integer, CandidateDialer> dialersByPeerId = new HashMap<>();
  private final Future<?> periodicCheck;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private boolean isRouteUpdateQueued;

  /**
   * Starts listening and dialing.
   *
   * @throws UncheckedIOException if the credentials are unusable or the address cannot be bound
   */
  public LinkManager(
      LinkConfig config, MembershipState membership, RouteContext routes, LinkAcceptor acceptor) {
    this.membership = membership;
    this.config = config;
    try {
      tlsHandlers = new TlsHandlerFactory(config);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    registry = new LinkRegistry(config.officeId(), membership, acceptor);
    eventLoop =
        new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("link", true), NioIoHandler.newFactory())
            .next();
    routeKeeper = new RouteKeeper(config.officeId(), membership, registry, routes);
    registry.setRouteCallbacks(routeKeeper::publishRoute, this::requestRouteUpdate);
    routeKeeper.updateRoute();
    if (config.listenAddress() != null) {
      bindListener(config.listenAddress());
    }
    periodicCheck =
        eventLoop.scheduleWithFixedDelay(
            this::checkLinks, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns why there is no link to {@code peerId}; null while it is up or before any failure. */
  public @Nullable String getLastError(int peerId) {
    CloseReason reason = getLastCloseReason(peerId);
    return reason == null ? null : reason.text();
  }

  /** Like {@link #getLastError}, for decisions. */
  public @Nullable CloseReason getLastCloseReason(int peerId) {
    return registry.getLastCloseReason(peerId);
  }

  /** Sets the handler of connections that authenticate with an invitation. */
  public void setEnrolmentHandler(EnrolmentHandler handler) {
    registry.setEnrolmentHandler(handler);
  }

  /** Without a handler, a child's newer link always replaces its older one. */
  public void setCloneHandler(CloneHandler handler) {
    registry.getCloneCheck().setHandler(handler);
  }

  private void bindListener(InetSocketAddress address) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) throws IOException {
                    acceptConnection(channel);
                  }
                })
            .bind(
                address.isUnresolved()
                    ? new InetSocketAddress(address.getHostString(), address.getPort())
                    : address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      stopEventLoop();
      String message =
          "cannot listen on %s:%d: %s"
              .formatted(
                  address.getHostString(),
                  address.getPort(),
                  Connection.describeFailure(bound.cause()));
      throw new UncheckedIOException(message, new IOException(message, bound.cause()));
    }
  }

  private void acceptConnection(Channel channel) throws IOException {
    if (isClosed.get()) {
      var unused = channel.close();
      return;
    }
    Connection connection =
        new Connection(channel, Office.NONE, registry, config.maxBytesPerSecond());
    connection.installHandlers(tlsHandlers.createServerHandler(channel));
    registry.addConnection(connection);
  }

  private void checkLinks() {
    try {
      checkAuthority();
      for (Connection connection : registry.getConnections()) {
        if (!connection.isEstablished() || registry.checkAdmission(connection)) {
          connection.checkLiveness();
        }
      }
      registry.sendRevocations();
      registry.getCloneCheck().decidePendingAttempts();
      updateRoute();
      dialCandidates();
    } catch (RuntimeException e) {
      // An exception that escaped would cancel the periodic check, and with it all redialing.
      LOG.error("Link check failed", e);
    }
  }

  private void requestRouteUpdate() {
    if (!isRouteUpdateQueued && !isClosed.get()) {
      isRouteUpdateQueued = true;
      eventLoop.execute(this::updateRoute);
    }
  }

  private void updateRoute() {
    isRouteUpdateQueued = false;
    if (!isClosed.get()) {
      routeKeeper.updateRoute();
      registry.getEstablishedConnections().forEach(registry.getCloneCheck()::answerPing);
    }
  }

  private void dialCandidates() {
    List<Integer> candidateIds = routeKeeper.getCandidateIds();
    for (int peerId : List.copyOf(dialersByPeerId.keySet())) {
      if (!candidateIds.contains(peerId)) {
        Objects.requireNonNull(dialersByPeerId.remove(peerId)).close();
      }
    }
    candidateIds.forEach(
        id -> dialersByPeerId.computeIfAbsent(id, this::createDialer).dialIfNeeded());
  }

  private CandidateDialer createDialer(int peerId) {
    return new CandidateDialer(
        peerId,
        () -> routeKeeper.isNeeded(peerId),
        config,
        membership,
        eventLoop,
        registry,
        tlsHandlers);
  }

  /** A replaced authority can be stolen, so no connection that it has authenticated stays open. */
  private void checkAuthority() {
    try {
      if (tlsHandlers.takeAuthorityReplacement()) {
        registry
            .getConnections()
            .forEach(connection -> connection.closeNow("the certificate authority was replaced"));
      }
    } catch (IOException e) {
      LOG.debug("The credentials are unreadable; the next handshake reports it", e);
    }
  }

  /** Closes all links and the listener. Must not be called from a {@link LinkListener}. */
  @Override
  public void close() {
    closeAfterFailure(null);
  }

  /** Like {@link #close}, and tells the peers the {@link StopReason}. */
  public void closeAfterFailure(@Nullable Throwable failure) {
    if (isClosed.compareAndSet(false, true)) {
      var unused =
          eventLoop
              .submit(() -> closeConnections(StopReason.describeFailure(failure)))
              .awaitUninterruptibly();
      stopEventLoop();
    }
  }

  private void closeConnections(String reason) {
    periodicCheck.cancel(false);
    dialersByPeerId.values().forEach(CandidateDialer::close);
    registry.getConnections().forEach(connection -> connection.closeNow(reason));
  }

  private void stopEventLoop() {
    var unused =
        eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
