package baton.server.http;

import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;

/**
 * Netty's channel for tests runs waiting tasks inside any write that a task makes, and so enters
 * handlers twice at once. This one, like a real event loop, runs one task at a time.
 */
final class InMemoryChannel extends EmbeddedChannel {
  private boolean isRunningTasks;

  InMemoryChannel(ChannelHandler handler) {
    super(handler);
  }

  @Override
  public void runPendingTasks() {
    if (!isRunningTasks) {
      isRunningTasks = true;
      do {
        super.runPendingTasks();
      } while (hasPendingTasks());
      isRunningTasks = false;
    }
  }
}
