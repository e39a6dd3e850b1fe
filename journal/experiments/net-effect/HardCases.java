package org.rowship.core.codec;

import com.github.luben.zstd.*;
import com.google.common.collect.Lists;
import java.io.*;
import java.nio.*;
import java.util.*;
import java.util.function.*;
import org.rowship.core.change.*;
import org.rowship.core.version.*;

/** Bytes a change for generated schemas that differ from the benchmarks'. */
public class HardCases {
  static final long ORIGIN = (3L << 48) + 77;
  static Random random;
  static final String[] WORDS = new String[3000];

  /** Returns the new values of a row, from its previous ones or null. */
  record Case(String name, int tableCount, int rowCount, IntFunction<Object[]> key, BiFunction<Object[], Long, Object[]> update) {}
  record Time(long micros) {}
  record Money(long cents) {}

  static byte[] encode(Object[] values) {
    ByteBuffer b = ByteBuffer.allocate(1 << 14).putInt(values.length);
    for (Object v : values) {
      if (v instanceof Long x) b.putInt(20).putInt(8).putLong(x);
      else if (v instanceof Integer x) b.putInt(23).putInt(4).putInt(x);
      else if (v instanceof Double x) b.putInt(701).putInt(8).putDouble(x);
      else if (v instanceof Time x) b.putInt(1184).putInt(8).putLong(x.micros);
      else if (v instanceof byte[] x) b.putInt(17).putInt(x.length).put(x);
      else if (v instanceof Money x) {
        List<Integer> digits = new ArrayList<>(List.of((int) (x.cents % 100) * 100));
        for (long r = x.cents / 100; r > 0; r /= 10000) digits.add(0, (int) (r % 10000));
        int weight = digits.size() - 2;
        while (!digits.isEmpty() && digits.get(digits.size() - 1) == 0) digits.remove(digits.size() - 1);
        b.putInt(1700).putInt(8 + 2 * digits.size()).putShort((short) digits.size()).putShort((short) weight).putShort((short) 0).putShort((short) 2);
        digits.forEach(d -> b.putShort(d.shortValue()));
      } else { byte[] x = v.toString().getBytes(); b.putInt(25).putInt(x.length).put(x); }
    }
    return Arrays.copyOf(b.array(), b.position());
  }

  static String word() { return WORDS[(int) Math.pow(WORDS.length, random.nextDouble()) - 1]; }
  static byte[] blob(int n) { byte[] b = new byte[n]; random.nextBytes(b); return b; }

  static Object[] rewriteDocument(Object[] old, long time) {
    Map<String, String> document = new TreeMap<>();
    if (old == null) for (int i = 0; i < 70; i++) document.put("\"" + WORDS[i] + "\"", word() + " " + word() + random.nextInt(1000));
    else ((Map<?, ?>) old[0]).forEach((k, v) -> document.put((String) k, (String) v));
    document.put("\"" + WORDS[random.nextInt(70)] + "\"", word() + " " + word() + random.nextInt(1000));
    return new Object[] {document, new Time(time)};
  }

  static final List<Case> CASES = List.of(
    new Case("positions of 500 vehicles", 1, 500, i -> new Object[] {(long) i}, (o, t) -> o == null
      ? new Object[] {45 + random.nextDouble(), 14 + random.nextDouble(), random.nextInt(900000), new Time(t), word()}
      : new Object[] {(Double) o[0] + random.nextGaussian() / 1e4, (Double) o[1] + random.nextGaussian() / 1e4, (Integer) o[2] + random.nextInt(20), new Time(t), o[4]}),
    new Case("totals of 500 accounts", 1, 500, i -> new Object[] {(long) i}, (o, t) -> o == null
      ? new Object[] {(long) random.nextInt(1 << 24), new Money(random.nextInt(1 << 30)), word()}
      : new Object[] {(Long) o[0] + 1, new Money(((Money) o[1]).cents + random.nextInt(5000)), o[2]}),
    new Case("2 kB documents, 50 rows", 1, 50, i -> new Object[] {(long) i}, HardCases::rewriteDocument),
    new Case("2 kB documents, 1,000 rows", 1, 1000, i -> new Object[] {(long) i}, HardCases::rewriteDocument),
    new Case("2 kB documents, 1,000,000 rows", 1, 1000000, i -> new Object[] {(long) i}, HardCases::rewriteDocument),
    new Case("500 random bytes, 10 rows", 1, 10, i -> new Object[] {(long) i}, (o, t) -> new Object[] {blob(500)}),
    new Case("text keys, short texts", 1, 1000000, i -> new Object[] {"DEPOT-" + i % 40, "INV-2027-%07d".formatted(i)}, (o, t) -> new Object[] {word() + " " + word(), word() + "@" + WORDS[random.nextInt(9)] + ".si", new Time(t / 1000 * 1000)}),
    new Case("UUID keys as text", 1, 1000000, i -> new Object[] {UUID.nameUUIDFromBytes(("" + i).getBytes())}, (o, t) -> new Object[] {word(), random.nextInt(100)}),
    new Case("300 tables of 12 columns", 300, 100000, i -> new Object[] {(long) i}, (o, t) -> new Object[] {word(), word() + word(), WORDS[random.nextInt(5)], random.nextInt(10), random.nextInt(100000), (long) random.nextInt(1000), new Money(random.nextInt(100000)), new Money(random.nextInt(10) * 100), new Time(t), new Time(t - random.nextInt(1 << 30)), 0, ""}));

  static List<Change> generate(Case c, int count) {
    Map<RowKey, Change> last = new HashMap<>();
    Map<RowKey, Object[]> values = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    long time = 850_000_000_000_000L;
    for (int i = 0; i < count; i++) {
      int table = (int) Math.pow(c.tableCount + 1, random.nextDouble());
      RowKey key = new RowKey(table * 7_000_003, encode(c.key.apply(random.nextInt(c.rowCount))));
      time += random.nextInt(700);
      Object[] old = values.containsKey(key) ? values.get(key) : c.update.apply(null, 0L);
      Object[] row = c.update.apply(old, time);
      values.put(key, row);
      Change base = last.get(key);
      Change change = new Change(key, table, encode(row), new Stamp(new ChangeId(ORIGIN, i + 2), base == null ? 2 : base.stamp().version() + 1, time, 0, 0), base == null ? new ChangeId(ORIGIN, 1) : base.id())
          .withUnchangedColumns(ColumnMask.findEqualColumns(encode(old), encode(row)));
      last.put(key, change);
      changes.add(change);
    }
    return changes;
  }

  /** Each superseded version gets the values of its run's last, so only the first one costs bytes. */
  static List<Change> elide(List<Change> run) {
    Map<RowKey, Change> last = new HashMap<>();
    Map<RowKey, Long> masks = new HashMap<>();
    run.forEach(c -> { last.put(c.key(), c); masks.merge(c.key(), c.unchangedColumns(), (a, b) -> a & b); });
    Set<RowKey> seen = new HashSet<>();
    return run.stream().map(c -> c.withValues(c.schemaVersionId(), last.get(c.key()).values())
        .withUnchangedColumns(seen.add(c.key()) ? masks.get(c.key()) : (1L << RowImage.getColumnCount(c.values())) - 1)).toList();
  }

  static double measure(List<List<Change>> runs, Function<List<Change>, byte[]> encoder) throws IOException {
    ByteArrayOutputStream sink = new ByteArrayOutputStream();
    try (ZstdOutputStream z = new ZstdOutputStream(sink, Integer.getInteger("level", 7))) {
      z.setWindowLog(Integer.getInteger("window", 17));
      for (List<Change> run : runs) {
        byte[] b = encoder.apply(run);
        int end = 0;
        try { Decoder d = new Decoder(b); for (long k = d.readUnsigned(); k > 0; k--) d.readBytes(); end = d.skip(0); } catch (MalformedDataException e) {}
        z.write(b, 0, end); z.flush(); z.write(b, end, b.length - end); z.flush();
      }
    }
    return (double) sink.size() / runs.stream().mapToInt(List::size).sum();
  }

  static Function<List<Change>, byte[]> createWriter(boolean isFresh) {
    LinkChangeCodec codec = new LinkChangeCodec();
    return run -> { Encoder out = new Encoder(); (isFresh ? new LinkChangeCodec() : codec).write(run, out); return out.toByteArray(); };
  }

  public static void main(String[] args) throws IOException {
    random = new Random(1);
    Arrays.setAll(WORDS, i -> { StringBuilder s = new StringBuilder(); for (int n = 2 + random.nextInt(3); n > 0; n--) s.append("bcdklmnprstvz".charAt(random.nextInt(13))).append("aeiou".charAt(random.nextInt(5))); return s.toString(); });
    System.out.println("case | 0.3.0 | masked columns and zstd | codec | fresh codec for each run | codec, elided");
    for (Case c : CASES) {
      List<Change> changes = generate(c, c.name.contains("kB") ? 20000 : 60000);
      List<List<Change>> runs = Lists.partition(changes, (int) (BlockCodec.TARGET_BYTES * (long) changes.size() / Change.sumByteCounts(changes)));
      System.out.printf("%s | %.1f | %.1f | %.1f | %.1f | %.1f%n", c.name,
          (double) runs.stream().mapToInt(run -> BlockCodec.encode(run.stream().map(x -> x.withUnchangedColumns(0)).toList()).length).sum() / changes.size(),
          measure(runs, run -> { byte[] b = Compression.decompress(BlockCodec.encode(run.stream().map(x -> x.withValues(x.schemaVersionId(), ColumnMask.clearColumns(x.values(), x.unchangedColumns()))).toList()), 1 << 24).getBuffer(); return com.google.common.primitives.Bytes.concat(new byte[1], b); }),
          measure(runs, createWriter(false)), measure(runs, createWriter(true)), measure(runs.stream().map(HardCases::elide).toList(), createWriter(false)));
    }
  }
}
