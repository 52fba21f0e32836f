package baton.server.kafka;

import java.util.List;

/**
 * The brokers that hold one stream.
 *
 * @param leader -1 if there is none
 * @param order all of them, the preferred leader first
 */
record Replicas(int stream, int leader, List<Integer> order, List<Integer> inSync) {}
