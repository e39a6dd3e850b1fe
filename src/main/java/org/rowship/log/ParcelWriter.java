package org.rowship.log;

import com.google.common.primitives.Ints;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.rowship.core.segment.Parcel;
import org.rowship.core.shipping.Message.Part;

/** Stores a sequence of blocks, each after its length, as the parts of a new parcel. */
public final class ParcelWriter {
  private static final int MAX_QUEUED_PART_COUNT = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final LogWriter writer;
  private final int officeId;
  private final long parcelId = RANDOM.nextLong();
  private final Deque<CompletableFuture<Void>> queuedParts = new ArrayDeque<>();
  private final byte[] part = new byte[Parcel.PART_BYTES];
  private int partSize;
  private int partCount;
  private long byteCount;

  public ParcelWriter(LogWriter writer, int officeId) {
    this.writer = writer;
    this.officeId = officeId;
  }

  /** Queues a parcel of one block without waiting. A segment that is appended later follows it. */
  public static Parcel queueParcel(LogWriter writer, int officeId, byte[] block) {
    ParcelWriter parcelWriter = new ParcelWriter(writer, officeId);
    parcelWriter.queueBlock(block);
    return parcelWriter.queueLastPart();
  }

  public void writeBlock(byte[] block) throws InterruptedException {
    queueBlock(block);
    awaitQueuedParts(MAX_QUEUED_PART_COUNT);
  }

  /**
   * Returns the first parts of the unfinished parcel, as far as they are known to be in the log.
   */
  public Parcel getLoggedPrefix() {
    int loggedCount = partCount - queuedParts.size();
    return new Parcel(parcelId, loggedCount, (long) loggedCount * Parcel.PART_BYTES);
  }

  /** Returns once all parts are in the log. */
  public Parcel finish() throws InterruptedException {
    Parcel parcel = queueLastPart();
    awaitQueuedParts(0);
    return parcel;
  }

  private void queueBlock(byte[] block) {
    writeBytes(Ints.toByteArray(block.length));
    writeBytes(block);
  }

  private Parcel queueLastPart() {
    if (partSize > 0) {
      queuePart();
    }
    return new Parcel(parcelId, partCount, byteCount);
  }

  private void writeBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, part.length - partSize);
      System.arraycopy(bytes, offset, part, partSize, length);
      offset += length;
      partSize += length;
      if (partSize == part.length) {
        queuePart();
      }
    }
    byteCount += bytes.length;
  }

  private void queuePart() {
    queuedParts.add(
        writer.append(
            officeId,
            List.of(new Part(parcelId, partCount++, Arrays.copyOf(part, partSize))),
            List.of()));
    partSize = 0;
  }

  /** Returns once at most {@code maxCount} parts wait for the log. */
  public void awaitQueuedParts(int maxCount) throws InterruptedException {
    while (queuedParts.size() > maxCount) {
      try {
        queuedParts.remove().get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
