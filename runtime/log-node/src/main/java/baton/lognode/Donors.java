package baton.lognode;

import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Mender;
import baton.server.kafka.status.BatchRequest;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PeerRequest;
import baton.server.kafka.status.StatusServer;
import baton.server.kafka.status.StreamId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries records between the nodes for a {@link Mender}, whether or not Kafka runs on them. */
record Donors(Peers peers, KafkaFolder folder) {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int ATTEMPTS = 5;

  /** A peer that was heard a moment ago has failed, so the nodes must be heard again. */
  static final class Unreachable extends IOException {
    private static final long serialVersionUID = 1;

    Unreachable(String message, IOException cause) {
      super(message, cause);
    }
  }

  /** The other nodes that have some of that stream. */
  List<Mender.Donor> of(StreamId stream, List<NodeStatus> nodes) {
    List<Mender.Donor> donors = new ArrayList<>();
    for (int node : peers.settings().others()) {
      Replica copy = nodes.get(node).holdings().of(stream);
      if (copy.endOffset() > 0 || nodes.get(node).holdings().isMending()) {
        donors.add(
            new Mender.Donor(
                copy.firstOffset(),
                copy.epoch(),
                offset -> ask(node, new BatchRequest(stream, offset))));
      }
    }
    return donors;
  }

  byte[] answer(BatchRequest request) {
    try {
      return folder.batchesFrom(request.stream(), request.offset());
    } catch (IOException trimmedOrUnreadable) {
      LOG.warn("Cannot read what a peer asks for: {}", trimmedOrUnreadable.toString());
      return new byte[0];
    }
  }

  byte[] ask(int node, PeerRequest request) throws Unreachable {
    for (int attempt = 1; ; attempt++) {
      try {
        return StatusServer.request(peers.statusServer(node), peers.tls(), request, TIMEOUT_MILLIS);
      } catch (IOException failure) {
        if (attempt == ATTEMPTS) {
          throw new Unreachable("Log node " + node + " gives no records: " + failure, failure);
        }
      }
    }
  }
}
