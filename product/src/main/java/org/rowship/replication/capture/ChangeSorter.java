package org.rowship.replication.capture;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;

/** An external merge sort of changes. A small input stays in memory. */
final class ChangeSorter implements AutoCloseable {
  /** A change with a number that the comparator may use. */
  record Entry(Change change, long position) {}

  private record Block(long offset, int length) {}

  private static final int RUN_BYTES = 16 << 20;
  private static final int BLOCK_BYTES = 32 << 10;

  /** The heap that an entry takes beside its images. */
  private static final int ENTRY_BYTES = 200;

  private final Comparator<Entry> order;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Iterable<Entry>> runs = new ArrayList<>();
  private long entryBytes;
  private @Nullable FileChannel file;

  ChangeSorter(Comparator<Entry> order) {
    this.order = order;
    runs.add(entries);
  }

  void addChange(Change change, long position) {
    entries.add(new Entry(change, position));
    entryBytes += ENTRY_BYTES + change.getByteCount();
    if (entryBytes > RUN_BYTES) {
      try {
        writeRun();
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot sort a large transaction in the directory java.io.tmpdir", e);
      }
    }
  }

  /** Ends the input. The result can be iterated repeatedly until this object is closed. */
  Iterable<Entry> sortEntries() {
    entries.sort(order);
    return Iterables.mergeSorted(runs, order);
  }

  @Override
  public void close() {
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void writeRun() throws IOException {
    entries.sort(order);
    List<Block> blocks = new ArrayList<>();
    long blockBytes = 0;
    for (int start = 0, end = 1; end <= entries.size(); end++) {
      blockBytes += ENTRY_BYTES + entries.get(end - 1).change.getByteCount();
      if (blockBytes > BLOCK_BYTES || end == entries.size()) {
        blocks.add(writeBlock(entries.subList(start, end)));
        start = end;
        blockBytes = 0;
      }
    }
    runs.add(Iterables.concat(Iterables.transform(blocks, this::readBlock)));
    entries.clear();
    entryBytes = 0;
  }

  private Block writeBlock(List<Entry> block) throws IOException {
    Encoder encoder =
        new Encoder().writeBytes(BlockCodec.encode(block.stream().map(Entry::change).toList()));
    block.forEach(entry -> encoder.writeUnsigned(entry.position));
    byte[] bytes = encoder.toByteArray();
    long offset = getFile().size();
    Channels.newOutputStream(getFile().position(offset)).write(bytes);
    return new Block(offset, bytes.length);
  }

  private List<Entry> readBlock(Block block) {
    try {
      Decoder decoder =
          new Decoder(
              Channels.newInputStream(getFile().position(block.offset)).readNBytes(block.length));
      return BlockCodec.decode(decoder.readBytes()).stream()
          .map(change -> new Entry(change, decoder.readLong("a position", Long.MAX_VALUE)))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The file is unlinked as soon as it is open, so a crash leaves nothing. */
  private FileChannel getFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("rowship-sort", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }
}
