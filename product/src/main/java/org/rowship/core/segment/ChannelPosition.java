package org.rowship.core.segment;

/**
 * A point in one channel of an office's log.
 *
 * @param position the log's local counter, which grows by the stored size of each segment
 * @param rowTotal the changes in the channel up to this point
 * @param byteTotal their payload bytes
 */
public record ChannelPosition(long position, long rowTotal, long byteTotal) {
  public static final ChannelPosition START = new ChannelPosition(0, 0, 0);

  public ChannelPosition selectLater(ChannelPosition other) {
    return other.position > position ? other : this;
  }
}
