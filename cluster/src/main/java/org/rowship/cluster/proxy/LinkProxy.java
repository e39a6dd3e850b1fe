package org.rowship.cluster.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.rowship.platform.config.Json;

/**
 * The process that simulates a local cluster's links. Each office dials its parent through a SOCKS5
 * port of its own, so the link stays the office's when it moves to another parent.
 */
public final class LinkProxy implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private final Path file;
  private final EventLoopGroup controlLoop = createEventLoops(1);
  private final EventLoopGroup linkLoops =
      createEventLoops(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
  private final Map<String, SimulatedLink> links = new LinkedHashMap<>();
  private final Set<Integer> allowedPorts = ConcurrentHashMap.newKeySet();

  LinkProxy(Path file) throws IOException {
    this.file = file;
    int controlPort = LinkControl.readConfig(file).controlPort();
    reloadConfig();
    new ServerBootstrap()
        .group(controlLoop)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) throws IOException {
                byte[] reply = Json.MAPPER.writeValueAsBytes(reloadConfig());
                channel
                    .writeAndFlush(Unpooled.wrappedBuffer(reply))
                    .addListener(ChannelFutureListener.CLOSE);
              }
            })
        .bind(HOST, controlPort)
        .syncUninterruptibly();
  }

  /** Takes the path of the {@link LinkControl} file. */
  public static void main(String[] arguments) throws InterruptedException {
    try (LinkProxy proxy = new LinkProxy(Path.of(arguments[0]))) {
      proxy.controlLoop.terminationFuture().await();
    } catch (IOException e) {
      System.err.println("the link proxy cannot start: " + e);
      System.exit(1);
    }
  }

  @Override
  public void close() {
    controlLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    linkLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private synchronized Map<String, LinkTraffic> reloadConfig() throws IOException {
    Map<String, LinkTraffic> traffic = new LinkedHashMap<>();
    LinkControl.readConfig(file)
        .links()
        .forEach(
            (name, entry) -> {
              allowedPorts.add(entry.listenPort());
              SimulatedLink link =
                  links.computeIfAbsent(
                      name,
                      unused ->
                          new SimulatedLink(linkLoops.next(), entry, HOST, HOST, allowedPorts));
              link.setConditions(entry.conditions());
              traffic.put(name, link.getTraffic());
            });
    return traffic;
  }

  private static EventLoopGroup createEventLoops(int threadCount) {
    return new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
  }
}
