package org.rowship.core.shipping;

/**
 * The number that precedes each {@link Message}. A peer of format 3 knows those up to 13. Format 4
 * assigns 20 to 29 to row subsets, 30 to 39 to link encodings and 40 to 49 to routes. 127 is {@link
 * FrameCompressor#COMPRESSED_FRAME}.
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

  /** Each of these is a subscription, followed by the fields of the message without the prefix. */
  static final int PARTIAL_HELLO = 20;

  static final int PARTIAL_SHORT_HELLO = 21;

  private MessageTypes() {}
}
