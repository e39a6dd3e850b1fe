package org.rowship.storage.log;

import static java.util.Objects.requireNonNullElse;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.ChannelPosition;

/** One reader's position in one channel. It is not thread-safe. */
public final class ChannelCursor {
  /** The entries of all channels. */
  public interface Source {
    Map<Integer, ChannelPosition> getChannelEnds();

    /** Returns the next entries of a channel. {@code countHint} sizes a database read. */
    List<LogEntry> read(int channel, long afterPosition, int countHint) throws SQLException;

    /** Like {@link #read}, but returns null where that would read the database. */
    default @Nullable List<LogEntry> readCached(int channel, long afterPosition) {
      return null;
    }
  }

  private final Source log;
  private final int channel;
  private final Deque<LogEntry> buffer = new ArrayDeque<>();
  private ChannelPosition position;
  private int countHint = 64;

  public ChannelCursor(Source log, int channel, ChannelPosition position) {
    this.log = log;
    this.channel = channel;
    this.position = position;
  }

  public int getChannel() {
    return channel;
  }

  /** Returns the end of the last entry that was consumed. */
  public ChannelPosition getPosition() {
    return position;
  }

  public ChannelPosition getChannelEnd() {
    return log.getChannelEnds().getOrDefault(channel, ChannelPosition.START);
  }

  /** Returns the payload size of the entries that are not yet consumed. */
  public long getPendingBytes() {
    return getChannelEnd().byteTotal() - position.byteTotal();
  }

  /** Returns the next entry without consuming it, or null at the end of the channel. */
  public @Nullable LogEntry peek() throws SQLException {
    if (buffer.isEmpty() && !isAtEnd()) {
      List<LogEntry> entries = log.read(channel, position.position(), countHint);
      countHint = entries.size() * 4 + 16;
      buffer.addAll(entries);
    }
    return buffer.peek();
  }

  /** Like {@link #peek}, but also returns null if the entry is not in memory. */
  public @Nullable LogEntry peekCached() {
    if (buffer.isEmpty() && !isAtEnd()) {
      buffer.addAll(requireNonNullElse(log.readCached(channel, position.position()), List.of()));
    }
    return buffer.peek();
  }

  public boolean isAtEnd() {
    return position.position() >= getChannelEnd().position();
  }

  /** Consumes the entry that {@link #peek()} or {@link #peekCached()} returned. */
  public void advance() {
    position = buffer.remove().end();
  }

  public void seek(ChannelPosition newPosition) {
    position = newPosition;
    buffer.clear();
  }
}
