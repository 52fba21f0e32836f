package baton.benchmarks.drive;

import baton.server.net.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * The threads of a driver. They use epoll where they can, since the JDK's timers count in
 * milliseconds.
 */
final class EventLoops {
  private EventLoops() {}

  static EventLoopGroup start(int threads, String name) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), Sockets.ioHandler());
  }
}
