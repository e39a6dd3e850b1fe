package org.rowship.core.segment;

/**
 * A point in one lane of an office's log.
 *
 * @param position the log's local counter, which grows by the stored size of each segment
 * @param rowTotal the changes in the lane up to this point
 * @param byteTotal their payload bytes
 */
public record LanePosition(long position, long rowTotal, long byteTotal) {
  public static final LanePosition START = new LanePosition(0, 0, 0);
}
