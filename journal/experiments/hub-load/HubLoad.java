package org.rowship.replication.ship;

import com.google.common.base.Ticker;
import java.lang.management.*;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.function.Supplier;
import org.rowship.core.change.*;
import org.rowship.core.codec.*;
import org.rowship.core.delta.*;
import org.rowship.core.segment.*;
import org.rowship.core.shipping.*;
import org.rowship.core.subset.*;
import org.rowship.core.version.*;
import org.rowship.platform.database.MvccSnapshot;
import org.rowship.platform.task.Signal;
import org.rowship.storage.log.*;

/**
 * The shippers of a hub with partial children, without a database or sockets. The log is in memory,
 * and a query spins for 60 µs and 3 ns a byte. A child acknowledges after 16 ms, at 10 Mbit/s and at
 * most depotRate rows a second. The children of a backlog connect within 3 s.
 *
 * <p>Properties: links, origins, rows (of the backlog), segmentRows, liveRate, seconds, thin, depotRate.
 */
public final class HubLoad {
  static final int LINKS = Integer.getInteger("links", 40), ORIGINS = Integer.getInteger("origins", 1),
      ROWS = Integer.getInteger("rows", 0), SEGMENT_ROWS = Integer.getInteger("segmentRows", 500),
      LIVE_RATE = Integer.getInteger("liveRate", 0), SECONDS = Integer.getInteger("seconds", 20),
      FULL_LINKS = Integer.getInteger("fullLinks", 0), SITES = Integer.getInteger("sites", 40), DEPOT_RATE = Integer.getInteger("depotRate", 30000);
  static final Random RANDOM = new Random(1);
  static final long[] COUNTERS = new long[ORIGINS];
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static volatile boolean isStopped;
  static long nextId;
  static final AtomicLong CURRENT_AT_NANOS = new AtomicLong();

  static final class Store implements SegmentStore, LogAppender {
    record Row(byte[] encoded, ChannelPosition end) {}
    final Map<Integer, TreeMap<Long, Row>> channels = new HashMap<>();
    long readRowCount;
    boolean keepsRows = true;

    public synchronized List<LogEntry> readEntries(int channel, long after, int maxCount, int maxBytes) {
      List<LogEntry> entries = new ArrayList<>();
      int byteCount = 0;
      for (Row row : channels.get(channel).tailMap(after, false).values()) {
        if (entries.size() == maxCount || byteCount >= maxBytes) break;
        byteCount += row.encoded.length;
        Segment segment = Segment.decode(new Decoder(row.encoded.clone()));
        readRowCount += segment.rowCount();
        entries.add(new LogEntry(segment, 1, row.end));
      }
      for (long end = System.nanoTime() + 60_000 + 3L * byteCount; System.nanoTime() < end; ) {}
      return entries;
    }
    public Map<Integer, ChannelPosition> readChannelEnds() { return Map.of(); }
    public List<byte[]> readChunk(long id, int index) { return List.of(); }
    public Map<Long, Integer> readChunkCounts(int id) { return Map.of(); }
    public void insertChunks(List<SourcedChunk> chunks) {}
    public synchronized void insertEntries(List<LogEntry> entries, VersionVector captured) {
      for (LogEntry entry : entries) {
        Encoder output = new Encoder();
        entry.segment().encode(output);
        TreeMap<Long, Row> rows = channels.computeIfAbsent(entry.segment().getChannel(), id -> new TreeMap<>());
        rows.put(entry.end().position(), new Row(output.toByteArray(), entry.end()));
        if (ROWS == 0 && rows.size() > 400) rows.pollFirstEntry();
      }
    }
    public void flushCommits() {}
    public MvccSnapshot readMvccSnapshot() { throw new UnsupportedOperationException(); }
  }

  static byte[] createImage(Object... typesAndValues) {
    ByteBuffer image = ByteBuffer.allocate(512).putInt(typesAndValues.length / 2);
    for (int index = 0; index < typesAndValues.length; index += 2) {
      byte[] value = (byte[]) typesAndValues[index + 1];
      image.putInt((Integer) typesAndValues[index]).putInt(value.length).put(value);
    }
    return Arrays.copyOf(image.array(), image.position());
  }
  static byte[] toInt8(long value) { return ByteBuffer.allocate(8).putLong(value).array(); }
  static byte[] drawNumeric() {
    return ByteBuffer.allocate(12).putShort((short) 2).putInt(0).putShort((short) 2)
        .putShort((short) RANDOM.nextInt(3000)).putShort((short) (100 * RANDOM.nextInt(100))).array();
  }
  static byte[] drawHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes).getBytes();
  }
  static long drawSite() { return 1 + (long) (Math.pow(RANDOM.nextDouble(), 2) * SITES); }
  static long getOrigin(int office) { return ((long) office << ChangeId.INCARNATION_BITS) + 12345; }

  static Segment createSegment(int originIndex, int rowCount, VersionVector applied) {
    long origin = getOrigin(100 + originIndex);
    List<Change> changes = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      long id = ORIGINS == 1 ? ++nextId : RANDOM.nextInt(100_000_000);
      byte[] values = createImage(20, toInt8(RANDOM.nextInt(100000)), 25, drawHex(9), 25, "invoiced".getBytes(),
          1700, drawNumeric(), 1700, drawNumeric(), 25, drawHex(32), 23, new byte[] {0, 0, 0, 1});
      Stamp stamp = new Stamp(new ChangeId(origin, ++COUNTERS[originIndex]), 2, System.nanoTime() / 1000, 0, 0);
      changes.add(new Change(new RowKey(7, createImage(20, toInt8(id), 20, toInt8(drawSite()), 20, toInt8(drawSite()))),
          3, values, stamp, new ChangeId(getOrigin(1), 1), ChangeKind.UNSPECIFIED, 0b0101011));
    }
    return Segment.ofChanges(origin, Segment.collectCounters(changes), changes)
        .withDependencyVector(DependencyVector.of(applied, 100 + originIndex));
  }

  public static void main(String[] arguments) throws Exception {
    Store store = new Store();
    SegmentLog log = new SegmentLog(store, VersionVector.EMPTY, Mark.START, VersionVector.EMPTY);
    AppliedVersionVector applied = new AppliedVersionVector(VersionVector.EMPTY, true);
    LogWriter writer = new LogWriter(2, log, applied, new CommitTimer(() -> false, () -> 0));
    for (int row = 0; row < ROWS; ) {
      List<Segment> segments = new ArrayList<>();
      for (int count = 0; count < 100 && row < ROWS; count++, row += SEGMENT_ROWS) {
        segments.add(createSegment(RANDOM.nextInt(ORIGINS), SEGMENT_ROWS, log.getLogged()));
      }
      writer.append(1, List.of(), segments);
      writer.commitQueuedRequests(store);
    }
    Scope scope = new Scope(List.of(1, 2));
    Supplier<TableScopes> scopes = () -> change -> scope;
    var constructor = SubsetContext.class.getConstructors()[0];
    SubsetContext subsets = (SubsetContext) (constructor.getParameterCount() == 4
        ? constructor.newInstance(Subscription.NONE, null, scopes, ChunkedPayload.CHUNK_BYTES)
        : constructor.newInstance(Subscription.NONE, log, null, scopes, ChunkedPayload.CHUNK_BYTES));
    LocalOffice local = new LocalOffice(getOrigin(2), null, log, writer, null, applied, new Marks(Map.of()), null, null, null, null,
        subsets, new DeltaContext(null, applied::get), Boolean.parseBoolean(System.getProperty("thin", "true")), Ticker.systemTicker());
    System.gc();
    long[] startGc = readGc();
    long startNanos = System.nanoTime();
    double[] seconds = new double[LINKS];
    LongAdder cpuNanos = new LongAdder(), allocatedBytes = new LongAdder(), sentRows = new LongAdder(), sentBytes = new LongAdder();
    List<Thread> threads = new ArrayList<>();
    for (int link = 0; link < LINKS; link++) {
      int index = link;
      long delayMillis = ROWS == 0 ? 0 : RANDOM.nextInt(3000);
      Thread thread = new Thread(() -> {
        try {
          Thread.sleep(delayMillis);
          Peer peer = runLink(local, index, sentBytes);
          seconds[index] = (System.nanoTime() - startNanos) / 1e9;
          sentRows.add(peer.sentRows.sum());
          cpuNanos.add(THREADS.getCurrentThreadCpuTime());
          allocatedBytes.add(THREADS.getCurrentThreadAllocatedBytes());
        } catch (Exception e) { throw new IllegalStateException(e); }
      }, "peer-" + link);
      thread.start();
      threads.add(thread);
    }
    long[] warm = {0, 0};
    for (int round = 0, count = LIVE_RATE == 0 ? 0 : 2 * SECONDS * 1000 / 32; round < count; round++) {
      if (round == count / 2) {
        startGc = readGc();
        for (Thread thread : threads) {
          warm[0] += THREADS.getThreadCpuTime(thread.getId());
          warm[1] += THREADS.getThreadAllocatedBytes(thread.getId());
        }
      }
      int[] rowCounts = new int[ORIGINS];
      for (int edit = 0; edit < LIVE_RATE * 32 / 1000; edit++) rowCounts[RANDOM.nextInt(ORIGINS)]++;
      List<Segment> segments = new ArrayList<>();
      for (int origin = 0; origin < ORIGINS; origin++) {
        if (rowCounts[origin] > 0) segments.add(createSegment(origin, rowCounts[origin], log.getLogged()));
      }
      writer.append(1, List.of(), segments);
      writer.commitQueuedRequests(store);
      Thread.sleep(Math.max(0, (startNanos - System.nanoTime()) / 1_000_000 + 32L * (round + 1)));
    }
    isStopped = true;
    for (Thread thread : threads) thread.join();
    long[] gc = readGc();
    Arrays.sort(seconds);
    System.out.printf("all current after %.1f s; ", (CURRENT_AT_NANOS.get() - startNanos) / 1e9);
    System.out.printf("first %.1f s, median %.1f, last %.1f; links %.1f core-s, %.2f GB; GC %d in %.1f s; read %d rows; sent %d rows, %d bytes%n",
        seconds[0], seconds[LINKS / 2], seconds[LINKS - 1], (cpuNanos.sum() - warm[0]) / 1e9, (allocatedBytes.sum() - warm[1]) / 1e9,
        gc[0] - startGc[0], (gc[1] - startGc[1]) / 1e3, store.readRowCount, sentRows.sum(), sentBytes.sum());
  }

  static long[] readGc() {
    long[] totals = new long[2];
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      totals[0] += collector.getCollectionCount();
      totals[1] += collector.getCollectionTime();
    }
    return totals;
  }

  static Peer runLink(LocalOffice local, int index, LongAdder sentBytes) throws Exception {
    Peer peer = new Peer();
    Deque<Long> dueNanos = new ArrayDeque<>();
    long[] link = {System.nanoTime(), 0};
    FrameWriter frames = new FrameWriter(frame -> {
      sentBytes.add(frame.length);
      long rowCount = peer.sentRows.sum() - link[1];
      link[1] += rowCount;
      link[0] = Math.max(link[0], System.nanoTime()) + Math.max(frame.length * 800L, rowCount * 1_000_000_000L / DEPOT_RATE);
      dueNanos.add(link[0] + 16_000_000);
    }, new Acknowledger(frame -> {}, local.ticker()), new DeltaSender(local.deltas()), local.ticker());
    Message.Hello hello = new Message.Hello(getOrigin(3 + index), true, VersionVector.EMPTY, Map.of())
        .withSubscription(index < FULL_LINKS ? Subscription.NONE : Subscription.of(List.of(String.valueOf(1 + index * SITES / LINKS))));
    frames.recordHello(hello, local.forcesThinLinks());
    MarkTracker marks = new MarkTracker(local, 3 + index, peer);
    Shipper shipper = new Shipper(local, frames, peer, Mark.START, hello, new SentCounters());
    Signal signal = new Signal();
    local.log().subscribe(signal);
    boolean isCurrent = false;
    long frameCount = 0, reportedAtNanos = 0;
    while (true) {
      for (; !dueNanos.isEmpty() && dueNanos.peek() <= System.nanoTime(); ) {
        frames.recordAcknowledgement(new Message.Acknowledgement(++frameCount, 0), dueNanos.remove());
      }
      if (System.nanoTime() - reportedAtNanos > 200_000_000) {
        reportedAtNanos = System.nanoTime();
        if (shipper.allowsReport()) {
          shipper.sendReport(new Message.Progress(true, true, VersionVector.EMPTY, VersionVector.EMPTY, null));
          shipper.getWithheld();
        }
      }
      boolean isLate = shipper.shipSegments(true, true, System.nanoTime() + 2_000_000);
      marks.advanceMark(shipper, frames.getWindow());
      frames.flush();
      if (!isCurrent && peer.acknowledged != null && peer.acknowledged.getBacklog(local.log().getChannelEnds()).rowTotal() <= 2 * LIVE_RATE) {
        isCurrent = true;
        CURRENT_AT_NANOS.accumulateAndGet(System.nanoTime(), Math::max);
      }
      if (isStopped && peer.acknowledged != null && peer.acknowledged.getBacklog(local.log().getChannelEnds()).rowTotal() == 0) {
        return peer;
      } else if (!isLate) {
        signal.await(Duration.ofNanos(Math.min(Math.min(200_000_000, shipper.getRoundDelayNanos()),
            dueNanos.isEmpty() ? Long.MAX_VALUE : dueNanos.peek() - System.nanoTime())));
      }
    }
  }
}
