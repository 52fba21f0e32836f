package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import baton.engine.cluster.layout.PacketRoutes;
import baton.engine.cluster.wire.Message;
import baton.engine.scheduler.common.ActorContext;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacketRelayTest {
  private static final Message.Packet PLAIN = new Message.Packet(0, new byte[1]);
  private static final Message.Packet URGENT = new Message.Packet(1, new byte[1]);
  private static final long PRICE_NANOS = 200_000;
  private static final int NO_HUBS = Integer.MAX_VALUE;

  private final class Node implements PacketRelay.Receiver {
    final PacketRelay relay;
    final Map<Integer, Queue<byte[]>> bundlesByNeighbour = new TreeMap<>();
    final List<Integer> senders = new ArrayList<>();
    int barrierCount;

    Node(int self, int workerCount, PacketRoutes routes) {
      relay =
          new PacketRelay(
              self,
              workerCount,
              routes,
              kind -> kind == URGENT.kind(),
              (bundle, to) -> {
                sentBytes += bundle.length();
                nodes
                    .get(to)
                    .bundlesByNeighbour
                    .computeIfAbsent(self, _ -> new ArrayDeque<>())
                    .add(bundle.toArray());
              });
    }

    @Override
    public void receive(int from, Message.Packet packet) {
      senders.add(from);
    }

    @Override
    public void barriersArrived(int epoch, int count) {
      barrierCount += count;
      if (epoch > 0) {
        assertThat(senders).as("a barrier follows its sender's packet").contains(epoch - 1);
      }
    }

    boolean isIdle() {
      return relay.waitingCount() == 0
          && bundlesByNeighbour.values().stream().allMatch(Queue::isEmpty);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private List<Node> nodes;
  private long sentBytes;

  @ParameterizedTest
  @CsvSource({"1, true", "100, true", "100, false"})
  void aPacketForAllReachesEachOtherWorkerOnce(int maxWithoutHubs, boolean sparesLeadersRow) {
    for (int count = 1; count <= 50; count++) {
      form(count, new PacketRoutes(count, maxWithoutHubs, sparesLeadersRow));
      nodes.forEach(node -> node.relay.sendToOthers(URGENT));
      settle();

      for (int worker = 0; worker < count; worker++) {
        assertThat(nodes.get(worker).senders.stream().sorted()).isEqualTo(othersThan(worker));
      }
    }
  }

  /** Each worker sends a barrier whose epoch names it, and one that can be added to all others. */
  @ParameterizedTest
  @CsvSource({"1, true", "100, true", "100, false"})
  void everyBarrierIsCountedOnceAndOvertakesNothing(int maxWithoutHubs, boolean sparesLeadersRow) {
    for (int count = 1; count <= 50; count++) {
      form(count, new PacketRoutes(count, maxWithoutHubs, sparesLeadersRow));
      for (int worker = 0; worker < count; worker++) {
        PacketRelay relay = nodes.get(worker).relay;
        othersThan(worker).forEach(to -> relay.send(to, random.nextInt(8) == 0 ? URGENT : PLAIN));
        relay.sendBarrierToOthers(1 + worker);
        relay.sendBarrierToOthers(0);
      }
      settle();

      assertThat(nodes).extracting(node -> node.barrierCount).containsOnly(2 * (count - 1));
    }
  }

  @Test
  void theBarriersOfAThousandWorkersTakeAFewBytesForEach() {
    form(1_000, 256);
    nodes.forEach(node -> node.relay.sendBarrierToOthers(0));
    settle();

    assertThat(nodes).extracting(node -> node.barrierCount).containsOnly(999);
    assertThat(sentBytes).isLessThan(1_000 * 100);
  }

  @Test
  void busyLinksTakeTurnsAndAnUrgentOneHasMore() {
    form(5, NO_HUBS);
    PacketRelay relay = nodes.getFirst().relay;
    for (long nowNanos = 0; nowNanos < 1_000 * PRICE_NANOS; nowNanos += PRICE_NANOS) {
      relay.send(1, URGENT);
      List.of(2, 3, 4).forEach(to -> relay.send(to, PLAIN));
      var _ = relay.flush(nowNanos, PRICE_NANOS);
    }

    assertThat(relay.sentCount())
        .isBetween(1_000L, 1_001 + TurnPacer.MAX_SAVED_NANOS / PRICE_NANOS);
    assertThat(bundlesAt(1)).isGreaterThan(2 * bundlesAt(2));
    assertThat(bundlesAt(2)).isGreaterThan(100).isCloseTo(bundlesAt(4), within(2));
  }

  @Test
  void aPacketOnAQuietLinkLeavesBeforeThoseOfTheBusyOnes() {
    form(5, NO_HUBS);
    PacketRelay relay = nodes.getFirst().relay;
    long nowNanos = 0;
    for (long dueNanos = ActorContext.NEVER;
        dueNanos == ActorContext.NEVER;
        nowNanos += PRICE_NANOS) {
      List.of(1, 2, 3).forEach(to -> relay.send(to, PLAIN));
      dueNanos = relay.flush(nowNanos, PRICE_NANOS);
    }

    relay.send(4, PLAIN);
    var _ = relay.flush(nowNanos, PRICE_NANOS);

    assertThat(bundlesAt(4)).isOne();
    assertThat(relay.waitingCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 36, 121})
  void theLeadersRowPassesNothingOn(int count) {
    PacketRoutes routes = new PacketRoutes(count, NO_HUBS, true);
    for (int from = 0; from < count; from++) {
      for (int to = 0; to < count; to++) {
        int hop = to == from ? to : routes.next(from, to);
        assertThat(hop == to || hop > routes.nearWorkers().getLast()).isTrue();
      }
    }
  }

  @Test
  void oneBusyLinkOfAGridTakesOnlyItsShareOfTheBudget() {
    form(100, NO_HUBS);
    PacketRelay relay = nodes.getFirst().relay;
    long dueNanos = 0;
    for (long nowNanos = 0; nowNanos < 1_000 * PRICE_NANOS; nowNanos += PRICE_NANOS) {
      relay.send(1, PLAIN);
      dueNanos = relay.flush(nowNanos, PRICE_NANOS);
    }

    assertThat(bundlesAt(1)).isEqualTo(100);
    assertThat(dueNanos).isEqualTo(1_000 * PRICE_NANOS);
  }

  @Test
  void anUrgentBundleLeavesEarlyButTakesFromTheSameBudget() {
    form(3, NO_HUBS);
    PacketRelay relay = nodes.getFirst().relay;
    long priceNanos = TurnPacer.MAX_SAVED_NANOS + 10;
    relay.send(1, URGENT);
    relay.send(2, PLAIN);
    relay.flushUrgent(0, priceNanos);
    relay.send(1, URGENT);
    relay.flushUrgent(9, priceNanos);

    assertThat(relay.flush(9, priceNanos)).isEqualTo(10);
    assertThat(bundlesAt(1)).isOne();
    assertThat(relay.sentCount()).isOne();
  }

  private int bundlesAt(int worker) {
    return nodes.get(worker).bundlesByNeighbour.get(0).size();
  }

  private void form(int count, int maxWithoutHubs) {
    form(count, new PacketRoutes(count, maxWithoutHubs, true));
  }

  private void form(int count, PacketRoutes routes) {
    nodes = IntStream.range(0, count).mapToObj(self -> new Node(self, count, routes)).toList();
  }

  private List<Integer> othersThan(int worker) {
    return IntStream.range(0, nodes.size()).filter(other -> other != worker).boxed().toList();
  }

  /** Each link and each worker goes at a random pace. */
  private void settle() {
    while (!nodes.stream().allMatch(Node::isIdle)) {
      for (Node node : nodes) {
        node.bundlesByNeighbour.forEach(
            (neighbour, bundles) -> {
              while (!bundles.isEmpty() && random.nextBoolean()) {
                node.relay.receive(neighbour, ByteSlice.of(bundles.remove()), node);
              }
            });
        node.relay.flushUrgent(0, 0);
        if (random.nextBoolean()) {
          var _ = node.relay.flush(0, 0);
        }
      }
    }
  }
}
