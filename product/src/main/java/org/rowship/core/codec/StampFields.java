package org.rowship.core.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;

/** The stamps and bases of a list of changes, encoded by field, as differences where small. */
final class StampFields {
  private final long[] origins;
  private int originCount;
  private final int[] idOriginIndexes;
  private final long[] idCounters;
  private final int[] baseOriginIndexes;
  private final long[] baseCounters;
  private final long[] times;
  private final long[] versions;
  private final long[] holders;
  private final long[] epochs;

  /** Validates and consumes the fields of {@code count} changes. */
  StampFields(int count, Decoder input) {
    origins = new long[count * 2];
    idOriginIndexes = readOriginIndexes(count, input);
    idCounters = readCounters(idOriginIndexes, input);
    baseOriginIndexes = readOriginIndexes(count, input);
    baseCounters = readCounters(baseOriginIndexes, input);
    times = readTimes(count, input);
    versions = readField(count, "a version", Long.MAX_VALUE, input);
    holders = readField(count, "a token holder", Office.MAX_ID, input);
    epochs = readField(count, "a token epoch", Long.MAX_VALUE, input);
  }

  static void encode(List<Change> changes, Encoder output) {
    Map<Long, Integer> originIndexes = new HashMap<>();
    encodeIds(changes, Change::id, originIndexes, output);
    encodeIds(changes, Change::base, originIndexes, output);
    long previousTime = 0;
    for (Change change : changes) {
      output.writeSigned(change.stamp().editedAtMicros() - previousTime);
      previousTime = change.stamp().editedAtMicros();
    }
    List<ToLongFunction<Stamp>> fields =
        List.of(Stamp::version, Stamp::tokenHolder, Stamp::tokenEpoch);
    for (ToLongFunction<Stamp> field : fields) {
      changes.forEach(change -> output.writeUnsigned(field.applyAsLong(change.stamp())));
    }
  }

  ChangeId getId(int index) {
    return new ChangeId(origins[idOriginIndexes[index]], idCounters[index]);
  }

  ChangeId getBase(int index) {
    return new ChangeId(origins[baseOriginIndexes[index]], baseCounters[index]);
  }

  Stamp getStamp(int index) {
    return new Stamp(
        getId(index), versions[index], times[index], (int) holders[index], epochs[index]);
  }

  /** An origin is written in full at its first use, and a counter relative to its origin's last. */
  private static void encodeIds(
      List<Change> changes,
      Function<Change, ChangeId> getter,
      Map<Long, Integer> originIndexes,
      Encoder output) {
    ChangeId[] ids = new ChangeId[changes.size()];
    int[] indexes = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = getter.apply(changes.get(row));
      int nextIndex = originIndexes.size();
      indexes[row] =
          row > 0 && ids[row].origin() == ids[row - 1].origin()
              ? indexes[row - 1]
              : originIndexes.computeIfAbsent(ids[row].origin(), origin -> nextIndex);
      output.writeUnsigned(indexes[row]);
      if (indexes[row] == nextIndex) {
        output.writeUnsigned(ids[row].origin());
      }
    }
    long[] lastCounters = new long[originIndexes.size()];
    for (int row = 0; row < ids.length; row++) {
      output.writeSigned(ids[row].counter() - lastCounters[indexes[row]]);
      lastCounters[indexes[row]] = ids[row].counter();
    }
  }

  private int[] readOriginIndexes(int count, Decoder input) {
    int[] indexes = new int[count];
    for (int row = 0; row < count; row++) {
      indexes[row] = input.readInt("an origin index", originCount);
      if (indexes[row] == originCount) {
        origins[originCount++] = input.readUnsigned();
      }
    }
    return indexes;
  }

  private long[] readCounters(int[] originIndexes, Decoder input) {
    long[] lastCounters = new long[originCount];
    long[] counters = new long[originIndexes.length];
    for (int row = 0; row < counters.length; row++) {
      lastCounters[originIndexes[row]] += input.readSigned();
      counters[row] = lastCounters[originIndexes[row]];
    }
    return counters;
  }

  private static long[] readTimes(int count, Decoder input) {
    long[] values = new long[count];
    long time = 0;
    for (int index = 0; index < count; index++) {
      time += input.readSigned();
      values[index] = time;
    }
    return values;
  }

  private static long[] readField(int count, String name, long max, Decoder input) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = input.readLong(name, max);
    }
    return values;
  }
}
