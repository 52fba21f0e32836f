package baton.engine.grid;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.settings.GridShape;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundExchangeTest {
  private static final int ROUNDS = 3;

  /** A row of these is more than a relay will hold. */
  private static final byte[] HEAVY = new byte[300_000];

  private final List<Runnable> pending = new ArrayList<>();
  private final List<RoundExchange> exchanges = new ArrayList<>();
  private int[] roundsDone;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 24, 25, 26, 31, 128, 257, 303, 1000})
  void everyoneHearsFromEveryoneThroughFewNeighbours(int workerCount) {
    roundsDone = new int[workerCount];
    List<Set<Integer>> neighbours = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      int self = worker;
      neighbours.add(new HashSet<>());
      RoundExchange.Sender sender =
          (to, packet) -> {
            neighbours.get(self).add(to);
            pending.add(() -> receive(to, packet));
          };
      exchanges.add(
          new RoundExchange(
              Grid.of(workerCount, GridShape.MAX_WORKERS_WITHOUT_HUBS), self, sender, this::sum));
      pending.add(() -> speakAndListen(self));
    }
    for (Random random = new Random(workerCount); !pending.isEmpty(); ) {
      Collections.swap(pending, random.nextInt(pending.size()), pending.size() - 1);
      pending.removeLast().run();
    }
    assertThat(roundsDone).containsOnly(ROUNDS);
    assertThat(neighbours)
        .allMatch(peers -> peers.size() <= Math.max(2 * Math.sqrt(workerCount), 23));
    assertThat(neighbours.stream().mapToInt(Set::size).sum())
        .isLessThanOrEqualTo((workerCount > 256 ? 3 : 23) * workerCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 24, 31, 257, 303})
  void aMessageSentAtOnceTakesOneHopForEachLegAtMost(int workerCount) {
    Grid grid = Grid.of(workerCount, GridShape.MAX_WORKERS_WITHOUT_HUBS);
    for (int from = 0; from < workerCount; from++) {
      for (int to = 0; to < workerCount; to++) {
        int at = from;
        for (int leg = 0; leg < grid.legCount(); leg++) {
          at = grid.towards(at, to);
        }
        assertThat(at).isEqualTo(to);
      }
    }
  }

  private ByteWriter sum(List<ByteReader> reports) {
    return new ByteWriter().writeInt(reports.stream().mapToInt(ByteReader::readInt).sum());
  }

  private void receive(int worker, byte[] packet) {
    exchanges.get(worker).receive(packet);
    listen(worker);
  }

  private void speakAndListen(int worker) {
    RoundExchange exchange = exchanges.get(worker);
    int count = exchanges.size();
    for (int to = 0; to < count; to++) {
      exchange.to(to).writeInt(worker).writeInt(to + roundsDone[worker]);
      exchange.to(to).writeBytes(worker < 40 && to == count - 1 - worker % 2 ? HEAVY : new byte[0]);
      if (worker % 3 == 0 && (to == worker / 2 || to == worker)) {
        exchange.sendEarly();
      }
    }
    exchange.toEveryone().writeInt(worker).writeInt(roundsDone[worker]).writeBytes(new byte[0]);
    exchange.toSummariser().writeInt(worker + roundsDone[worker]);
    if (worker % 5 == 0) {
      exchange.sendEarly();
    }
    exchange.finishRound(new RoundCounts(1, 2, 4 << (worker % 2), worker, -1));
    listen(worker);
  }

  private void listen(int worker) {
    RoundDelivery delivery = exchanges.get(worker).poll();
    if (delivery == null) {
      return;
    }
    int count = exchanges.size();
    assertThat(delivery.roundCounts())
        .isEqualTo(new RoundCounts(count, 2L * count, count > 1 ? 12 : 4, count - 1, -count));
    assertOneFromEach(delivery.messages(), worker + roundsDone[worker]);
    assertOneFromEach(delivery.broadcasts(), roundsDone[worker]);
    assertThat(delivery.summary().readInt())
        .isEqualTo(count * (count - 1) / 2 + count * roundsDone[worker]);
    if (++roundsDone[worker] < ROUNDS) {
      pending.add(() -> speakAndListen(worker));
    }
  }

  private void assertOneFromEach(List<ByteReader> readers, int content) {
    IntStream.Builder senders = IntStream.builder();
    for (ByteReader in : readers) {
      int sender = in.readInt();
      boolean isRight = in.readInt() == content;
      in.readBytes();
      senders.add(isRight && !in.hasMore() ? sender : -1);
    }
    assertThat(senders.build().sorted().toArray())
        .isEqualTo(IntStream.range(0, exchanges.size()).toArray());
  }
}
