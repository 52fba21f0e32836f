package baton.cli.cluster;

import baton.server.kafka.status.LogNodePorts;
import baton.server.net.PeerIdentity;

/** Each node's ports. They do not depend on the worker count, so that it can change. */
record NodePorts(int first) {
  private static final int BLOCK = 1_000;
  private static final int WORKERS_IN_BLOCK = 330;
  private static final int WORKER_PORTS = 1 + PeerIdentity.PORT_COUNT;
  private static final int LOG_OFFSET = 990;

  int http(int worker) {
    return worker < WORKERS_IN_BLOCK
        ? first + worker
        : first + BLOCK + WORKER_PORTS * (worker - WORKERS_IN_BLOCK);
  }

  int peer(int worker) {
    return worker < WORKERS_IN_BLOCK
        ? first + WORKERS_IN_BLOCK + PeerIdentity.PORT_COUNT * worker
        : http(worker) + 1;
  }

  int log(int node) {
    return first + LOG_OFFSET + node * LogNodePorts.COUNT;
  }

  int last(int workerCount) {
    return Math.max(first + BLOCK - 1, peer(workerCount - 1) + PeerIdentity.PORT_COUNT - 1);
  }
}
