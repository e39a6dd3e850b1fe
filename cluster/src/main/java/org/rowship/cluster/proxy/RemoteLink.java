package org.rowship.cluster.proxy;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Simulates, in this process, the link between two offices on other hosts. */
public final class RemoteLink implements AutoCloseable {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final SimulatedLink link;

  /**
   * Accepts the child's SOCKS5 connections at {@code listen}, and connects only to {@code parent}.
   */
  public RemoteLink(HostAndPort listen, HostAndPort parent) {
    link =
        new SimulatedLink(
            loops.next(),
            new ProxyConfig.Entry(listen.getPort(), 0, null, LinkConditions.HEALTHY, Map.of()),
            listen.getHost(),
            parent.getHost(),
            Set.of(parent.getPort()));
  }

  public void setConditions(LinkConditions conditions) {
    link.setConditions(conditions, Map.of());
  }

  public LinkTraffic getTraffic() {
    return link.getTraffic();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
