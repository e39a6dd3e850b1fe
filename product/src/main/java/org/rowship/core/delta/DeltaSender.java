package org.rowship.core.delta;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.delta.SharedBatches.EncodedBatch;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;

/**
 * Packs one link's inline segments into batches without their unchanged columns. It keeps a batch's
 * segments until they are acknowledged, and supplies the rows that the {@link DeltaReceiver} cannot
 * rebuild. Without the memory for that, it sends whole rows.
 */
public final class DeltaSender implements AutoCloseable {
  private static final int MIN_FULL_BATCH_BYTES = BlockCodec.TARGET_BYTES / 3;
  private static final int MEAN_BOUNDARY_DISTANCE_BYTES = BlockCodec.TARGET_BYTES / 2;
  private static final int SEGMENT_OVERHEAD_BYTES = 200;

  /** Above this share of requested deltas, whole rows take fewer bytes. */
  private static final double MAX_MISS_SHARE = 0.75;

  private static final int MIN_SUSPENDING_MISS_COUNT = 32;
  private static final int SUSPENSION_BATCH_COUNT = 32;
  private static final int EXCLUSION_BATCH_COUNT = 1024;
  private static final int MAX_EXCLUSION_COUNT = 1024;

  private record SentBatch(
      List<Segment> segments, int deltaCount, long frameNumber, long memoryBytes) {}

  private final DeltaContext context;
  private final BatchCodec codec = new BatchCodec();
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Long, SentBatch> sentBatchesByNumber = new LinkedHashMap<>();

  /** The columns in which the receiver's bases have differed. */
  private final Map<Integer, Long> excludedColumnsBySchemaVersion = new HashMap<>();

  private long batchBytes;
  private long batchNumber;
  private long suspensionEndNumber;
  private long exclusionEndNumber;
  private long memoryBytes;

  /** Whether {@link SharedBatches} counts this link. */
  private boolean isSharing;

  private boolean peerPrefersStandalone;

  public DeltaSender(DeltaContext context) {
    this.context = context;
  }

  public static boolean canBatch(Segment segment) {
    return segment.chunkedPayload() == null
        && segment.imageBytes() <= BatchCodec.MAX_IMAGE_BYTES - BlockCodec.TARGET_BYTES;
  }

  /** Returns whether the caller must take the earlier segments' batch before it adds this one. */
  public static boolean isOwnBatch(Segment segment) {
    return segment.rowCount() >= SharedBatches.MIN_ROW_COUNT;
  }

  /**
   * Returns whether the batch is full, in which case the caller must take it. The segments decide
   * where a batch ends, so links that started at different ones soon have equal batches.
   */
  public boolean addSegment(Segment segment) {
    segments.add(segment);
    batchBytes +=
        SEGMENT_OVERHEAD_BYTES + segment.imageBytes() + segment.dependencyVector().getEntryCount();
    int hash = Hashing.murmur3_32_fixed().hashLong(segment.counters().hashCode()).asInt();
    return isOwnBatch(segment)
        || batchBytes >= BlockCodec.TARGET_BYTES
        || (batchBytes >= MIN_FULL_BATCH_BYTES
            && Math.floorMod(hash, MEAN_BOUNDARY_DISTANCE_BYTES) < segment.imageBytes());
  }

  public boolean hasSegments() {
    return !segments.isEmpty();
  }

  /** Returns the added segments, for the frame that is number {@code frameNumber} from 1. */
  public Message.DeltaBatch takeBatch(long frameNumber) {
    if (batchNumber >= exclusionEndNumber) {
      excludedColumnsBySchemaVersion.clear();
    }
    List<Segment> taken = List.copyOf(segments);
    segments.clear();
    batchBytes = 0;
    boolean isShareable = SharedBatches.isShareable(taken);
    if (isShareable && !isSharing) {
      isSharing = true;
      context.sharedBatches.addSenders(1);
    }
    Supplier<EncodedBatch> standaloneEncoder =
        () -> encodeBatch(taken, UnaryOperator.identity(), BatchCodec::encodeStandalone);
    EncodedBatch encoded;
    if (batchNumber < suspensionEndNumber || !context.hasMemory(memoryBytes)) {
      encoded = encodeBatch(taken, change -> change.withUnchangedColumns(0), codec::encode);
    } else if (!excludedColumnsBySchemaVersion.isEmpty()) {
      encoded = encodeBatch(taken, this::removeExcludedColumns, codec::encode);
    } else if (isShareable && context.sharedBatches.hasEnoughSenders()) {
      encoded = context.sharedBatches.getBatch(taken, standaloneEncoder);
    } else if (isShareable && peerPrefersStandalone) {
      encoded = standaloneEncoder.get();
    } else {
      encoded = encodeBatch(taken, UnaryOperator.identity(), codec::encode);
    }
    if (encoded.deltaCount() > 0) {
      retainBatch(taken, encoded.deltaCount(), frameNumber);
    }
    batchNumber++;
    return encoded.message();
  }

  public Message.RowReply answerRequest(Message.RowRequest request) {
    SentBatch batch = sentBatchesByNumber.get(request.batchNumber());
    if (batch == null) {
      throw new MalformedDataException(
          "the peer requests rows of batch "
              + request.batchNumber()
              + ", which has no unacknowledged deltas");
    }
    List<Change> changes = decodeChanges(batch.segments);
    List<Change> rows = new ArrayList<>();
    for (int index : request.indexes()) {
      if (index >= changes.size()) {
        throw new MalformedDataException(
            "the peer requests row " + index + " of " + changes.size());
      }
      rows.add(changes.get(index).withUnchangedColumns(0));
    }
    if (rows.size() >= Math.max(MIN_SUSPENDING_MISS_COUNT, MAX_MISS_SHARE * batch.deltaCount)) {
      suspensionEndNumber = batchNumber + SUSPENSION_BATCH_COUNT;
    }
    return new Message.RowReply(BlockCodec.encode(rows));
  }

  public void excludeColumns(Message.ColumnMismatch mismatch) {
    if (excludedColumnsBySchemaVersion.size() < MAX_EXCLUSION_COUNT) {
      excludedColumnsBySchemaVersion.merge(
          mismatch.schemaVersionId(), mismatch.columns(), (first, second) -> first | second);
      exclusionEndNumber = batchNumber + EXCLUSION_BATCH_COUNT;
    }
  }

  public void recordPreference(Message.BatchPreference preference) {
    peerPrefersStandalone = preference.prefersStandalone();
  }

  /** Releases the batches of the first {@code acknowledgedFrameCount} frames. */
  public void releaseBatches(long acknowledgedFrameCount) {
    for (Iterator<SentBatch> batches = sentBatchesByNumber.values().iterator();
        batches.hasNext(); ) {
      SentBatch batch = batches.next();
      if (batch.frameNumber > acknowledgedFrameCount) {
        return;
      }
      batches.remove();
      addMemory(-batch.memoryBytes);
    }
  }

  @Override
  public void close() {
    releaseBatches(Long.MAX_VALUE);
    if (isSharing) {
      context.sharedBatches.addSenders(-1);
    }
  }

  private EncodedBatch encodeBatch(
      List<Segment> batchSegments,
      UnaryOperator<Change> maskReducer,
      Function<BatchCodec.Batch, Message.DeltaBatch> encoder) {
    List<Change> changes = decodeChanges(batchSegments);
    changes.replaceAll(maskReducer);
    List<byte[]> deltaValues = new ArrayList<>();
    for (Change change : changes) {
      if (BatchCodec.isDelta(change)) {
        deltaValues.add(change.values());
      }
    }
    ImmutableIntArray.Builder checksums = ImmutableIntArray.builder();
    for (List<byte[]> group : Lists.partition(deltaValues, BatchCodec.GROUP_SIZE)) {
      checksums.add(context.checksumFunction.applyAsInt(group));
    }
    int imageBytes = (int) Change.sumByteCounts(changes);
    return new EncodedBatch(
        encoder.apply(new BatchCodec.Batch(batchSegments, changes, imageBytes, checksums.build())),
        deltaValues.size());
  }

  private Change removeExcludedColumns(Change change) {
    long excluded = excludedColumnsBySchemaVersion.getOrDefault(change.schemaVersionId(), 0L);
    return change.withUnchangedColumns(change.unchangedColumns() & ~excluded);
  }

  private void retainBatch(List<Segment> batchSegments, int deltaCount, long frameNumber) {
    long byteCount = 0;
    for (Segment segment : batchSegments) {
      byteCount += SEGMENT_OVERHEAD_BYTES + segment.block().length;
    }
    sentBatchesByNumber.put(
        batchNumber, new SentBatch(batchSegments, deltaCount, frameNumber, byteCount));
    addMemory(byteCount);
  }

  private void addMemory(long byteCount) {
    memoryBytes += byteCount;
    context.addMemory(byteCount);
  }

  private static List<Change> decodeChanges(List<Segment> segments) {
    List<Change> changes = new ArrayList<>();
    segments.forEach(segment -> changes.addAll(segment.decodeBlock()));
    return changes;
  }
}
