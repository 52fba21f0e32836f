package baton.engine.cluster.wire;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.DeferredEvents;
import java.util.function.Consumer;

/** Sends frames, also to this worker itself. */
public final class FrameSender {
  private final ClusterMember self;
  private final DeferredEvents deferred;
  private final Platform platform;
  private final Consumer<WireFrame> loopback;
  private boolean hasAskedLeader;

  public FrameSender(
      ClusterMember self,
      DeferredEvents deferred,
      Platform platform,
      Consumer<WireFrame> loopback) {
    this.self = self;
    this.deferred = deferred;
    this.platform = platform;
    this.loopback = loopback;
  }

  /** Whether a {@link WireFrame.LeaderRequest} was sent since the last call. */
  public boolean takeHasAskedLeader() {
    boolean hasAsked = hasAskedLeader;
    hasAskedLeader = false;
    return hasAsked;
  }

  public void send(ClusterMember to, WireFrame frame) {
    send(to.address(), frame);
  }

  public void send(String address, WireFrame frame) {
    hasAskedLeader |= frame instanceof WireFrame.LeaderRequest;
    if (address.equals(self.address())) {
      deferred.add(() -> loopback.accept(frame));
    } else {
      platform.send(address, WireFrame.CODEC.encode(frame));
    }
  }
}
