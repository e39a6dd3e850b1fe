package org.rowship.core.shipping;

import com.github.luben.zstd.ZstdCompressCtx;
import org.jspecify.annotations.Nullable;

/** The zstd streams of one direction of a link. journal/thin-links.md compares other settings. */
enum FrameStream {
  /** A larger frame consists mostly of blocks, which are compressed already. */
  FAST(/* frameType= */ 127, /* level= */ 1, /* windowLog= */ 15, /* maxPlainBytes= */ 24 << 10),

  /** Its frames have uncompressed values. It needs format 5. */
  THIN(/* frameType= */ 126, /* level= */ 7, /* windowLog= */ 17, /* maxPlainBytes= */ 4 << 20);

  /** The first byte of a compressed frame. No message has this type. */
  final byte frameType;

  final int maxPlainBytes;
  private final int level;
  private final int windowLog;

  FrameStream(int frameType, int level, int windowLog, int maxPlainBytes) {
    this.frameType = (byte) frameType;
    this.level = level;
    this.windowLog = windowLog;
    this.maxPlainBytes = maxPlainBytes;
  }

  /** Returns null if {@code frame} is not compressed. */
  static @Nullable FrameStream findStream(byte[] frame) {
    byte type = frame.length == 0 ? 0 : frame[0];
    return type == FAST.frameType ? FAST : type == THIN.frameType ? THIN : null;
  }

  ZstdCompressCtx createContext() {
    ZstdCompressCtx context = new ZstdCompressCtx().setLevel(level).setWindowLog(windowLog);
    // The level's own tables would take megabytes for each link.
    return this == FAST ? context : context.setHashLog(windowLog - 2).setChainLog(windowLog - 2);
  }

  /** Returns the zstd magic number, no flags and the window size, for which zstd takes memory. */
  byte[] createHeader() {
    return new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, 0, (byte) ((windowLog - 10) << 3)};
  }
}
