package org.rowship.cluster.proxy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The delay and the bandwidth of one direction, which its connections share. */
final class Line {
  /** How much unused transmission time may be made up for, since timers fire late. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int PACKET_BYTES = 1460;
  private static final long QUEUE_BYTES = 128 << 10;
  private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

  private final AtomicLong deliveredByteCount;
  private long delayNanos;
  private double bytesPerNano = Double.POSITIVE_INFINITY;
  private long idleAtNanos = System.nanoTime();

  Line() {
    this(new AtomicLong());
  }

  private Line(AtomicLong deliveredByteCount) {
    this.deliveredByteCount = deliveredByteCount;
  }

  /** Returns a line with its own speed, whose bytes count as this one's. */
  Line createSibling() {
    return new Line(deliveredByteCount);
  }

  void setSpeed(LinkConditions conditions) {
    delayNanos = TimeUnit.MILLISECONDS.toNanos(conditions.delayMs());
    bytesPerNano =
        conditions.bandwidthMbitS() == 0
            ? Double.POSITIVE_INFINITY
            : conditions.bandwidthMbitS() / 8000;
  }

  long getDeliveredByteCount() {
    return deliveredByteCount.get();
  }

  /** Returns how much a connection may buffer: the bandwidth-delay product and a router's queue. */
  long getBufferLimit() {
    return QUEUE_BYTES
        + (delayNanos == 0 ? 0 : (long) Math.min(MAX_IN_FLIGHT_BYTES, bytesPerNano * delayNanos));
  }

  /** Returns the size of one delivery: 2 ms of transmission, and at least a packet. */
  int getMaxChunkSize() {
    return (int) Math.max(PACKET_BYTES, bytesPerNano * TimeUnit.MILLISECONDS.toNanos(2));
  }

  /** Returns when {@code byteCount} bytes that were sent at {@code sentAtNanos} have arrived. */
  long getArrivalNanos(long sentAtNanos, int byteCount) {
    return Math.max(sentAtNanos + delayNanos, idleAtNanos) + (long) (byteCount / bytesPerNano);
  }

  void recordDelivery(long arrivalNanos, long nowNanos, int byteCount) {
    idleAtNanos = Math.max(arrivalNanos, nowNanos - BURST_NANOS);
    deliveredByteCount.addAndGet(byteCount);
  }
}
