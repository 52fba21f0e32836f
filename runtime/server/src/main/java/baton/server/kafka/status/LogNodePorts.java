package baton.server.kafka.status;

import baton.server.net.Address;

/** A log node listens on consecutive ports: for workers, for Kafka's controller and for status. */
public final class LogNodePorts {
  public static final int COUNT = 3;

  private LogNodePorts() {}

  public static Address controller(Address node) {
    return node.plusPorts(1);
  }

  public static Address status(Address node) {
    return node.plusPorts(2);
  }
}
