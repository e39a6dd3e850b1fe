package org.rowship.platform.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;

/**
 * Measures silence on the raw bytes below TLS, so that a frame that takes a minute to arrive is not
 * an outage. Uses only the monotonic clock.
 */
final class Liveness extends ChannelInboundHandlerAdapter {
  private long lastReadNanos = System.nanoTime();
  private boolean hasReadBytes;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadNanos = System.nanoTime();
    hasReadBytes = true;
    context.fireChannelRead(message);
  }

  boolean hasReadBytes() {
    return hasReadBytes;
  }

  boolean isSilentFor(Duration duration) {
    return System.nanoTime() - lastReadNanos >= duration.toNanos();
  }
}
