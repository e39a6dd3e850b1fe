package org.rowship.core.delta;

import static org.rowship.core.codec.NumberModel.checkRange;
import static org.rowship.core.codec.NumberModel.mix;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.rowship.core.change.Change;
import org.rowship.core.codec.ArithmeticCoder;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.MalformedDataException;
import org.rowship.core.codec.NumberModel;
import org.rowship.core.segment.Segment;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.DependencyVector;

/**
 * Encodes segments without their blocks and image bytes. A live segment has about one change, which
 * implies its origin and its counters, so most headers take a few bits. Each end of a link has one
 * instance, which gets each batch once and in order.
 *
 * <p>A header with further fields follows the arithmetic code as {@link Segment#encode} writes it.
 * One method codes a field in both directions, as in {@link NumberModel}.
 */
final class SegmentHeaders {
  /** Bound the memory that a few bytes can make a reader allocate. */
  private static final int MAX_SEGMENT_COUNT = 1 << 12;

  private static final int MAX_CODED_BOUND_COUNT = 1 << 8;

  private static final byte[] NO_BLOCK = new byte[0];
  private static final Segment UNKNOWN_SEGMENT = Segment.createEmpty(0);

  /** The contexts of the fields. The numbers are part of the wire format. */
  private static final int SEGMENT_COUNT = mix(0, 1);

  private static final int IS_CODED = mix(0, 2);
  private static final int ROW_COUNT = mix(0, 3);
  private static final int OFFICE = mix(0, 4);
  private static final int INCARNATION = mix(0, 5);
  private static final int BOUND_COUNT = mix(0, 6);
  private static final int FIRST_BOUND = mix(0, 7);
  private static final int BOUND_DISTANCE = mix(0, 8);

  private final NumberModel numbers = new NumberModel(13, 9);
  private final DependencyModel dependencies = new DependencyModel(numbers);

  /** {@code changes} are those of all {@code segments}, in order. */
  void write(List<Segment> segments, List<Change> changes, Encoder output) {
    Encoder code = new Encoder();
    Encoder uncodedHeaders = new Encoder(0);
    ArithmeticCoder coder = ArithmeticCoder.createWriter(code);
    numbers.setCoder(coder);
    numbers.codeUnsigned(SEGMENT_COUNT, segments.size());
    int start = 0;
    for (Segment segment : segments) {
      List<Change> ownChanges = changes.subList(start, start + (int) segment.rowCount());
      start += ownChanges.size();
      Segment header = segment.withBlock(NO_BLOCK, 0).withDependencyVector(DependencyVector.EMPTY);
      if (numbers.codeFlag(IS_CODED, canCode(header, ownChanges))) {
        codeHeader(header, ownChanges);
      } else {
        header.encode(uncodedHeaders);
      }
      dependencies.codeVector(segment.dependencyVector(), segment.getChannel());
    }
    coder.finishWriting();
    byte[] uncoded = uncodedHeaders.toByteArray();
    output.writeBytes(code.toByteArray()).writeRaw(uncoded, 0, uncoded.length);
  }

  /** Returns segments whose row counts add up to the size of {@code changes}. */
  List<Segment> read(List<Change> changes, Decoder input) {
    numbers.setCoder(ArithmeticCoder.createReader(input.readBytes()));
    long count =
        checkRange("a segment count", numbers.codeUnsigned(SEGMENT_COUNT, 0), MAX_SEGMENT_COUNT);
    List<Segment> headers = new ArrayList<>();
    dependencies.startReading();
    int start = 0;
    while (headers.size() < count) {
      Segment header =
          numbers.codeFlag(IS_CODED, false)
              ? codeHeader(UNKNOWN_SEGMENT, changes.subList(start, changes.size()))
              : Segment.decode(input);
      if (header.chunkedPayload() != null) {
        throw new MalformedDataException("a batch has a segment with a chunked payload");
      }
      start += (int) checkRange("a segment's row count", header.rowCount(), changes.size() - start);
      headers.add(
          header.withDependencyVector(
              dependencies.codeVector(DependencyVector.EMPTY, header.getChannel())));
    }
    if (start < changes.size()) {
      throw new MalformedDataException(
          "a batch has " + changes.size() + " changes, but its segments have " + start);
    }
    return headers;
  }

  private static boolean canCode(Segment header, List<Change> changes) {
    CounterSet counters = header.counters();
    CounterSet changeCounters = Segment.collectCounters(changes);
    long origin = changes.isEmpty() ? header.origin() : changes.get(0).id().origin();
    return header.equals(createHeader(origin, counters, changes.size()))
        && counters.containsAll(changeCounters)
        && selectListedCounters(counters, changeCounters).getBoundCount() <= MAX_CODED_BOUND_COUNT;
  }

  private static Segment createHeader(long origin, CounterSet counters, int rowCount) {
    return new Segment(origin, counters, rowCount, 0, NO_BLOCK, null);
  }

  /** Returns the set with the fewest ranges whose union with the changes' is {@code counters}. */
  private static CounterSet selectListedCounters(CounterSet counters, CounterSet changeCounters) {
    CounterSet gaps = counters.subtract(changeCounters);
    return gaps.getBoundCount() < counters.getBoundCount() ? gaps : counters;
  }

  /** The segment's changes are the first of {@code changes}. */
  private Segment codeHeader(Segment header, List<Change> changes) {
    long rowCount = numbers.codeUnsigned(ROW_COUNT, header.rowCount());
    List<Change> ownChanges =
        changes.subList(0, (int) checkRange("a segment's row count", rowCount, changes.size()));
    long origin = rowCount == 0 ? codeOrigin(header.origin()) : ownChanges.get(0).id().origin();
    try {
      CounterSet changeCounters = Segment.collectCounters(ownChanges);
      CounterSet listed =
          codeCounters(
              selectListedCounters(header.counters(), changeCounters), origin, changeCounters);
      return createHeader(origin, listed.union(changeCounters), ownChanges.size());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid counter set", e);
    }
  }

  private long codeOrigin(long origin) {
    long officeId = numbers.codeUnsigned(OFFICE, origin >>> ChangeId.INCARNATION_BITS);
    long incarnationMask = (1L << ChangeId.INCARNATION_BITS) - 1;
    long incarnation = numbers.codeRecent(mix(INCARNATION, officeId), origin & incarnationMask);
    return checkRange(
        "an origin", officeId << ChangeId.INCARNATION_BITS | incarnation, Long.MAX_VALUE);
  }

  private CounterSet codeCounters(CounterSet counters, long origin, CounterSet changeCounters) {
    int kind = changeCounters.isEmpty() ? 0 : 1;
    long count = numbers.codeUnsigned(mix(BOUND_COUNT, kind), counters.getBoundCount());
    checkRange("a bound count", count, MAX_CODED_BOUND_COUNT);
    LongStream.Builder bounds = LongStream.builder();
    long previous = 0;
    for (int index = 0; index < count; index++) {
      long bound = numbers.isWriting() ? counters.getBound(index) : 0;
      previous =
          index == 0
              ? numbers.codePredicted(
                  mix(FIRST_BOUND, kind),
                  mix(FIRST_BOUND, origin),
                  bound,
                  changeCounters.isEmpty() ? 0 : changeCounters.getBound(0),
                  changeCounters.getMax())
              : previous + numbers.codeUnsigned(mix(BOUND_DISTANCE, index % 2), bound - previous);
      bounds.add(previous);
    }
    return CounterSet.ofBounds(bounds.build().toArray());
  }
}
