package baton.lognode;

import static baton.lognode.Leadership.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Walks through every state of a small model of one stream: three brokers, Kafka's rules for
 * elections, and every order of appends, copying, deaths, fencing, harm to disks and restarts.
 */
@Tag("processes")
@Timeout(300)
class LeadershipTest {
  private static final StreamId STREAM = new StreamId("topic", 0);
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private enum Phase {
    DOWN,
    WAITING,
    RUNNING
  }

  /** A record is a digit: the leader epoch in which it was written. */
  private record Node(String log, Phase phase, boolean fenced) {}

  private record World(List<Node> nodes, Leadership stream, int epoch, String acknowledged) {
    World with(int id, Node node) {
      List<Node> changed = new ArrayList<>(nodes);
      changed.set(id, node);
      return new World(changed, stream, epoch, acknowledged);
    }

    /** Only an epoch in which something is written needs a number, which keeps the model finite. */
    World with(Leadership next) {
      int last =
          nodes.stream().flatMapToInt(node -> node.log.chars()).map(c -> c - '0').max().orElse(0);
      int begun = next.leader() == NO_LEADER ? 0 : last + 1;
      return new World(nodes, next, next.leader() == stream.leader() ? epoch : begun, acknowledged);
    }

    boolean leads(int id) {
      return stream.leader() == id && nodes.get(id).phase == Phase.RUNNING;
    }

    boolean isServed() {
      return NODES.stream().anyMatch(this::leads);
    }
  }

  private boolean isChecked = true;
  private int maxRecords = 1;
  private int maxEpoch = 1;

  /** Two records in two epochs make 1.5 million states, which takes a minute. */
  @ParameterizedTest
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  @CsvSource({"2, 1", "1, 2"})
  void nobodyLeadsWithoutARecordThatSomeDiskHasAndSomebodyLeadsInTheEnd(int records, int epochs) {
    maxRecords = records;
    maxEpoch = epochs;
    Set<World> worlds = explore();
    assertThat(worlds.stream().filter(LeadershipTest::leadsWithoutARecord).findAny()).isEmpty();
    assertThat(worlds.stream().filter(world -> !settled(world).isServed()).findAny()).isEmpty();
    assertThat(worlds.size()).isGreaterThan(10_000);
  }

  /** Or the model would prove nothing. */
  @Test
  void kafkaAloneLosesRecordsToAHarmedDisk() {
    isChecked = false;
    assertThat(explore().stream().anyMatch(LeadershipTest::leadsWithoutARecord)).isTrue();
  }

  @Test
  void anEmptyLastKnownLeaderMakesWayForTheLongest() {
    Leadership orphaned = new Leadership(NODES, NO_LEADER, List.of(), List.of(), List.of(0));
    List<Holdings> heard =
        List.of(new Holdings(Map.of(), Set.of(STREAM)), holdings("1"), holdings("11"));
    assertThat(orphaned.corrected(STREAM, answered(heard), Set.of(1)).candidates()).isEmpty();
    assertThat(orphaned.corrected(STREAM, answered(heard), Set.of(1, 2)).leader()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, '', ''", "1, 11, ''", "'', '', ''"})
  void nobodyIsElectedBesideTwoLostCopiesUntilTheOperatorSaysSo(
      String laggard, String second, String third) {
    Leadership orphaned = new Leadership(NODES, NO_LEADER, List.of(), List.of(), List.of());
    Holdings bystander = new Holdings(Map.of(), Set.of(), 0, true, true, Set.of(), Map.of());
    List<Holdings> five =
        new ArrayList<>(
            List.of(
                holdings(laggard), replacement(second), replacement(third), bystander, bystander));
    Set<Integer> active = Set.of(0, 1, 2, 3, 4);
    assertThat(orphaned.corrected(STREAM, answered(five), active)).isEqualTo(orphaned);

    five.set(
        0, new Holdings(five.getFirst().replicas(), Set.of(), 0, true, true, Set.of(), Map.of()));
    assertThat(orphaned.corrected(STREAM, answered(five), active).leader())
        .isEqualTo(second.length() > laggard.length() ? 1 : 0);
  }

  @Test
  void lostDisksThatNeverHeldAStreamDoNotHoldItUp() {
    Leadership orphaned = new Leadership(NODES, NO_LEADER, List.of(), List.of(), List.of());
    List<Holdings> five =
        List.of(holdings("1"), holdings("11"), replacement(""), Holdings.NONE, Holdings.NONE);
    assertThat(orphaned.corrected(STREAM, answered(five), Set.of(0, 1, 2)).leader()).isOne();
  }

  @Test
  void nobodyIsElectedUntilEveryReplicaHasBeenHeard() {
    Leadership orphaned = new Leadership(NODES, NO_LEADER, List.of(), List.of(), List.of());
    List<Optional<Holdings>> answers =
        List.of(Optional.of(holdings("1")), Optional.of(holdings("1")), Optional.empty());
    assertThat(orphaned.corrected(STREAM, answers, Set.of(0, 1))).isEqualTo(orphaned);
  }

  @Test
  void aCompleteReplicaThatKafkaHasPassedOverIsElected() {
    List<Holdings> heard = List.of(holdings("1"), holdings("11"), holdings("11"));
    Leadership inSync = new Leadership(NODES, NO_LEADER, List.of(1), List.of(2), List.of(1));
    Leadership eligible = new Leadership(NODES, NO_LEADER, List.of(), List.of(1, 2), List.of(2));
    for (Leadership stream : List.of(inSync, eligible)) {
      assertThat(stream.corrected(STREAM, answered(heard), Set.of(0))).isEqualTo(stream);
      assertThat(stream.corrected(STREAM, answered(heard), Set.of(0, 1)))
          .isEqualTo(new Leadership(NODES, 1, List.of(1), List.of(2), List.of()));
    }
  }

  /** In docs/guarantees.md. */
  @Test
  void knownIssueTheOnlyCandidateDiesAfterABlackoutThoughAnotherCopyWasAsLong() {
    Leadership stream = new Leadership(NODES, NO_LEADER, List.of(), List.of(0), List.of());
    List<Holdings> all = List.of(holdings("11"), holdings("11"), holdings("1"));
    List<Optional<Holdings>> rest =
        List.of(Optional.empty(), Optional.of(all.get(1)), Optional.of(all.get(2)));
    Leadership later =
        stream.corrected(STREAM, answered(all), Set.of()).corrected(STREAM, rest, Set.of(1, 2));
    assertThatThrownBy(() -> assertThat(later.leader()).isEqualTo(1))
        .isInstanceOf(AssertionError.class);
  }

  private static boolean leadsWithoutARecord(World world) {
    return NODES.stream()
        .anyMatch(id -> world.leads(id) && !world.nodes.get(id).log.startsWith(world.acknowledged));
  }

  private Set<World> explore() {
    Node fresh = new Node("", Phase.RUNNING, false);
    Leadership stream = new Leadership(NODES, 0, NODES, List.of(), List.of());
    World first = new World(List.of(fresh, fresh, fresh), stream, 1, "");
    Set<World> seen = new HashSet<>(Set.of(first));
    for (Deque<World> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
      World world = open.remove();
      if (leadsWithoutARecord(world)) {
        break;
      }
      List<World> next = new ArrayList<>(List.of(corrected(world)));
      for (int id : NODES) {
        addAppends(world, id, next);
        addFaults(world, id, next);
        next.addAll(recoveries(world, id));
      }
      next.stream().filter(seen::add).forEach(open::add);
    }
    return seen;
  }

  /** What comes of it once the faults end. */
  private World settled(World world) {
    for (int round = 0; round < 8 && !world.isServed(); round++) {
      for (int id : NODES) {
        world = world.nodes.get(id).phase == Phase.RUNNING ? world : fenced(world, id);
        List<World> next = recoveries(world, id);
        world = corrected(next.isEmpty() ? world : next.getLast());
      }
    }
    return world;
  }

  private void addAppends(World world, int id, List<World> next) {
    if (!world.isServed()) {
      return;
    }
    Leadership stream = world.stream;
    Node node = world.nodes.get(id);
    String log = world.nodes.get(stream.leader()).log;
    if (id == stream.leader()) {
      if (log.length() < maxRecords && world.epoch <= maxEpoch) {
        next.add(world.with(id, new Node(log + world.epoch, node.phase, node.fenced)));
      }
      // A leader acknowledges only what it was sent itself.
      if (log.endsWith("" + world.epoch)
          && stream.inSync().size() >= 2
          && stream.inSync().stream().map(world.nodes::get).allMatch(n -> n.log.equals(log))
          && stream.inSync().stream().allMatch(n -> world.nodes.get(n).phase == Phase.RUNNING)) {
        next.add(new World(world.nodes, stream, world.epoch, log));
      }
      return;
    }
    next.add(world.with(withInSync(stream, without(stream.inSync(), id))));
    if (node.phase == Phase.RUNNING) {
      next.add(world.with(id, new Node(log, node.phase, node.fenced)));
      if (node.log.equals(log) && !node.fenced) {
        next.add(
            world.with(withInSync(stream, select(n -> n == id || stream.inSync().contains(n)))));
      }
    }
  }

  private static void addFaults(World world, int id, List<World> next) {
    Node node = world.nodes.get(id);
    next.add(world.with(id, new Node(node.log, Phase.DOWN, node.fenced)));
    next.add(fenced(world, id));
    if (node.phase == Phase.DOWN) {
      // An empty disk, an old one and one that is cut off at damage all have a beginning of it.
      for (int length = 0; length < node.log.length(); length++) {
        World harmed =
            world.with(id, new Node(node.log.substring(0, length), node.phase, node.fenced));
        if (harmed.nodes.stream().anyMatch(each -> each.log.startsWith(world.acknowledged))) {
          next.add(harmed);
        }
      }
    }
  }

  private List<World> recoveries(World world, int id) {
    Node node = world.nodes.get(id);
    if (node.phase == Phase.DOWN) {
      return List.of(world.with(id, new Node(node.log, Phase.WAITING, node.fenced)));
    }
    if (node.phase == Phase.RUNNING) {
      return List.of(elected(world.with(id, new Node(node.log, node.phase, false))));
    }
    // Kafka lets a broker register once its last session has ended. It may count as unclean.
    Leadership stream = world.stream;
    boolean isHeldBack =
        world.nodes.stream().anyMatch(each -> each.phase == Phase.DOWN)
            || (!said(world, id).behind().isEmpty() && stream.candidates().contains(id));
    if (!node.fenced || (isChecked && isHeldBack)) {
      return List.of();
    }
    World clean = world.with(id, new Node(node.log, Phase.RUNNING, true));
    List<Integer> eligible = without(stream.eligible(), id);
    return List.of(
        clean,
        clean.with(
            new Leadership(NODES, stream.leader(), stream.inSync(), eligible, stream.lastKnown())));
  }

  private World corrected(World world) {
    List<Optional<Holdings>> answers =
        NODES.stream()
            .map(
                id ->
                    Optional.of(said(world, id))
                        .filter(_ -> world.nodes.get(id).phase != Phase.DOWN))
            .toList();
    Set<Integer> active =
        NODES.stream().filter(id -> !world.nodes.get(id).fenced).collect(Collectors.toSet());
    return isChecked ? world.with(world.stream.corrected(STREAM, answers, active)) : world;
  }

  private static List<Optional<Holdings>> answered(List<Holdings> nodes) {
    return nodes.stream().map(Optional::of).toList();
  }

  private static Holdings said(World world, int id) {
    List<Holdings> all =
        world.nodes.stream()
            .map(node -> node.phase == Phase.DOWN ? Holdings.NONE : holdings(node.log))
            .toList();
    return world.nodes.get(id).phase == Phase.WAITING
        ? new Holdings(all.get(id).replicas(), new ReplicaCheck(all).behind(id), 0, true)
        : all.get(id);
  }

  private static Holdings holdings(String log) {
    int epoch = log.isEmpty() ? 0 : log.charAt(log.length() - 1) - '0';
    return new Holdings(Map.of(STREAM, new Replica(0, 0, epoch, log.length())), Set.of(), 0, true);
  }

  /** A new disk, which has copied that much. */
  private static Holdings replacement(String log) {
    return new Holdings(holdings(log).replicas(), Set.of());
  }

  private static World fenced(World world, int id) {
    Node node = world.nodes.get(id);
    Leadership stream = withInSync(world.stream, without(world.stream.inSync(), id));
    if (stream.leader() == id) {
      List<Integer> last = stream.inSync().isEmpty() ? List.of(id) : List.of();
      stream = new Leadership(NODES, NO_LEADER, stream.inSync(), stream.eligible(), last);
    }
    return elected(world.with(id, new Node(node.log, node.phase, true)).with(stream));
  }

  private static World elected(World world) {
    Leadership stream = world.stream;
    List<Integer> pool =
        Stream.of(stream.inSync(), stream.eligible(), stream.lastKnown())
            .filter(list -> !list.isEmpty())
            .findFirst()
            .orElse(List.of());
    List<Integer> live = select(id -> pool.contains(id) && !world.nodes.get(id).fenced);
    if (stream.leader() != NO_LEADER || live.isEmpty()) {
      return world;
    }
    int leader = live.getFirst();
    List<Integer> inSync = stream.inSync().isEmpty() ? List.of(leader) : stream.inSync();
    return world.with(
        new Leadership(NODES, leader, inSync, without(stream.eligible(), leader), List.of()));
  }

  /** Those that leave stay eligible if fewer than two remain, since nothing is committed then. */
  private static Leadership withInSync(Leadership stream, List<Integer> inSync) {
    List<Integer> eligible =
        select(
            id ->
                inSync.size() < 2
                    && !inSync.contains(id)
                    && (stream.inSync().contains(id) || stream.eligible().contains(id)));
    return new Leadership(NODES, stream.leader(), inSync, eligible, stream.lastKnown());
  }

  private static List<Integer> without(List<Integer> nodes, int id) {
    return select(node -> node != id && nodes.contains(node));
  }

  private static List<Integer> select(Predicate<Integer> chosen) {
    return IntStream.range(0, 3).boxed().filter(chosen).toList();
  }
}
