package baton.lognode;

import baton.server.net.Address;
import java.util.concurrent.CompletionStage;
import java.util.function.IntFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;

/**
 * Sends Raft's requests to where each node is now. Kafka learns of a new address only from a
 * controller, and cannot elect one at the old addresses once most nodes have moved.
 *
 * @param controllers gives the present address of each node's controller
 */
record ReaddressingChannel(NetworkChannel channel, IntFunction<Address> controllers)
    implements NetworkChannel {
  @Override
  public CompletionStage<RaftResponse.Inbound> send(RaftRequest.Outbound request) {
    Node logged = request.destination();
    if (logged.id() < 0) {
      return channel.send(request); // A bootstrap server is known only by its address.
    }
    Address address = controllers.apply(logged.id());
    Node present = new Node(logged.id(), Utils.getHost(address.toString()), address.port());
    return channel
        .send(
            new RaftRequest.Outbound(
                request.correlationId(), request.data(), present, request.createdTimeMs()))
        .thenApply(
            response ->
                new RaftResponse.Inbound(response.correlationId(), response.data(), logged));
  }

  @Override
  public int newCorrelationId() {
    return channel.newCorrelationId();
  }

  @Override
  public ListenerName listenerName() {
    return channel.listenerName();
  }

  /** Kafka's manager owns the channel beneath, and closes that itself. */
  @Override
  public void close() {}
}
