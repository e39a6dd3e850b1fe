package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.delta.DeltaReceiver;
import org.rowship.core.delta.DeltaSender;
import org.rowship.core.segment.Mark;
import org.rowship.core.shipping.FrameDecompressor;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.core.token.TokenCodec;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.link.Link;
import org.rowship.platform.link.LinkListener;
import org.rowship.platform.task.Signal;

/**
 * The frame loop of one link, run by one thread. After the {@link Handshake}, both sides ship what
 * the other lacks. Nothing outlives the link but the peer's mark.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The log's futures never fail: the task group does.
public final class PeerSession implements LinkListener {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

  /** Receiving and sending take turns, or a backlog in one direction would starve the other. */
  private static final Duration TIME_SLICE = Duration.ofMillis(2);

  private static final int CHANNEL_COUNT_PER_SLICE = 32;

  private static final int MAX_INBOX_BYTES = 48 << 20;
  private static final int MAX_ROUTED_EXTRA_BYTES = 4 << 20;

  /** Control messages wait during the handshake. Further ones are dropped, as on a full link. */
  private static final int MAX_QUEUED_ROUTED_BYTES = 16 << 20;

  private static final int ROUTED_OVERHEAD_BYTES = 256;

  private record Frame(byte[] bytes, long arrivedAtNanos) {}

  private record Handlers(Handshake handshake, Receiver receiver, ProgressReporter reporter) {}

  private final LocalOffice local;
  private final Ticker ticker;
  private final Link link;
  private final Peer peer;
  private final SentCounters sentCounters;
  private final BooleanSupplier isChild;
  private final BooleanSupplier isCaughtUp;
  private final Consumer<Message.Routed> router;
  private final Acknowledger acknowledger;
  private final FrameWriter frames;
  private final FrameDecompressor decompressor = new FrameDecompressor();
  private final DeltaReceiver<Frame> deltas;
  private final MarkTracker markTracker;
  private final Signal signal = new Signal();
  private final Queue<Frame> inbox = new ConcurrentLinkedQueue<>();

  /** They pass the inbox, or a backlog that is being received would close the send window. */
  private final Queue<Frame> acknowledgements = new ConcurrentLinkedQueue<>();

  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final AtomicLong inboxBytes = new AtomicLong();
  private final Semaphore freeRoutedBytes = new Semaphore(MAX_QUEUED_ROUTED_BYTES);
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean isClosed;
  private volatile boolean hasReceivedFrame;
  private volatile boolean isLogComplete;

  private @Nullable Handlers handlers;
  private @Nullable Shipper shipper;
  private @Nullable SnapshotProtocol snapshots;
  private @Nullable MarkerExchange markers;
  private VersionVector peerLogged = VersionVector.EMPTY;
  private boolean peerHasRows;
  private boolean isPeerCaughtUp;
  private boolean isOpenRecorded;

  private long receivedFrameCount;

  private long reportedAtNanos;

  PeerSession(
      LocalOffice local,
      Link link,
      Peer peer,
      SentCounters sentCounters,
      BooleanSupplier isChild,
      BooleanSupplier isCaughtUp,
      Consumer<Message.Routed> router) {
    this.local = local;
    this.link = link;
    this.peer = peer;
    this.sentCounters = sentCounters;
    this.isChild = isChild;
    this.isCaughtUp = isCaughtUp;
    this.router = router;
    ticker = local.ticker();
    reportedAtNanos = ticker.read() - REPORT_INTERVAL.toNanos();
    acknowledger = new Acknowledger(this::sendFrame, ticker);
    frames =
        new FrameWriter(this::sendFrame, acknowledger, new DeltaSender(local.deltas()), ticker);
    deltas = new DeltaReceiver<>(local.deltas(), frames::write, signal::notifyWaiter);
    markTracker = new MarkTracker(local, link.getPeerId(), peer);
  }

  boolean isOpen() {
    return !isClosed;
  }

  /** Returns true until the log has all that this link and the earlier ones have delivered. */
  boolean canAddToLog() {
    return !isLogComplete;
  }

  @Override
  public void onFrame(byte[] frame) {
    if (inboxBytes.addAndGet(frame.length) > MAX_INBOX_BYTES) {
      throw new LinkException(
          "the peer has sent more than " + MAX_INBOX_BYTES + " unacknowledged bytes");
    }
    boolean isAcknowledgement = MessageCodec.isAcknowledgement(frame);
    if (!isAcknowledgement) {
      acknowledger.recordArrival(frame);
    }
    (hasReceivedFrame && isAcknowledgement ? acknowledgements : inbox)
        .add(new Frame(frame, ticker.read()));
    hasReceivedFrame = true;
    signal.notifyWaiter();
  }

  @Override
  public void onClose(String reason) {
    peer.lastError = reason;
    isClosed = true;
    signal.notifyWaiter();
  }

  void sendRouted(Message.Routed message) {
    int byteCount = ROUTED_OVERHEAD_BYTES + message.topic().length() + message.body().length;
    if (!freeRoutedBytes.tryAcquire(byteCount)) {
      return;
    }
    runInSession(
        () -> {
          freeRoutedBytes.release(byteCount);
          expediteTokenTransfer(message);
          if (frames.hasRoom(MAX_ROUTED_EXTRA_BYTES)) {
            frames.write(message);
          }
        });
  }

  /** Runs until the link closes, after the {@code previous} session with the peer has ended. */
  void run(@Nullable PeerSession previous)
      throws SQLException, InterruptedException, ExecutionException {
    try {
      if (previous != null) {
        previous.ended.await();
      }
      requestLogBarrier().get();
      sendHello();
      while (!isClosed) {
        signal.await(exchangeMessages() ? Duration.ZERO : getIdleTimeout());
      }
    } catch (LinkException | MalformedDataException e) {
      link.close(String.valueOf(e.getMessage()));
    } finally {
      close();
    }
  }

  private Duration getIdleTimeout() {
    long delayNanos = shipper == null ? Long.MAX_VALUE : shipper.getRoundDelayNanos();
    return Duration.ofNanos(Math.min(delayNanos, REPORT_INTERVAL.toNanos()));
  }

  /** Completes once the log has what earlier links delivered, which must precede the hello. */
  public CompletableFuture<Void> requestLogBarrier() {
    return local.writer().append(link.getPeerId(), List.of(), List.of());
  }

  public void sendHello() throws SQLException, InterruptedException, ExecutionException {
    local.log().subscribe(signal);
    if (!isChild.getAsBoolean()) {
      local.log().subscribeToCommits(signal);
    }
    Handshake handshake = new Handshake(local, link, frames);
    Message.Hello hello = handshake.getOwnHello();
    handlers =
        new Handlers(
            handshake,
            new Receiver(local, link.getPeerId(), hello.chunkCounts()),
            new ProgressReporter(local, hello));
  }

  /**
   * Receives and sends for one time slice each, and returns whether work is left. It follows {@link
   * #sendHello}.
   */
  public boolean exchangeMessages() throws SQLException, InterruptedException, ExecutionException {
    Handlers current = Objects.requireNonNull(handlers);
    local.historyCheck().checkOpenLink(link.getPeerId());
    boolean hasMoreWork = receiveFrames(current.handshake(), current.receiver());
    while (shipper != null && !acknowledgements.isEmpty()) {
      receiveFrame(acknowledgements.remove(), current.handshake(), current.receiver());
    }
    // An action can write a message, which the peer refuses during the handshake.
    while (shipper != null && !actions.isEmpty()) {
      actions.remove().run();
    }
    if (shipper != null && markers != null) {
      markers.advance();
      // The window can be full of frames that the peer defers until it gets a confirmation.
      writeMarkers(shipper, /* ignoresWindow= */ markers.isSynchronized());
    }
    if (shipper != null
        && (markers == null || markers.isSynchronized())
        && local.historyCheck().mayShip(link.getPeerId())) {
      Objects.requireNonNull(snapshots).reviseDecision(markers);
      sendDueReport(current.reporter(), shipper);
      hasMoreWork |=
          shipper.shipSegments(
              peerHasRows, isChild.getAsBoolean(), ticker.read() + getSliceNanos());
      markTracker.advanceMark(shipper, frames.getWindow());
    }
    frames.flush();
    peer.isSaturated = frames.isSaturated();
    acknowledger.sendOverdue();
    deltas.evictAppliedRows();
    return hasMoreWork;
  }

  public void close() {
    try (frames;
        deltas;
        decompressor) {
      if (handlers != null) {
        handlers.receiver().close();
      }
    } finally {
      isClosed = true;
      local.log().unsubscribe(signal);
      local.historyCheck().recordClosedLink(link.getPeerId());
      requestLogBarrier().thenRun(() -> isLogComplete = true);
      ended.countDown();
    }
  }

  /** Each send slice starts with a scan of all channels, which must stay a small part of it. */
  private long getSliceNanos() {
    return TIME_SLICE.toNanos()
        * Math.max(1, local.log().getChannelEnds().size() / CHANNEL_COUNT_PER_SLICE);
  }

  /** Returns whether the time slice has ended before the work. */
  private boolean receiveFrames(Handshake handshake, Receiver receiver)
      throws SQLException, InterruptedException, ExecutionException {
    long sliceEndNanos = ticker.read() + getSliceNanos();
    while (true) {
      DeltaReceiver.ExpandedFrame<Frame> expanded = deltas.pollFrame();
      if (expanded != null) {
        handleFrame(expanded.tag(), expanded.messages(), handshake, receiver);
      } else if (inbox.isEmpty()) {
        return false;
      } else {
        receiveFrame(inbox.remove(), handshake, receiver);
        continue;
      }
      if (ticker.read() - sliceEndNanos >= 0) {
        return hasUnhandledFrames();
      }
    }
  }

  /** Returns whether a frame has arrived that is not yet on its way to the log. */
  public boolean hasUnhandledFrames() {
    return !inbox.isEmpty() || deltas.hasFrames();
  }

  /**
   * Acknowledgements and requests for rows pass the frames that wait for rows, or two ends that
   * both wait would deadlock.
   */
  private void receiveFrame(Frame frame, Handshake handshake, Receiver receiver)
      throws SQLException, InterruptedException, ExecutionException {
    List<Message> messages = MessageCodec.decodeFrame(decompressor.decompressFrame(frame.bytes()));
    if (messages.get(0) instanceof Message.Acknowledgement) {
      handleFrame(frame, messages, handshake, receiver);
      return;
    }
    messages.forEach(frames::handleDeltaMessage);
    deltas.addFrame(messages, frame);
  }

  private void handleFrame(
      Frame frame, List<Message> messages, Handshake handshake, Receiver receiver)
      throws SQLException, InterruptedException, ExecutionException {
    int byteCount = frame.bytes().length;
    long arrivedAtNanos = frame.arrivedAtNanos();
    peer.lastContact = Instant.now();
    peer.receivedBytes.add(byteCount);
    for (Message message : messages) {
      if (shipper != null) {
        handleMessage(message, arrivedAtNanos, shipper);
        continue;
      }
      Message.Hello hello = handshake.receiveMessage(message);
      if (hello != null) {
        shipper = startShipper(hello);
      }
    }
    if (messages.get(0) instanceof Message.Acknowledgement) {
      inboxBytes.addAndGet(-byteCount);
      return;
    }
    long frameCount = ++receivedFrameCount;

    receiver
        .appendFrame(messages, markers)
        .thenRun(
            () -> {
              inboxBytes.addAndGet(-byteCount);
              acknowledger.recordLogged(frameCount, byteCount, arrivedAtNanos);
            });
  }

  private Shipper startShipper(Message.Hello hello) throws SQLException {
    local.helloListener().recordHello(link.getPeerId(), hello.logged());
    frames.recordHello(hello, local.forcesThinLinks());
    Mark resumePoint = markTracker.resumeMark(hello);
    Shipper started = new Shipper(local, frames, peer, resumePoint, hello, sentCounters);
    snapshots = new SnapshotProtocol(local, hello, peer, started, frames, this::runInSession);
    peer.applied = VersionVector.EMPTY;
    peerLogged = hello.logged();
    peer.logged = peerLogged;
    peerHasRows = hello.hasRows();
    markers =
        hello.history().passesMarkers()
            ? local.historyCheck().getMarkerExchange(link.getPeerId())
            : null;
    frames.setRowDataPrefix(() -> writeMarkers(started, /* ignoresWindow= */ true));
    return started;
  }

  private void writeMarkers(Shipper shipper, boolean ignoresWindow) {
    for (Message.Markers message;
        markers != null
            && (ignoresWindow || frames.hasRoom(MAX_ROUTED_EXTRA_BYTES))
            && (message = markers.pollMessage(() -> shipper.getMark().versionVector())) != null; ) {
      frames.flush();
      frames.write(message);
    }
  }

  private void handleMessage(Message message, long arrivedAtNanos, Shipper shipper)
      throws SQLException, InterruptedException, ExecutionException {
    if (message instanceof Message.Acknowledgement acknowledgement) {
      frames.recordAcknowledgement(acknowledgement, arrivedAtNanos);
    } else if (message instanceof Message.SegmentData data) {
      if (data.segment().origin() == local.origin()) {
        checkOwnCounters(data.segment().counters(), shipper);
      }
      shipper.recordReceived(data.segment());
      peer.receivedRows.add(data.segment().rowCount());
    } else if (message instanceof Message.Progress progress) {
      recordProgress(progress, shipper);
    } else if (message instanceof Message.SnapshotMessage snapshotMessage) {
      if (peerHasRows && message instanceof Message.SnapshotOffer offer) {
        checkOwnCounters(offer.withheld().getCounters(local.origin()), shipper);
      }
      Objects.requireNonNull(snapshots).handleMessage(snapshotMessage, peerHasRows);
    } else if (message instanceof Message.Markers received && markers != null) {
      markers.receiveMessage(received);
    } else if (message instanceof Message.Routed routed) {
      expediteTokenTransfer(routed);
      router.accept(routed);
    } else if (message instanceof Message.DeltaBatch || message instanceof Message.PayloadBlock) {
      throw new LinkException("a batch of segments shares a frame with an acknowledgement");
    } else if (message instanceof Message.HandshakeMessage) {
      throw new LinkException("expected exactly one hello, as the first message");
    }
  }

  /** A token's release and grant are changes, which take the path of its control messages. */
  private void expediteTokenTransfer(Message.Routed message) {
    if (message.topic().equals(TokenCodec.TOPIC)) {
      local.writer().expediteCommits();
    }
  }

  private void recordProgress(Message.Progress progress, Shipper shipper) throws SQLException {
    if (!peerHasRows && !shipper.hasSentSnapshot()) {
      local.historyCheck().checkFirstCopy(link.getPeerId(), progress.logged());
    }
    if (peerHasRows) {
      checkOwnCounters(progress.logged().getCounters(local.origin()), shipper);
    }
    peerLogged = peerLogged.union(progress.logged());
    peer.logged = peerLogged;
    shipper.recordStated(progress.logged());
    markTracker.recordFlushed(peerLogged.subtract(progress.unflushed()));
    if (progress.unapplied() != null) {
      peer.applied = peerLogged.subtract(progress.unapplied());
    }
    peerHasRows = progress.hasRows();
    if (!isOpenRecorded && peerHasRows && local.applied().hasRows()) {
      isOpenRecorded = true;
      local.historyCheck().recordOpenedLink(link.getPeerId());
    }
    recordCaughtUp(peerHasRows && progress.isCaughtUp(), shipper);
  }

  private void checkOwnCounters(CounterSet claimed, Shipper shipper) {
    local.historyCheck().checkUnsentChanges(link.getPeerId(), shipper.findUnsentCounters(claimed));
  }

  private void recordCaughtUp(boolean isStated, Shipper shipper) {
    if (isStated && !isPeerCaughtUp) {
      // A peer that was restored meanwhile can no longer deliver all that it first stated.
      VersionVector stated = shipper.getMark().versionVector();
      VersionVector first = peer.firstVersionVector;
      peer.firstVersionVector = first == null ? stated : first.intersect(stated);
    }
    isPeerCaughtUp = isStated;
  }

  private void sendDueReport(ProgressReporter reporter, Shipper shipper) {
    // On a slow link, there is one report for each round trip. A round trip that has spanned an
    // outage counts only until the next acknowledgement.
    long intervalNanos =
        Math.max(REPORT_INTERVAL.toNanos(), frames.getWindow().getLastRoundTripNanos());
    if (ticker.read() - reportedAtNanos < intervalNanos
        || !frames.hasRoom(MAX_ROUTED_EXTRA_BYTES)) {
      return;
    }
    reportedAtNanos = ticker.read();
    Message.Progress progress =
        shipper.allowsReport()
            ? reporter.createReport(isChild.getAsBoolean(), isCaughtUp.getAsBoolean())
            : null;
    if (progress != null) {
      shipper.sendReport(progress);
    }
    Objects.requireNonNull(snapshots).sendOffer(peerHasRows);
  }

  void closeLink(String reason) {
    link.close(reason);
  }

  private void sendFrame(byte[] frame) {
    peer.sentBytes.add(frame.length);
    link.send(frame);
  }

  private void runInSession(Runnable action) {
    if (!isClosed) {
      actions.add(action);
      signal.notifyWaiter();
    }
  }
}
