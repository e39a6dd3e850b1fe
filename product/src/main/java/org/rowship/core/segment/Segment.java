package org.rowship.core.segment;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.DependencyVectorCodec;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.ParsedBlock;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;
import org.rowship.core.version.VersionVector;

/**
 * Whole transactions of one origin, in commit order. A segment without changes closes counter gaps.
 *
 * @param counters what a receiver knows of {@code origin} once it has this segment
 * @param imageBytes the sum of {@link Change#getByteCount()}
 * @param block the changes; empty if there are none or if they are in {@code chunkedPayload}
 * @param dependencyVector what the origin had applied; empty unless a changed table has constraints
 *     that span rows
 * @param filteredSamples empty unless {@link SegmentFilter} has dropped changes. Only a partial
 *     office has such a segment
 */
public record Segment(
    long origin,
    CounterSet counters,
    long rowCount,
    long imageBytes,
    byte[] block,
    @Nullable ChunkedPayload chunkedPayload,
    DependencyVector dependencyVector,
    List<FilteredSample> filteredSamples) {

  private static final int CHUNKED_FLAG = 1;
  private static final int FILTERED_FLAG = 2;

  /**
   * Changes beyond one block's target size go to a chunked payload. The factor allows for large
   * stamps.
   */
  public static final int MAX_INLINE_BYTES = 8 * BlockCodec.TARGET_BYTES;

  /**
   * The least {@code rowCount} for which a receiver tries a table exchange, in every release. Below
   * it, an exchange's fixed cost exceeds its gain.
   */
  public static final long MIN_EXCHANGED_ROW_COUNT = 250_000;

  public Segment(
      long origin,
      CounterSet counters,
      long rowCount,
      long imageBytes,
      byte[] block,
      @Nullable ChunkedPayload chunkedPayload) {
    this(
        origin,
        counters,
        rowCount,
        imageBytes,
        block,
        chunkedPayload,
        DependencyVector.EMPTY,
        List.of());
  }

  public Segment withDependencyVector(DependencyVector newDependencyVector) {
    return new Segment(
        origin,
        counters,
        rowCount,
        imageBytes,
        block,
        chunkedPayload,
        newDependencyVector,
        filteredSamples);
  }

  public Segment withFilteredSamples(List<FilteredSample> samples) {
    return new Segment(
        origin, counters, rowCount, imageBytes, block, chunkedPayload, dependencyVector, samples);
  }

  /** Returns whether a counter without a change can be that of a dropped change, and not a gap. */
  public boolean isFiltered() {
    return !filteredSamples.isEmpty();
  }

  /** Returns a segment without counters, which every reader skips. */
  public static Segment createEmpty(int channel) {
    return ofChanges((long) channel << ChangeId.INCARNATION_BITS, CounterSet.EMPTY, List.of());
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

  /**
   * Joins consecutive segments of one origin that have no chunked payload. A migration starts a new
   * one. So does a token transfer that waits for another channel, which may wait for earlier parts.
   * With {@code isObserved}, a receiver has a replica trigger, so each change waits for its base.
   */
  public static List<Segment> concatenate(List<Segment> segments, boolean isObserved) {
    List<Segment> joined = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    CounterSet counters = CounterSet.EMPTY;
    DependencyVector dependencyVector = DependencyVector.EMPTY;
    long origin = segments.get(0).origin;
    for (Segment segment : segments) {
      List<Change> block = segment.decodeBlock();
      if (!counters.isEmpty() && startsSegment(block, isObserved)) {
        joined.add(ofChanges(origin, counters, changes).withDependencyVector(dependencyVector));
        changes.clear();
        counters = CounterSet.EMPTY;
        dependencyVector = DependencyVector.EMPTY;
      }
      for (Change change : block) {
        // Segments overlap when a restored office has captured the same changes again.
        if (!counters.contains(change.id().counter())) {
          changes.add(change);
        }
      }
      counters = counters.union(segment.counters);
      dependencyVector = dependencyVector.union(segment.dependencyVector);
    }
    joined.add(ofChanges(origin, counters, changes).withDependencyVector(dependencyVector));
    return joined;
  }

  /**
   * Returns whether {@code changes} must not be joined to earlier ones. See {@link #concatenate}.
   */
  static boolean startsSegment(List<Change> changes, boolean isObserved) {
    return Change.startsSegment(changes)
        || (isObserved && changes.stream().anyMatch(Change::hasForeignBase));
  }

  /** Returns this segment with its block stored as {@code blockPayload}. */
  public Segment withChunkedPayload(ChunkedPayload blockPayload) {
    return new Segment(
        origin,
        counters,
        rowCount,
        imageBytes,
        new byte[0],
        blockPayload,
        dependencyVector,
        filteredSamples);
  }

  /** Returns this segment with a copy of its chunked payload. */
  public Segment withPayload(ChunkedPayload copy) {
    return new Segment(
        origin, counters, rowCount, imageBytes, block, copy, dependencyVector, filteredSamples);
  }

  /** Returns this segment with other inline changes, which must be as many. */
  public Segment withBlock(byte[] newBlock, long newImageBytes) {
    return new Segment(
        origin,
        counters,
        rowCount,
        newImageBytes,
        newBlock,
        chunkedPayload,
        dependencyVector,
        filteredSamples);
  }

  /** Returns the channel, which is the ID of the origin's office. */
  public int getChannel() {
    return ChangeId.getOfficeId(origin);
  }

  public VersionVector getVersionVector() {
    return VersionVector.of(origin, counters);
  }

  public boolean isCoveredBy(VersionVector versionVector) {
    return versionVector.getCounters(origin).containsAll(counters);
  }

  public long getPayloadBytes() {
    return chunkedPayload == null ? block.length : chunkedPayload.byteCount();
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
    if (changeCount != (chunkedPayload == null ? rowCount : 0)) {
      throw new MalformedDataException(
          "a segment has " + changeCount + " changes, expected " + rowCount);
    }
    long byteCount = parsed == null ? 0 : parsed.getImageBytes();
    if (chunkedPayload == null && byteCount != imageBytes) {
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
    output
        .writeBytes(block)
        .writeUnsigned(
            (chunkedPayload == null ? 0 : CHUNKED_FLAG) | (isFiltered() ? FILTERED_FLAG : 0));
    if (chunkedPayload != null) {
      chunkedPayload.encode(output);
    }
    DependencyVectorCodec.encode(dependencyVector, output);
    if (isFiltered()) {
      FilteredSample.encode(filteredSamples, output);
    }
  }

  /** Adds the change IDs of an encoded segment to {@code target}. They precede its block. */
  public static void decodeChangeIds(Decoder input, VersionVector.Builder target) {
    target.add(input.readLong("an origin", Long.MAX_VALUE), input.readCounters());
  }

  public static Segment decode(Decoder input) {
    long origin = input.readLong("an origin", Long.MAX_VALUE);
    CounterSet counters = input.readCounters();
    long rowCount = input.readLong("a row count", Long.MAX_VALUE);
    long imageBytes = input.readLong("a segment size", Long.MAX_VALUE);
    byte[] block = input.readBytes();
    int flags = input.readInt("a segment's flag set", CHUNKED_FLAG | FILTERED_FLAG);
    return new Segment(
        origin,
        counters,
        rowCount,
        imageBytes,
        block,
        (flags & CHUNKED_FLAG) != 0 ? ChunkedPayload.decode(input) : null,
        DependencyVectorCodec.decode(input),
        (flags & FILTERED_FLAG) != 0 ? FilteredSample.decode(input) : List.of());
  }
}
