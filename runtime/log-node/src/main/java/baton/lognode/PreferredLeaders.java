package baton.lognode;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.Replicas;

/**
 * Hands each stream back to its first replica, in the place of Kafka's own balancing. That would
 * also choose a broker which copies every record but cannot be called, and the stream would stall
 * until the next of the {@link Handovers}.
 */
record PreferredLeaders(RunningKafka kafka, Peers peers) {
  private static final int CONNECT_MILLIS = 500;

  void restore() throws InterruptedException, ExecutionException {
    if (!kafka.isActiveController()) {
      return;
    }
    Map<Integer, Boolean> isCallable = new HashMap<>();
    for (TopicImage topic : kafka.image().topics().topicsById().values()) {
      List<Integer> due = new ArrayList<>();
      topic
          .partitions()
          .forEach(
              (number, partition) -> {
                int first = partition.preferredReplica();
                if (first != partition.leader
                    && Replicas.contains(partition.isr, first)
                    && isCallable.computeIfAbsent(first, this::canCall)) {
                  due.add(number);
                }
              });
      if (!due.isEmpty()) {
        kafka.electPreferredLeaders(topic.name(), due);
      }
    }
  }

  private boolean canCall(int node) {
    try (Socket socket = new Socket()) {
      socket.connect(peers.addressOf(node).resolve(), CONNECT_MILLIS);
      return true;
    } catch (IOException unreachable) {
      return false;
    }
  }
}
