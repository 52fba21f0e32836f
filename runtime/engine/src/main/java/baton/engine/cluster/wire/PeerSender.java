package baton.engine.cluster.wire;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.DeferredEvents;
import java.util.List;
import java.util.function.Consumer;

/** Sends peer messages, also to this worker itself. */
public final class PeerSender {
  private final ClusterMember self;
  private final DeferredEvents deferred;
  private final Platform platform;
  private final Consumer<PeerMessage> loopback;
  private boolean hasAskedLeader;

  public PeerSender(
      ClusterMember self,
      DeferredEvents deferred,
      Platform platform,
      Consumer<PeerMessage> loopback) {
    this.self = self;
    this.deferred = deferred;
    this.platform = platform;
    this.loopback = loopback;
  }

  /** Whether a {@link PeerMessage.LeaderRequest} was sent since the last call. */
  public boolean takeHasAskedLeader() {
    boolean hasAsked = hasAskedLeader;
    hasAskedLeader = false;
    return hasAsked;
  }

  public void send(ClusterMember to, PeerMessage peerMessage) {
    send(to.address(), peerMessage);
  }

  /** It is encoded only once, since a roster grows with the cluster, as the addressees do. */
  public void sendToOthers(List<ClusterMember> others, PeerMessage.EnterGeneration entry) {
    if (!others.isEmpty()) {
      byte[] bytes = PeerMessage.CODEC.encode(entry);
      others.forEach(other -> platform.send(other.address(), bytes));
    }
  }

  public void send(String address, PeerMessage peerMessage) {
    hasAskedLeader |= peerMessage instanceof PeerMessage.LeaderRequest;
    if (address.equals(self.address())) {
      deferred.add(() -> loopback.accept(peerMessage));
    } else {
      platform.send(address, PeerMessage.CODEC.encode(peerMessage));
    }
  }
}
