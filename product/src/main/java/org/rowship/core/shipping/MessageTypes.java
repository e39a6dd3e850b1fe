package org.rowship.core.shipping;

/**
 * The number that precedes each {@link Message}. A peer of format 3 knows those up to 13, and one
 * of format 4 also 20 and 21. The others need format 5. The ranges are 20 to 29 for row subsets, 30
 * to 39 for link encodings and 40 to 49 for routes. 126 and 127 start a {@link FrameStream} frame.
 */
final class MessageTypes {
  static final int HELLO = 1;
  static final int ACKNOWLEDGEMENT = 2;
  static final int PROGRESS = 3;
  static final int SEGMENT = 4;
  static final int CHUNK = 5;
  static final int SNAPSHOT_OFFER = 6;
  static final int SNAPSHOT_REQUEST = 7;
  static final int SNAPSHOT_START = 8;
  static final int ROUTED = 9;
  static final int CHANGED_ORIGINS = 10;
  static final int SHORT_HELLO = 11;
  static final int SNAPSHOT_GROWTH = 12;
  static final int SNAPSHOT_PREFERENCE = 13;
  static final int MARKERS = 14;

  /** Each of these is a subscription, followed by the fields of the message without the prefix. */
  static final int PARTIAL_HELLO = 20;

  static final int PARTIAL_SHORT_HELLO = 21;

  static final int DELTA_BATCH = 30;
  static final int ROW_REQUEST = 31;
  static final int ROW_REPLY = 32;
  static final int COLUMN_MISMATCH = 33;
  static final int PAYLOAD_BLOCK = 34;
  static final int BATCH_PREFERENCE = 35;

  /** An acknowledgement of frames that are not logged yet. */
  static final int ARRIVAL = 39;

  private MessageTypes() {}
}
