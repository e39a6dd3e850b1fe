package org.rowship.platform.link;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.rowship.core.route.Advertisement;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeKey;
import org.rowship.core.topology.Revocations;
import org.rowship.platform.config.Json;
import org.rowship.platform.pki.Certificates;

/**
 * One TCP connection, from the TLS handshake to its end. The parent says hello first. The child
 * answers on only one of its concurrent attempts, which establishes that connection. It stays idle
 * until the child selects the parent as its uplink and says hello, which opens the link. Everything
 * but the methods of {@link Link} runs on the event loop.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> implements Link {
  static final String CLOSED_BY_PEER = "closed by the peer: ";
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(750);
  static final Duration STALL_THRESHOLD = Duration.ofSeconds(3);
  static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(15);
  static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Channel channel;
  private final boolean isDialed;
  private final LinkRegistry registry;
  private final long maxBytesPerSecond;
  private final Liveness liveness = new Liveness();
  private final long startNanos = System.nanoTime();
  private final Queue<byte[]> outgoingFrames = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final RouteFrames routeFrames = new RouteFrames(this::writeFrame);
  private volatile int peerId;
  private volatile boolean isClosed;
  private @Nullable LinkListener listener;
  private @Nullable OfficeKey peerKey;
  private @Nullable Revocations sentRevocations;
  private boolean isAuthenticated;
  private volatile int commonFormat;
  private boolean hasSentHello;
  private boolean hasReceivedHello;
  private boolean isEstablished;
  private long peerBytesPerSecond;
  private long peerRunId = CloseReason.UNKNOWN_RUN_ID;
  private boolean isPeerStalled;
  private boolean hasReportedStall;
  private long lastWriteNanos = startNanos;

  /** {@code dialedId} is the expected peer, or {@link Office#NONE} for an accepted connection. */
  Connection(Channel channel, int dialedId, LinkRegistry registry, long maxBytesPerSecond) {
    this.channel = channel;
    this.isDialed = dialedId != Office.NONE;
    this.peerId = dialedId;
    this.registry = registry;
    this.maxBytesPerSecond = maxBytesPerSecond;
  }

  void installHandlers(SslHandler tlsHandler) {
    channel.pipeline().addLast(liveness, tlsHandler, Frames.createDecoder(MAX_FRAME_BYTES), this);
  }

  @Override
  public int getPeerId() {
    return peerId;
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame of " + frame.length + " bytes exceeds the limit of " + MAX_FRAME_BYTES);
    }
    if (!isClosed) {
      // The queue also keeps a frame sent on the event loop behind those of other threads.
      outgoingFrames.add(frame);
      if (isFlushScheduled.compareAndSet(false, true)) {
        runOnEventLoop(this::flushFrames);
      }
    }
  }

  @Override
  public void close(String reason) {
    runOnEventLoop(() -> closeNow(reason));
  }

  private void runOnEventLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      // The manager has shut down, and closed this link before it did.
    }
  }

  private void flushFrames() {
    isFlushScheduled.set(false);
    for (byte[] frame = outgoingFrames.poll(); frame != null; frame = outgoingFrames.poll()) {
      if (!isClosed) {
        var unused = channel.write(Frames.encodeFrame(Frames.DATA, frame));
      }
    }
    channel.flush();
    lastWriteNanos = System.nanoTime();
  }

  private void writeFrame(ByteBuf frame) {
    var unused = channel.writeAndFlush(frame);
    lastWriteNanos = System.nanoTime();
  }

  boolean isDialed() {
    return isDialed;
  }

  boolean isOpen() {
    return listener != null && !isClosed;
  }

  /** Returns whether it is idle or open. */
  boolean isEstablished() {
    return isEstablished && !isClosed;
  }

  /** Returns whether the peer has answered, and the attempt has ended nevertheless. */
  boolean isRefused() {
    return isClosed && !isEstablished && isAuthenticated;
  }

  RouteFrames getRouteFrames() {
    return routeFrames;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether bytes have recently arrived in both directions, as far as this side knows. */
  boolean isResponsive() {
    return !isClosed
        && liveness.hasReadBytes()
        && !liveness.isSilentFor(STALL_THRESHOLD)
        && !isPeerStalled;
  }

  boolean hasReadBytes() {
    return liveness.hasReadBytes();
  }

  String getRemoteHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "an unknown address";
  }

  /** Enforces the timeouts and sends a heartbeat if one is due. */
  void checkLiveness() {
    long now = System.nanoTime();
    if (!isEstablished()) {
      if (now - startNanos > HANDSHAKE_TIMEOUT.toNanos()) {
        closeNow("handshake timed out after " + HANDSHAKE_TIMEOUT.toSeconds() + " s");
      }
    } else if (liveness.isSilentFor(LIVENESS_TIMEOUT)) {
      closeNow("no bytes received for " + LIVENESS_TIMEOUT.toSeconds() + " s");
    } else {
      boolean isStalled = liveness.isSilentFor(STALL_THRESHOLD);
      if (isStalled != hasReportedStall || now - lastWriteNanos >= HEARTBEAT_INTERVAL.toNanos()) {
        hasReportedStall = isStalled;
        writeFrame(Frames.encodeFrame(isStalled ? Frames.STALLED : Frames.HEARTBEAT, new byte[0]));
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (!(event instanceof SslHandshakeCompletionEvent completion) || isClosed) {
      return;
    }
    if (!completion.isSuccess()) {
      // The TLS handler sends its alert and closes the channel.
      finishClose(CloseReason.ofText(describeFailure(completion.cause())));
      return;
    }
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    var certificate = Certificates.getPeerCertificate(tlsHandler.engine().getSession());
    isAuthenticated = true;
    commonFormat = Frames.getCommonFormat(tlsHandler.engine());
    if (!isDialed && Certificates.isInvitation(certificate)) {
      EnrolmentChannel enrolment =
          new EnrolmentChannel(certificate, registry.getEnrolmentHandler());
      finishClose(CloseReason.ofText("the peer is an invited office"));
      channel.pipeline().addLast(enrolment).remove(this);
      return;
    }
    peerKey = Certificates.getOfficeKey(certificate);
    int certifiedId = peerKey.officeId();
    if (isDialed && certifiedId != peerId) {
      closeNow(
          "the dialed address is served by office " + certifiedId + ", expected office " + peerId);
      return;
    }
    peerId = certifiedId;
    registry.startAttempt(this);
  }

  /** The TLS handshake must be complete. */
  OfficeKey getPeerKey() {
    return Objects.requireNonNull(peerKey);
  }

  boolean hasFormat4() {
    return hasFormat(4);
  }

  @Override
  public boolean hasFormat(int minVersion) {
    return commonFormat >= minVersion;
  }

  long getPeerRunId() {
    return peerRunId;
  }

  boolean hasSentHello() {
    return hasSentHello;
  }

  /** Sends nothing that this connection has carried, and nothing to a peer of release 0.3.0. */
  void sendRevocations(Revocations revocations) {
    if (hasFormat4() && !revocations.equals(sentRevocations)) {
      Revocations message =
          sentRevocations == null ? revocations : revocations.subtractKeys(sentRevocations);
      sentRevocations = revocations;
      writeFrame(Frames.encodeRevocations(message, registry.getCloneCheck().getRunId()));
    }
  }

  void sendHello() {
    if (!hasSentHello) {
      hasSentHello = true;
      CloseReason referral = isDialed || !hasFormat4() ? null : registry.findReferral(peerId);
      if (referral != null) {
        writeFrame(Frames.encodeFrame(Frames.REFERRAL, Json.encode(referral)));
      }
      writeFrame(Frames.encodeHello(maxBytesPerSecond));
    }
  }

  /** Answers before the parent's hello, which replaces the connection of another agent. */
  void answerEarly() {
    if (hasFormat4()) {
      routeFrames.sendAdvertisement(Advertisement.EMPTY);
    } else {
      sendHello();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    byte type = frame.isReadable() ? frame.readByte() : 0;
    if (isClosed) {
      if (Frames.isClose(type)) {
        closeChannel();
      }
    } else if (Frames.isClose(type)) {
      CloseReason reason = Frames.decodeClose(type, frame);
      registry.recordPeerRefusal(this, reason);
      finishClose(reason.withText(CLOSED_BY_PEER + reason.text()));
      closeChannel();
    } else if (!hasReceivedHello && type == Frames.HELLO) {
      peerBytesPerSecond = Frames.decodeHello(frame);
      hasReceivedHello = true;
      if (tryEstablish() && (!isDialed || !hasFormat4())) {
        openLink();
      }
      registry.requestRouteUpdate();
    } else if (hasFormat4() && type == Frames.REVOCATIONS) {
      byte[] payload = ByteBufUtil.getBytes(frame);
      peerRunId = Frames.decodeRunId(payload);
      registry.recordRevocations(this, Json.decode(payload, Revocations.class));
    } else if (listener != null && type == Frames.DATA) {
      listener.onFrame(ByteBufUtil.getBytes(frame));
    } else if (isEstablished && (type == Frames.HEARTBEAT || type == Frames.STALLED)) {
      isPeerStalled = type == Frames.STALLED;
    } else if (hasFormat4()
        && (isEstablished || (!isDialed && type == Frames.ADVERTISEMENT))
        && routeFrames.tryReadFrame(type, frame)) {
      if (tryEstablish()) {
        registry.requestRouteUpdate();
      }
    } else if (!(isDialed && type == Frames.REFERRAL)) {
      closeNow("malformed frame: unexpected type " + type);
    }
  }

  private boolean tryEstablish() {
    if (!isEstablished && registry.checkAdmission(this)) {
      if (!isDialed) {
        sendHello();
      }
      isEstablished = true;
      registry.establishConnection(this);
    }
    return isEstablished();
  }

  /** The connection must be established, and have the peer's hello. */
  void openLink() {
    if (!registry.checkAdmission(this)) {
      return;
    }
    sendHello();
    long cap =
        maxBytesPerSecond == 0 || peerBytesPerSecond == 0
            ? Math.max(maxBytesPerSecond, peerBytesPerSecond)
            : Math.min(maxBytesPerSecond, peerBytesPerSecond);
    if (cap > 0) {
      channel.pipeline().addFirst(new BandwidthLimiter(channel, cap));
    }
    try {
      listener = registry.openLink(this);
    } catch (RuntimeException e) {
      closeNow(describeFailure(e));
    }
    registry.sendRevocations();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeNow(describeFailure(cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    finishClose(CloseReason.ofText("connection closed"));
  }

  void closeNow(String text) {
    closeNow(CloseReason.ofText(text));
  }

  /**
   * Notifies the listener at once. The peer closes the socket once it has read the reason. Until
   * then it can still write, and a closed socket would answer with a reset that discards the
   * reason.
   */
  void closeNow(CloseReason reason) {
    if (isClosed) {
      return;
    }
    if (isAuthenticated && channel.isActive()) {
      flushFrames();
      writeFrame(Frames.encodeClose(reason.withPromotions(registry.getPromotions()), hasFormat4()));
      var unusedTimeout =
          channel
              .eventLoop()
              .schedule(this::closeChannel, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      finishClose(reason);
    } else {
      finishClose(reason);
      // Closes below TLS. An alert in mid-handshake would be logged by the peer as a failure.
      ChannelHandlerContext rawContext = channel.pipeline().context(liveness);
      var unused = rawContext == null ? channel.close() : rawContext.close();
    }
  }

  private void closeChannel() {
    var unused = channel.close();
  }

  private void finishClose(CloseReason reason) {
    if (!isClosed) {
      isClosed = true;
      routeFrames.close();
      registry.removeConnection(this, reason);
      if (listener != null) {
        listener.onClose(reason.text());
      }
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable rootCause = Throwables.getRootCause(failure);
    if (failure instanceof TooLongFrameException) {
      return "oversized frame: the limit is " + MAX_FRAME_BYTES + " bytes";
    } else if (rootCause instanceof NotSslRecordException) {
      return "TLS failure: the peer does not speak TLS";
    } else if (rootCause instanceof ClosedChannelException) {
      return "connection closed";
    } else if (Throwables.getCausalChain(failure).stream()
        .anyMatch(SSLException.class::isInstance)) {
      return "TLS failure: " + rootCause.getMessage();
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
