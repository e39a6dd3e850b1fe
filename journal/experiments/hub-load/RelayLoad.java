package org.rowship.replication.ship;

import static org.rowship.replication.ship.HubLoad.*;

import java.nio.ByteBuffer;
import java.util.*;
import org.rowship.core.change.*;
import org.rowship.core.delta.*;
import org.rowship.core.segment.*;
import org.rowship.core.shipping.*;
import org.rowship.core.version.*;

/**
 * One thread passes changes like the benchmark's "heavy" from a depot through a hub to five thin links.
 * It prints the CPU time and the allocation of a change after four passes. With -Dlive=true, a batch has 96 single edits of 40 origins.
 */
public final class RelayLoad {
  static final boolean IS_LIVE = Boolean.getBoolean("live");
  static final Map<ChangeId, byte[]> BASES = new HashMap<>();
  static final long[] LAST_COUNTERS = new long[40];
  static long time = 800_000_000_000_000L, insertedId = 20_000_000;

  static byte[] toInt4(int value) { return ByteBuffer.allocate(4).putInt(value).array(); }

  static Segment createHeavySegment(int office, int rowCount) {
    long origin = getOrigin(10 + office);
    List<Change> changes = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int kind = RANDOM.nextInt(10);
      boolean isInsert = kind < 2, isDelete = kind == 2;
      long id = isInsert ? ++insertedId : RANDOM.nextInt(12_000_000);
      time += RANDOM.nextInt(IS_LIVE ? 600 : 30);
      byte[] values = createImage(20, toInt8(RANDOM.nextInt(100000)), 25, drawHex(9), 23, toInt4(RANDOM.nextInt(40)), 23, toInt4(RANDOM.nextInt(40)),
          25, (isInsert ? "booked" : "delivered").getBytes(), 1700, drawNumeric(), 1700, drawNumeric(), 25, drawHex(64),
          1184, toInt8(time - RANDOM.nextInt(30)), 23, toInt4(isInsert ? 0 : 1));
      Stamp stamp = new Stamp(new ChangeId(origin, ++LAST_COUNTERS[office]), isInsert ? 1 : 2, time, 0, 0);
      BASES.put(stamp.id(), values);
      changes.add(new Change(new RowKey(7, createImage(20, toInt8(id))), 3, isDelete ? null : values, stamp,
          isInsert ? ChangeId.NONE : new ChangeId(getOrigin(1), 1), ChangeKind.UNSPECIFIED, isInsert || isDelete ? 0 : 0b0010101111));
    }
    return Segment.ofChanges(origin, Segment.collectCounters(changes), changes);
  }

  static final long[] NANOS = new long[3], BYTES = new long[3];
  static long lastNanos, lastBytes;

  static void record(int phase) {
    long nanos = THREADS.getCurrentThreadCpuTime(), bytes = THREADS.getCurrentThreadAllocatedBytes();
    if (phase >= 0) { NANOS[phase] += nanos - lastNanos; BYTES[phase] += bytes - lastBytes; }
    lastNanos = nanos;
    lastBytes = bytes;
  }

  static FrameWriter createWriter(DeltaContext context, java.util.function.Consumer<byte[]> sender) {
    var ticker = com.google.common.base.Ticker.systemTicker();
    FrameWriter frames = new FrameWriter(sender, new Acknowledger(frame -> {}, ticker), new DeltaSender(context), ticker);
    frames.recordHello(new Message.Hello(getOrigin(3), true, VersionVector.EMPTY, Map.of()), true);
    return frames;
  }

  static void send(FrameWriter frames, List<Message> messages) {
    messages.forEach(frames::write);
    frames.flush();
    frames.recordAcknowledgement(new Message.Acknowledgement(frames.getWindow().getSentFrameCount(), 0), System.nanoTime());
  }

  public static void main(String[] arguments) {
    VersionVector.Builder all = new VersionVector.Builder();
    for (int office = 0; office < 40; office++) all.add(getOrigin(10 + office), CounterSet.ofRange(1, 1L << 40));
    BaseReader reader = (deltas, maxBytes, listener) -> () -> deltas.stream().map(delta -> BASES.get(delta.id())).toList();
    DeltaContext hub = new DeltaContext(reader, all::build);
    Deque<byte[]> wire = new ArrayDeque<>();
    long[] linkBytes = new long[2];
    FrameWriter depot = createWriter(new DeltaContext(reader, all::build), frame -> { wire.add(frame); linkBytes[0] += frame.length; });
    List<FrameWriter> links = new ArrayList<>();
    for (int link = 0; link < 5; link++) links.add(createWriter(hub, frame -> linkBytes[1] += frame.length));
    FrameDecompressor decompressor = new FrameDecompressor();
    DeltaReceiver<String> receiver = new DeltaReceiver<>(hub, depot::handleDeltaMessage, () -> {});
    double[] best = new double[3];
    int rowCount = 0;
    for (int pass = 0; pass < Integer.getInteger("passes", 8); pass++) {
      Arrays.fill(NANOS, 0); Arrays.fill(BYTES, 0); Arrays.fill(linkBytes, 0);
      for (rowCount = 0; rowCount < 50_000; rowCount += IS_LIVE ? 96 : 650) {
        BASES.clear();
        List<Message> messages = new ArrayList<>();
        for (int index = 0; index < (IS_LIVE ? 96 : 1); index++) {
          messages.add(new Message.SegmentData(IS_LIVE ? createHeavySegment(RANDOM.nextInt(40), 1) : createHeavySegment(0, 650)));
        }
        record(-1);
        send(depot, messages);
        record(0);
        List<Message> received = new ArrayList<>();
        while (!wire.isEmpty()) {
          receiver.addFrame(MessageCodec.decodeFrame(decompressor.decompressFrame(wire.remove())), "");
          received.addAll(receiver.pollFrame().messages());
          receiver.evictAppliedRows();
        }
        record(1);
        links.forEach(link -> send(link, received));
        record(2);
      }
      for (int phase = 0; phase < 3; phase++) best[phase] += pass < 4 ? 0 : NANOS[phase] / 1e3 / rowCount / (Integer.getInteger("passes", 8) - 4);
    }
    System.out.printf("depot sends %.2f us %d B; hub receives %.2f us %d B; hub sends to five %.2f us %d B; link bytes %.2f up, %.2f down%n",
        best[0], BYTES[0] / rowCount, best[1], BYTES[1] / rowCount, best[2], BYTES[2] / rowCount, 1.0 * linkBytes[0] / rowCount, linkBytes[1] / 5.0 / rowCount);
  }
}
