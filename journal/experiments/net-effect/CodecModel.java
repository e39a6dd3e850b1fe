package org.rowship.core.codec;

import com.github.luben.zstd.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import org.rowship.core.change.*;
import org.rowship.core.segment.*;
import org.rowship.core.version.*;

/** Bytes and CPU time a change with LinkChangeCodec, from lines of "channel|hex segment". */
public class CodecModel {
  static Map<ChangeId, Change> all = new HashMap<>();

  static long computeMask(Change c, ChangeId baseId) {
    if (c.isDelete() || baseId.equals(ChangeId.NONE)) return 0;
    Change base = all.get(baseId);
    byte[][] cells = NetEffectModel.split(c.values());
    byte[][] old = base == null || base.isDelete() ? null : NetEffectModel.split(base.values());
    long mask = 0;
    for (int i = 0; i < cells.length; i++) if (old != null ? Arrays.equals(old[i], cells[i]) : !NetEffectModel.isChanged(c, cells, i)) mask |= 1L << i;
    return mask;
  }

  static List<Change> prepare(List<Change> run, boolean deltas, boolean elides) {
    Map<RowKey, Change> last = new HashMap<>();
    run.forEach(c -> last.put(c.key(), c));
    Set<RowKey> seen = new HashSet<>();
    List<Change> out = new ArrayList<>();
    for (Change c : run) {
      Change end = last.get(c.key());
      boolean isRepeat = !seen.add(c.key());
      if (elides && !c.isDelete() && !end.isDelete()) {
        c = c.withValues(c.schemaVersionId(), end.values());
        if (isRepeat) { out.add(c.withUnchangedColumns((1L << RowImage.getColumnCount(c.values())) - 1)); continue; }
      }
      out.add(c.withUnchangedColumns(deltas || isRepeat ? computeMask(c, c.base()) : 0));
    }
    return out;
  }

  static String measure(List<List<Change>> runs) throws IOException {
    long n = runs.stream().mapToLong(List::size).sum(), code = 0, writeNanos = 0, readNanos = 0;
    ByteArrayOutputStream joined = new ByteArrayOutputStream(), split = new ByteArrayOutputStream();
    LinkChangeCodec writer = new LinkChangeCodec(), reader = new LinkChangeCodec();
    try (ZstdOutputStream z = new ZstdOutputStream(joined, 6); ZstdOutputStream y = new ZstdOutputStream(split, 6)) {
      z.setWindowLog(20); y.setWindowLog(20);
      for (List<Change> run : runs) {
        Encoder out = new Encoder();
        long t0 = System.nanoTime();
        writer.write(run, out);
        long t1 = System.nanoTime();
        byte[] b = out.toByteArray();
        List<Change> read = reader.read(new Decoder(b));
        readNanos += System.nanoTime() - t1; writeNanos += t1 - t0;
        for (int i = 0; i < run.size(); i++) if (!read.get(i).stamp().equals(run.get(i).stamp()) || !read.get(i).key().equals(run.get(i).key())) throw new AssertionError();
        z.write(b); z.flush();
        Decoder d = new Decoder(b);
        for (long k = d.readUnsigned(); k > 0; k--) d.readBytes();
        int end = d.skip(0);
        y.write(b, 0, end); y.flush(); code += b.length - end;
      }
    }
    return "%.1f (split %.1f + %.1f; %.1f/%.1f us)".formatted((double) joined.size() / n, (double) code / n, (double) split.size() / n, writeNanos / 1e3 / n, readNanos / 1e3 / n);
  }

  public static void main(String[] args) throws IOException {
    List<Change> backlog = new ArrayList<>(), live = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      List<Change> changes = Segment.decode(new Decoder(HexFormat.of().parseHex(line.substring(line.indexOf('|') + 1)))).decodeBlock();
      changes.forEach(c -> all.put(c.id(), c));
      if (!line.startsWith(args[1] + "|")) continue;
      boolean isBacklog = changes.size() >= 90 || changes.stream().anyMatch(c -> c.values() != null && new String(c.values()).contains("battery"));
      (isBacklog ? backlog : live).addAll(changes);
    }
    for (List<Change> changes : List.of(backlog, live)) for (int size : changes == live ? new int[] {24, 600} : new int[] {600, 3000}) {
      for (boolean deltas : new boolean[] {false, true}) {
        System.out.printf("%s run %4d deltas %5s:", changes == live ? "live   " : "backlog", size, deltas);
        for (boolean elides : new boolean[] {false, true})
          System.out.printf(" %s %s", elides ? "elided" : "lossless", measure(com.google.common.collect.Lists.partition(changes, size).stream().map(r -> prepare(r, deltas, elides)).toList()));
        System.out.println();
      }
    }
  }
}
