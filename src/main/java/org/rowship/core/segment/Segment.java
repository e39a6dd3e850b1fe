package org.rowship.core.segment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.ParsedBlock;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Frontier;
import org.rowship.core.knowledge.Knowledge;

/**
 * Whole transactions of one origin, in commit order. A segment without changes closes counter gaps.
 *
 * @param counters what a receiver knows of {@code origin} once it has this segment
 * @param imageBytes the sum of {@link Change#getByteCount()}
 * @param block the changes; empty if there are none or if they are in {@code parcel}
 * @param frontier what the origin had applied; empty unless a changed table has constraints that
 *     span rows
 */
public record Segment(
    long origin,
    CounterSet counters,
    long rowCount,
    long imageBytes,
    byte[] block,
    @Nullable Parcel parcel,
    Frontier frontier) {

  /** Changes beyond one block's target size go to a parcel. The factor allows for large stamps. */
  private static final int MAX_INLINE_BYTES = 8 * BlockCodec.TARGET_BYTES;

  public Segment(
      long origin,
      CounterSet counters,
      long rowCount,
      long imageBytes,
      byte[] block,
      @Nullable Parcel parcel) {
    this(origin, counters, rowCount, imageBytes, block, parcel, Frontier.EMPTY);
  }

  public Segment withFrontier(Frontier newFrontier) {
    return new Segment(origin, counters, rowCount, imageBytes, block, parcel, newFrontier);
  }

  public static Segment ofChanges(long origin, CounterSet counters, List<Change> changes) {
    long imageBytes = Change.sumByteCounts(changes);
    byte[] block = changes.isEmpty() ? new byte[0] : BlockCodec.encode(changes);
    return new Segment(origin, counters, changes.size(), imageBytes, block, null);
  }

  /** Returns the counters of {@code changes}, which have one origin. */
  public static CounterSet collectCounters(List<Change> changes) {
    return CounterSet.of(changes.stream().mapToLong(change -> change.id().counter()).toArray());
  }

  /** Joins consecutive segments of one origin that have no parcel. A migration starts a new one. */
  public static List<Segment> concatenate(List<Segment> segments) {
    List<Segment> joined = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    CounterSet counters = CounterSet.EMPTY;
    Frontier frontier = Frontier.EMPTY;
    long origin = segments.get(0).origin;
    for (Segment segment : segments) {
      List<Change> block = segment.decodeBlock();
      if (!counters.isEmpty() && Change.containsMigration(block)) {
        joined.add(ofChanges(origin, counters, changes).withFrontier(frontier));
        changes.clear();
        counters = CounterSet.EMPTY;
        frontier = Frontier.EMPTY;
      }
      for (Change change : block) {
        // Segments overlap when a restored office has sealed the same changes again.
        if (!counters.contains(change.id().counter())) {
          changes.add(change);
        }
      }
      counters = counters.union(segment.counters);
      frontier = frontier.union(segment.frontier);
    }
    joined.add(ofChanges(origin, counters, changes).withFrontier(frontier));
    return joined;
  }

  /** Returns this segment with its block stored as {@code blockParcel}. */
  public Segment withParcel(Parcel blockParcel) {
    return new Segment(origin, counters, rowCount, imageBytes, new byte[0], blockParcel, frontier);
  }

  /** Returns the lane, which is the ID of the origin's office. */
  public int getLane() {
    return ChangeId.getOfficeId(origin);
  }

  public Knowledge getKnowledge() {
    return Knowledge.of(origin, counters);
  }

  public boolean isCoveredBy(Knowledge knowledge) {
    return knowledge.getCounters(origin).containsAll(counters);
  }

  public long getPayloadBytes() {
    return parcel == null ? block.length : parcel.byteCount();
  }

  public List<Change> decodeBlock() {
    return block.length == 0
        ? List.of()
        : BlockCodec.parse(block, MAX_INLINE_BYTES).createChanges();
  }

  /** Throws {@link MalformedDataException} unless the block agrees with the other fields. */
  public void validateBlock() {
    ParsedBlock parsed = block.length == 0 ? null : BlockCodec.parse(block, MAX_INLINE_BYTES);
    int changeCount = parsed == null ? 0 : parsed.getChangeCount();
    if (changeCount != (parcel == null ? rowCount : 0)) {
      throw new MalformedDataException(
          "a segment has " + changeCount + " changes, expected " + rowCount);
    }
    long byteCount = parsed == null ? 0 : parsed.getImageBytes();
    if (parcel == null && byteCount != imageBytes) {
      throw new MalformedDataException(
          "a segment has " + byteCount + " image bytes, expected " + imageBytes);
    }
    for (int index = 0; parsed != null && index < changeCount; index++) {
      validateChange(parsed.getId(index), parsed.getBase(index));
    }
  }

  private void validateChange(ChangeId id, ChangeId base) {
    if (id.equals(base)) {
      throw new MalformedDataException("change " + id + " names itself as its base");
    }
    if (id.origin() != origin || !counters.contains(id.counter())) {
      throw new MalformedDataException(
          "a segment of origin " + origin + " does not cover its change " + id);
    }
  }

  public void encode(Encoder output) {
    output
        .writeUnsigned(origin)
        .writeCounters(counters)
        .writeUnsigned(rowCount)
        .writeUnsigned(imageBytes);
    output.writeBytes(block).writeBoolean(parcel != null);
    if (parcel != null) {
      parcel.encode(output);
    }
    frontier.encode(output);
  }

  public static Segment decode(Decoder input) {
    return new Segment(
        input.readLong("an origin", Long.MAX_VALUE),
        input.readCounters(),
        input.readLong("a row count", Long.MAX_VALUE),
        input.readLong("a segment size", Long.MAX_VALUE),
        input.readBytes(),
        input.readBoolean() ? Parcel.decode(input) : null,
        Frontier.decode(input));
  }
}
