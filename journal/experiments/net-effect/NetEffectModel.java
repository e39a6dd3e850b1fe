package org.rowship.core.codec;

import com.github.luben.zstd.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import org.rowship.core.change.*;
import org.rowship.core.segment.*;
import org.rowship.core.version.*;

/** Bytes a change for each design of the net effect, from lines of "channel|hex segment". */
public class NetEffectModel {
  enum Design { WHOLE, SAME_COLUMNS, DIFFERENCES, ELIDED, DROPPED }
  static Map<ChangeId, Change> all = new HashMap<>();

  static byte[][] split(byte[] image) {
    byte[][] cells = new byte[RowImage.getColumnCount(image)][];
    for (int c = 0, o = 4; c < cells.length; c++, o = RowImage.getNextOffset(image, o)) {
      int n = RowImage.getLength(image, o);
      cells[c] = n < 0 ? null : Arrays.copyOfRange(image, o + 8, o + 8 + n);
    }
    return cells;
  }

  /** The seeded row is not in the log, so the workload's statements give its changed columns. */
  static boolean isChanged(Change c, byte[][] cells, int col) {
    if (cells.length == 10) return col == 3 || col == 4 || col == 6 || col == 8 || col == 9;
    if (cells.length < 15) return true;
    String s = cells[col] == null ? "" : new String(cells[col]);
    if (s.contains("contact") || s.matches("out for delivery|delivered|rerouted|picked up|in transit|at depot")) return true;
    return col == 8 || (col == cells.length - 1 && cells[col] != null) || (cells[col] != null && col == REVISION && cells[cells.length-1] == null);
  }
  static int REVISION = 9;

  static void writeCells(List<byte[]> cells, Encoder out) {
    int max = 0;
    for (byte[] v : cells) if (v != null) max = Math.max(max, v.length);
    if (max > 16) { for (byte[] v : cells) if (v != null) out.writeRaw(v, 0, v.length); return; }
    for (int i = 0; i < max; i++) for (byte[] v : cells) if (v != null && v.length > i) out.writeRaw(v, i, 1);
  }

  static byte[] encode(List<Change> run, Design d, boolean deltas) {
    Map<RowKey, Change> last = new HashMap<>();
    Map<RowKey, Change> first = new HashMap<>();
    for (Change c : run) { last.put(c.key(), c); first.putIfAbsent(c.key(), c); }
    if (d == Design.DROPPED) run = run.stream().filter(c -> last.get(c.key()) == c).map(c -> c.withBase(first.get(c.key()).base())).toList();
    Encoder out = new Encoder();
    Map<RowKey, Integer> previous = new HashMap<>();
    Map<String, List<byte[]>> columns = new TreeMap<>();
    Map<String, Encoder> lengths = new TreeMap<>();
    Map<Integer, List<byte[]>> keys = new TreeMap<>();
    Map<Integer, List<RowKey>> recent = new HashMap<>();
    List<Change> stamps = new ArrayList<>();
    Encoder refs = new Encoder();
    ChangeId lastBase = ChangeId.NONE;
    for (int i = 0; i < run.size(); i++) {
      Change c = run.get(i);
      Integer p = previous.put(c.key(), i);
      int t = c.key().tableId();
      boolean chained = d != Design.WHOLE && p != null && run.get(p).id().equals(c.base());
      out.writeUnsigned(t * 4 + (c.isDelete() ? 1 : 0) + (chained ? 2 : 0));
      List<RowKey> r = recent.computeIfAbsent(t, x -> new ArrayList<>());
      if (chained) {
        int at = r.lastIndexOf(c.key()); refs.writeUnsigned(r.size() - 1 - at); r.remove(at);
        Stamp s = c.stamp();
        stamps.add(c.withBase(lastBase).withStamp(new Stamp(s.id(), 1, s.editedAtMicros(), 0, 0)));
      } else { keys.computeIfAbsent(t, x -> new ArrayList<>()).add(c.key().image()); stamps.add(c); lastBase = c.base(); }
      r.add(c.key());
      if (c.isDelete() || (d == Design.ELIDED && last.get(c.key()) != c)) continue;
      byte[][] cells = split(c.values());
      boolean inRun = chained && (d == Design.SAME_COLUMNS || d == Design.DIFFERENCES);
      Change from = d == Design.ELIDED ? first.get(c.key()) : c;
      Change base = all.get(from.base());
      byte[][] old = base == null || base.isDelete() ? null : split(base.values());
      for (int col = 0; col < cells.length; col++) {
        byte[] v = cells[col];
        boolean isDelta = inRun || (deltas && !from.base().equals(ChangeId.NONE));
        String name = t + "." + col + (isDelta ? "d" : "");
        Encoder len = lengths.computeIfAbsent(name, x -> new Encoder());
        if (isDelta && (old != null ? Arrays.equals(old[col], v) : !isChanged(c, cells, col))) { len.writeUnsigned(0); continue; }
        len.writeUnsigned(v == null ? 1 : v.length + 2);
        if (inRun && d == Design.DIFFERENCES && v != null && old[col] != null && v.length == old[col].length && v.length <= 16 && !Character.isLetter(v[0]&0xff | (v.length==8&&v[0]==0x40?0:0))) {
          byte[] x = new byte[v.length]; int borrow = 0;
          for (int k = v.length - 1; k >= 0; k--) { int e = (v[k] & 255) - (old[col][k] & 255) - borrow; x[k] = (byte) e; borrow = e < 0 ? 1 : 0; }
          v = x; name += "x";
        }
        columns.computeIfAbsent(name, x -> new ArrayList<>()).add(v);
      }
    }
    out.writeRaw(refs.getBuffer(), 0, refs.getSize());
    StampFields.encode(stamps, out);
    keys.values().forEach(k -> ImageColumns.encode(k, out));
    lengths.values().forEach(e -> out.writeRaw(e.getBuffer(), 0, e.getSize()));
    columns.values().forEach(v -> writeCells(v, out));
    return out.toByteArray();
  }

  static double measure(List<List<Change>> runs, Design d, boolean deltas, int level) throws IOException {
    ByteArrayOutputStream sink = new ByteArrayOutputStream();
    long n = 0;
    try (ZstdOutputStream z = new ZstdOutputStream(sink, level)) {
      z.setWindowLog(20);
      for (List<Change> run : runs) {
        byte[] b = encode(run, d, deltas);
        for (int o = 0; o < b.length; o += 4096) { z.write(b, o, Math.min(4096, b.length - o)); z.flush(); }
        n += run.size();
      }
    }
    return (double) sink.size() / n;
  }

  public static void main(String[] args) throws IOException {
    List<Change> backlog = new ArrayList<>(), live = new ArrayList<>();
    long bytes = 0;
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      byte[] raw = HexFormat.of().parseHex(line.substring(line.indexOf('|') + 1));
      List<Change> changes = Segment.decode(new Decoder(raw)).decodeBlock();
      changes.forEach(c -> all.put(c.id(), c));
      if (!line.startsWith(args[1] + "|")) continue;
      boolean isBacklog = changes.stream().anyMatch(c -> c.values() != null && new String(c.values()).contains("battery"));
      (isBacklog ? backlog : live).addAll(changes);
      if (isBacklog) bytes += raw.length;
    }
    System.out.printf("backlog %d changes, %.1f logged and %.0f image bytes each; live %d%n", backlog.size(), (double) bytes / backlog.size(), (double) Change.sumByteCounts(backlog) / backlog.size(), live.size());
    for (List<Change> changes : List.of(backlog, live)) for (int size : changes == live ? new int[] {24, 600} : new int[] {24, 600, 3000, 12000}) {
      List<List<Change>> runs = com.google.common.collect.Lists.partition(changes, size);
      for (boolean deltas : new boolean[] {false, true}) {
        System.out.printf("%s run %5d deltas %5s:", changes == live ? "live   " : "backlog", size, deltas);
        for (Design d : Design.values()) System.out.printf(" %s %.1f", d, measure(runs, d, deltas, 6));
        System.out.println();
      }
    }
  }
}
