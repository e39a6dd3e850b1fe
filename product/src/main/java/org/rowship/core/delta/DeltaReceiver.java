package org.rowship.core.delta;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.delta.SharedBatches.EncodedBatch;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;

/**
 * Turns the batches of one link back into whole segments. Frames leave it in the order of their
 * arrival, and only when all their rows are rebuilt and verified, so a miss looks like network
 * delay to everything behind it. Later batches are expanded meanwhile, so the round trips of their
 * misses overlap.
 *
 * @param <T> what the caller keeps with each frame
 */
public final class DeltaReceiver<T> implements AutoCloseable {
  /** More would only delay the lookups of other links. */
  private static final int MAX_LOOKUP_COUNT = 4;

  /** A frame that has segments and chunks in place of its batches. */
  public record ExpandedFrame<T>(List<Message> messages, T tag) {}

  private record Request(ReceivedBatch batch, List<Integer> indexes) {}

  /** A batch that is decoded once there is memory, and then replaced by its segments. */
  private static final class Slot {
    final Message.DeltaBatch message;
    @Nullable ReceivedBatch batch;
    @Nullable List<Segment> segments;

    Slot(Message.DeltaBatch message) {
      this.message = message;
    }

    List<Segment> takeSegments() {
      requireNonNull(batch).isDelivered = true;
      return requireNonNull(segments);
    }
  }

  private record HeldFrame<T>(List<Message> messages, List<Slot> slots, T tag) {}

  private final DeltaContext context;
  private final Consumer<Message> messageSender;
  private final Runnable lookupListener;
  private final BatchCodec codec = new BatchCodec();
  private final UnappliedRows unappliedRows;
  private final Deque<HeldFrame<T>> frames = new ArrayDeque<>();
  private final Deque<Slot> undecodedSlots = new ArrayDeque<>();
  private final Deque<Slot> incompleteSlots = new ArrayDeque<>();

  private final List<ReceivedBatch> batchesWithLookup = new ArrayList<>();

  /** The sender answers in this order. */
  private final Deque<Request> requests = new ArrayDeque<>();

  private long batchCount;
  private boolean prefersStandalone;

  /**
   * {@code messageSender} takes the messages for the peer's {@link DeltaSender}. {@code
   * lookupListener} runs on any thread when {@link #pollFrame} can make progress.
   */
  public DeltaReceiver(
      DeltaContext context, Consumer<Message> messageSender, Runnable lookupListener) {
    this.lookupListener = lookupListener;
    this.context = context;
    this.messageSender = messageSender;
    unappliedRows = new UnappliedRows(context);
  }

  public void addFrame(List<Message> messages, T tag) {
    List<Slot> slots = new ArrayList<>();
    for (Message message : messages) {
      if (message instanceof Message.DeltaBatch batch) {
        slots.add(new Slot(batch));
      } else if (message instanceof Message.PayloadBlock block) {
        slots.add(new Slot(block.batch()));
      } else if (message instanceof Message.RowReply reply) {
        addReply(reply);
      }
    }
    undecodedSlots.addAll(slots);
    frames.add(new HeldFrame<>(messages, slots, tag));
  }

  /** Returns the next frame, or null if there is none or it waits for a lookup or a reply. */
  public @Nullable ExpandedFrame<T> pollFrame() {
    finishLookups();
    HeldFrame<T> frame = frames.peek();
    while (frame != null && frame.slots.stream().anyMatch(slot -> slot.segments == null)) {
      if (undecodedSlots.isEmpty()
          || batchesWithLookup.size() == MAX_LOOKUP_COUNT
          || !(unappliedRows.evictBatches() || incompleteSlots.isEmpty())) {
        return null;
      }
      decodeBatch(undecodedSlots.remove());
      finishLookups();
    }
    if (frame == null) {
      return null;
    }
    frames.remove();
    return new ExpandedFrame<>(
        frame.slots.isEmpty() ? frame.messages : replaceBatches(frame), frame.tag);
  }

  public boolean hasFrames() {
    return !frames.isEmpty();
  }

  /** Frees the memory of the rows that have been applied. */
  public void evictAppliedRows() {
    unappliedRows.evictBatches();
  }

  @Override
  public void close() {
    unappliedRows.clear();
  }

  private void decodeBatch(Slot slot) {
    ReceivedBatch batch = new ReceivedBatch(batchCount++, codec.decode(slot.message), context);
    slot.batch = batch;
    unappliedRows.addBatch(batch);
    if (batch.startLookup(lookupListener)) {
      batchesWithLookup.add(batch);
    }
    if (!expandBatch(slot)) {
      incompleteSlots.add(slot);
    }
  }

  private void addReply(Message.RowReply reply) {
    Request request = requests.poll();
    if (request == null) {
      throw new MalformedDataException("the peer has sent rows that were not requested");
    }
    request
        .batch
        .addReply(
            request.indexes,
            BlockCodec.parse(reply.block(), 2 * BatchCodec.MAX_IMAGE_BYTES).createChanges())
        .forEach(messageSender);
    expandIncompleteBatches();
  }

  private void finishLookups() {
    if (batchesWithLookup.removeIf(ReceivedBatch::finishLookup)) {
      expandIncompleteBatches();
    }
  }

  private void expandIncompleteBatches() {
    for (Iterator<Slot> slots = incompleteSlots.iterator(); slots.hasNext(); ) {
      if (expandBatch(slots.next())) {
        slots.remove();
      }
    }
  }

  /** Returns whether the batch is complete. */
  private boolean expandBatch(Slot slot) {
    ReceivedBatch batch = requireNonNull(slot.batch);
    List<Integer> missedIndexes = batch.expandRows();
    if (!missedIndexes.isEmpty()) {
      requests.add(new Request(batch, missedIndexes));
      messageSender.accept(new Message.RowRequest(batch.number, missedIndexes));
    }
    if (!batch.isComplete()) {
      return false;
    }
    slot.segments = batch.createSegments();
    if (SharedBatches.isShareable(slot.segments)) {
      shareBatch(slot.message, slot.segments, batch.getDeltaCount());
    }
    return true;
  }

  /** Lets this office's senders relay a verified batch, or asks the peer for ones that they can. */
  private void shareBatch(Message.DeltaBatch message, List<Segment> segments, int deltaCount) {
    boolean isRelay = context.sharedBatches.hasEnoughSenders();
    if (isRelay != prefersStandalone) {
      prefersStandalone = isRelay;
      messageSender.accept(new Message.BatchPreference(isRelay));
    }
    Message.DeltaBatch relayed = isRelay ? BatchCodec.prepareRelay(message) : null;
    if (relayed != null) {
      EncodedBatch batch = new EncodedBatch(relayed, deltaCount);
      context.sharedBatches.getBatch(segments, () -> batch);
    }
  }

  private static List<Message> replaceBatches(HeldFrame<?> frame) {
    List<Message> messages = new ArrayList<>();
    Iterator<Slot> slots = frame.slots.iterator();
    for (Message message : frame.messages) {
      if (message instanceof Message.DeltaBatch) {
        slots
            .next()
            .takeSegments()
            .forEach(segment -> messages.add(MessageCodec.validateSegment(segment)));
      } else if (message instanceof Message.PayloadBlock block) {
        messages.addAll(BlockChunks.createChunks(block, slots.next().takeSegments()));
      } else {
        messages.add(message);
      }
    }
    return messages;
  }
}
