package org.rowship.core.delta;

import com.google.common.base.Suppliers;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.LinkChangeCodec;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.segment.Segment;
import org.rowship.core.shipping.Message;

/**
 * Encodes the body of a {@link Message.DeltaBatch}. Each end of a link has one instance, which gets
 * each batch once and in order.
 */
public final class BatchCodec {
  /** The number of deltas that share a checksum, and are repeated if it does not match. */
  static final int GROUP_SIZE = 64;

  static final int MAX_IMAGE_BYTES = 2 << 20;

  /** Their models take about 1 MB, which a link that is never thin does not need. */
  private final Supplier<SegmentHeaders> headerCodec = Suppliers.memoize(SegmentHeaders::new);

  private final Supplier<LinkChangeCodec> changeCodec;

  /**
   * Consecutive inline segments of one link.
   *
   * @param headers the segments, whose blocks are not sent
   * @param changes those of all segments. One with {@link Change#unchangedColumns} is a delta, and
   *     arrives with NULL in these columns
   * @param imageBytes the sum of {@link Change#getByteCount()} of the whole rows
   * @param checksums of the whole values of each group of deltas
   */
  public record Batch(
      List<Segment> headers, List<Change> changes, int imageBytes, ImmutableIntArray checksums) {}

  public BatchCodec() {
    this(LinkChangeCodec::new);
  }

  private BatchCodec(Supplier<LinkChangeCodec> changeCodecFactory) {
    changeCodec = Suppliers.memoize(changeCodecFactory::get);
  }

  private static BatchCodec createStandalone() {
    return new BatchCodec(LinkChangeCodec::createForOneMessage);
  }

  static boolean isDelta(Change change) {
    return change.unchangedColumns() != 0 && !change.isDelete();
  }

  /** Uses new models, so the result suits any link and leaves the link's models as they are. */
  static Message.DeltaBatch encodeStandalone(Batch batch) {
    return createStandalone().encode(batch, true);
  }

  /** Returns a valid received batch with its section ends, or null unless it is standalone. */
  static Message.@Nullable DeltaBatch prepareRelay(Message.DeltaBatch received) {
    Decoder input = new Decoder(received.body());
    return input.readBoolean()
        ? new Message.DeltaBatch(received.body(), LinkChangeCodec.readSectionEnds(input))
        : null;
  }

  Message.DeltaBatch encode(Batch batch) {
    return encode(batch, false);
  }

  private Message.DeltaBatch encode(Batch batch, boolean isStandalone) {
    Encoder output = new Encoder(batch.imageBytes() / 8 + 128).writeBoolean(isStandalone);
    changeCodec.get().write(batch.changes(), output);
    headerCodec.get().write(batch.headers(), batch.changes(), output);
    output.writeUnsigned(batch.imageBytes());
    batch
        .checksums()
        .forEach(checksum -> output.writeRaw(Ints.toByteArray(checksum), 0, Integer.BYTES));
    return new Message.DeltaBatch(output.toByteArray(), output.getSectionEnds());
  }

  public Batch decode(Message.DeltaBatch message) {
    Decoder input = new Decoder(message.body());
    return (input.readBoolean() ? createStandalone() : this).readBatch(input);
  }

  private Batch readBatch(Decoder input) {
    List<Change> changes = changeCodec.get().read(input);
    List<Segment> headers = headerCodec.get().read(changes, input);
    int imageBytes = input.readInt("a batch size", MAX_IMAGE_BYTES);
    ImmutableIntArray.Builder checksums = ImmutableIntArray.builder();
    int deltaCount = 0;
    for (Change change : changes) {
      if (isDelta(change) && deltaCount++ % GROUP_SIZE == 0) {
        checksums.add(Ints.fromByteArray(input.readRaw(Integer.BYTES)));
      }
    }
    if (input.hasRemaining()) {
      throw new MalformedDataException(
          "a batch has data beyond its " + headers.size() + " segments");
    }
    return new Batch(headers, changes, imageBytes, checksums.build());
  }
}
