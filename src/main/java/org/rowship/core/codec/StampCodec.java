package org.rowship.core.codec;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.rowship.core.change.Change;
import org.rowship.core.change.Stamp;
import org.rowship.core.knowledge.ChangeId;
import org.rowship.core.topology.Office;

/**
 * Encodes the stamps and bases of a list of changes by field, as differences where they are small.
 */
final class StampCodec {
  private StampCodec() {}

  /** The stamp and the base of each change. */
  record Decoded(Stamp[] stamps, ChangeId[] bases) {}

  static void encode(List<Change> changes, Encoder output) {
    Map<Long, Integer> originIndexes = new HashMap<>();
    encodeIds(changes.stream().map(Change::id).toArray(ChangeId[]::new), originIndexes, output);
    encodeIds(changes.stream().map(Change::base).toArray(ChangeId[]::new), originIndexes, output);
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

  static Decoded decode(int count, Decoder input) {
    OriginTable origins = new OriginTable(count * 2);
    ChangeId[] ids = decodeIds(count, origins, input);
    ChangeId[] bases = decodeIds(count, origins, input);
    long[] times = new long[count];
    for (int index = 0; index < count; index++) {
      times[index] = input.readSigned() + (index == 0 ? 0 : times[index - 1]);
    }
    long[] versions = decodeField(count, "a version", Long.MAX_VALUE, input);
    long[] holders = decodeField(count, "a token holder", Office.MAX_ID, input);
    long[] epochs = decodeField(count, "a token epoch", Long.MAX_VALUE, input);
    Stamp[] stamps = new Stamp[count];
    for (int index = 0; index < count; index++) {
      stamps[index] =
          new Stamp(ids[index], versions[index], times[index], (int) holders[index], epochs[index]);
    }
    return new Decoded(stamps, bases);
  }

  /** An origin is written in full at its first use, and a counter relative to its origin's last. */
  private static void encodeIds(ChangeId[] ids, Map<Long, Integer> originIndexes, Encoder output) {
    int[] indexes = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      int nextIndex = originIndexes.size();
      indexes[row] = originIndexes.computeIfAbsent(ids[row].origin(), origin -> nextIndex);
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

  private static ChangeId[] decodeIds(int count, OriginTable table, Decoder input) {
    int[] indexes = new int[count];
    for (int row = 0; row < count; row++) {
      indexes[row] = input.readInt("an origin index", table.size);
      if (indexes[row] == table.size) {
        table.origins[table.size++] = input.readUnsigned();
      }
    }
    long[] lastCounters = new long[table.size];
    ChangeId[] ids = new ChangeId[count];
    for (int row = 0; row < count; row++) {
      lastCounters[indexes[row]] += input.readSigned();
      ids[row] = new ChangeId(table.origins[indexes[row]], lastCounters[indexes[row]]);
    }
    return ids;
  }

  private static long[] decodeField(int count, String name, long max, Decoder input) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = input.readLong(name, max);
    }
    return values;
  }

  private static final class OriginTable {
    final long[] origins;
    int size;

    OriginTable(int capacity) {
      origins = new long[capacity];
    }
  }
}
