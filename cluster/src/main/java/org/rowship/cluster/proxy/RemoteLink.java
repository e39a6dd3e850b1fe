package org.rowship.cluster.proxy;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Simulates, in this process, the link of an office on another host. */
public final class RemoteLink implements AutoCloseable {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final SimulatedLink link;
  private LinkConditions conditions;

  /**
   * Accepts the child's SOCKS5 connections at {@code listen}, and connects only to the agents of
   * {@code hosts}.
   */
  public RemoteLink(HostAndPort listen, Set<String> hosts, int agentPort, boolean isCut) {
    conditions = getConditions(isCut);
    link =
        new SimulatedLink(
            loops.next(),
            new ProxyConfig.Entry(listen.getPort(), 0, null, conditions, Map.of()),
            listen.getHost(),
            hosts,
            Set.of(agentPort));
  }

  public void setSpeed(int delayMs, double bandwidthMbitS) {
    conditions = conditions.withSpeed(delayMs, bandwidthMbitS);
    link.setConditions(conditions, Map.of());
  }

  public void setCut(boolean isCut) {
    conditions = getConditions(isCut).withSpeed(conditions.delayMs(), conditions.bandwidthMbitS());
    link.setConditions(conditions, Map.of());
  }

  private static LinkConditions getConditions(boolean isCut) {
    return isCut
        ? LinkConditions.HEALTHY.withCut(LinkConditions.Direction.BOTH)
        : LinkConditions.HEALTHY;
  }

  public LinkTraffic getTraffic() {
    return link.getTraffic();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
