package baton.cli.cluster;

import baton.cli.log.LogNodeSettings;

/** Each node's ports. They do not depend on the worker count, so that it can change. */
record Ports(int first) {
  private static final int BLOCK = 1_000;
  private static final int WORKERS_IN_BLOCK = 490;
  private static final int LOG_OFFSET = 990;

  int http(int worker) {
    return first + (worker < WORKERS_IN_BLOCK ? worker : BLOCK + 2 * (worker - WORKERS_IN_BLOCK));
  }

  int peer(int worker) {
    return http(worker) + (worker < WORKERS_IN_BLOCK ? WORKERS_IN_BLOCK : 1);
  }

  int log(int node) {
    return first + LOG_OFFSET + node * LogNodeSettings.PORT_COUNT;
  }

  int last(int workerCount) {
    return Math.max(first + BLOCK - 1, peer(workerCount - 1));
  }
}
