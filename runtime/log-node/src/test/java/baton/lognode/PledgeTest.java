package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Walks through a model of three controllers: every order of deaths, old disks, restarts, pledges
 * and late answers. A cut needs no step of its own, since no step is ever forced: any two nodes may
 * decide without the third, and any node may take another for down.
 */
@Tag("processes")
@Timeout(300)
class PledgeTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  private enum Phase {
    DOWN,
    STARTING,
    RUNNING
  }

  /**
   * @param marker the serial in the host's memory, or 0
   */
  private record Node(
      Phase phase, int records, Pledge pledge, Map<Integer, HeldPledge> held, long marker) {
    Node marked(long serial) {
      return new Node(phase, records, pledge, held, serial);
    }

    Node with(Pledge next) {
      return new Node(phase, records, next, held, marker);
    }

    Node with(int count) {
      return new Node(phase, count, pledge, held, marker);
    }

    Node runningWith(Pledge next) {
      return new Node(Phase.RUNNING, records, next, held, marker);
    }

    RaftPosition position() {
      return new RaftPosition(1, records);
    }
  }

  private record Answer(int from, int to, NodeStatus status) {}

  /**
   * @param decided how many records a majority has taken
   * @param late answers that are on their way
   */
  private record World(List<Node> nodes, int decided, List<Answer> late) {
    /** A record's own hash is linear in its many small numbers, so most worlds would collide. */
    @Override
    public int hashCode() {
      long hash = 31L * late.hashCode() + decided;
      for (Node node : nodes) {
        hash = Long.rotateLeft((hash + node.hashCode()) * 0x9E3779B97F4A7C15L, 29);
      }
      return Long.hashCode(hash);
    }

    Node node(int id) {
      return nodes.get(id);
    }

    World with(int id, Node node) {
      List<Node> changed = new ArrayList<>(nodes);
      changed.set(id, node);
      return new World(List.copyOf(changed), decided, late);
    }
  }

  /** A node's pledge concerns the others only as holders, so one that gives any shows most. */
  private Set<Integer> givers = Set.of(0);

  private int maxRecords = 1;
  private int maxLate = 0;
  private boolean arePledgesKept = true;
  private boolean areSomeTentative;
  private boolean areMarkersRemoved = true;

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void noTwoNodesDecideWithoutARecordAndAllWorkTogetherInTheEnd() {
    Set<World> worlds = explore();
    assertThat(worlds.stream().filter(this::isUnsafe).findAny()).isEmpty();
    assertThat(worlds.stream().filter(world -> !isWhole(settled(world))).findAny()).isEmpty();
    assertThat(worlds.size()).isGreaterThan(1_000);
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void norIfAnAnswerComesLate() {
    maxLate = 1;
    maxRecords = 0; // What is left to check is that a pledge is kept for as long as it is held.
    Set<World> worlds = explore();
    assertThat(worlds.stream().filter(this::isUnsafe).findAny()).isEmpty();
  }

  @Test
  void norInRandomWalksWhereAllGivePledgesAndManyAnswersComeLate() {
    givers = Set.copyOf(NODES);
    maxRecords = Integer.MAX_VALUE;
    maxLate = 6;
    Random random = new Random(Long.getLong("baton.seed", 1));
    World world = first();
    int vouchedStarts = 0;
    for (int step = 0; step < Integer.getInteger("baton.steps", 50_000); step++) {
      List<World> next = steps(world);
      // With a death at every few steps, hardly a pledge would be held.
      if (next.isEmpty() || random.nextInt(10) == 0) {
        next = faults(world);
      }
      World before = world;
      world = next.isEmpty() ? world : next.get(random.nextInt(next.size()));
      assertThat(isUnsafe(world)).as("%s", world).isFalse();
      for (int id : NODES) {
        if (before.node(id).phase == Phase.STARTING && world.node(id).pledge.holder() >= 0) {
          vouchedStarts++;
        }
      }
    }
    assertThat(vouchedStarts).isGreaterThan(10);
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void norIfPledgesAreTentative() {
    maxRecords = Integer.getInteger("baton.records", 0); // One makes four million states.
    areSomeTentative = true;
    Set<World> worlds = explore();
    assertThat(worlds.stream().filter(this::isUnsafe).findAny()).isEmpty();
    assertThat(worlds.stream().filter(world -> !isWhole(settled(world))).findAny()).isEmpty();
  }

  @Test
  void norInRandomWalksWithTentativePledges() {
    areSomeTentative = true;
    norInRandomWalksWhereAllGivePledgesAndManyAnswersComeLate();
  }

  /** As it would on the disk, where an old copy brings it back. */
  @Test
  void aMarkerThatOutlastsAMessageFromTheThirdNodeLosesRecords() {
    areSomeTentative = true;
    areMarkersRemoved = false;
    assertThat(explore().stream().anyMatch(this::losesARecord)).isTrue();
  }

  /** A survivor that has run without a break, and saw the third node go, proves nothing by that. */
  @Test
  void aPledgeThatIsNotKeptLosesRecords() {
    arePledgesKept = false;
    assertThat(explore().stream().anyMatch(this::losesARecord)).isTrue();
  }

  @Test
  void aPledgeIsHeldOnlyOnceEveryElectionThatItsGiverKnowsOfIsOver() {
    NodeStatus giver =
        new NodeStatus(
            "c",
            new RaftPosition(4, 90),
            new Election(5, -1),
            true,
            true,
            true,
            LogNodeHealth.ABSENT,
            Holdings.NONE,
            Optional.of(new PledgeStatus(7, 1, Set.of(2), Map.of())),
            QuorumView.UNKNOWN);
    HeldPledge early = HeldPledge.NONE.heard(1, giver, Optional.of(new RaftPosition(4, 95)));
    assertThat(early.receipt()).isEqualTo(new Receipt(7, false));
    assertThat(early.heard(1, giver, Optional.of(new RaftPosition(5, 96))).receipt())
        .isEqualTo(new Receipt(7, true));
  }

  private boolean isUnsafe(World world) {
    for (int id : NODES) {
      Node node = world.node(id);
      for (int peer : othersOf(id)) {
        if (world.node(peer).held.getOrDefault(id, HeldPledge.NONE).receipt().held()
            && listens(node, node.pledge.besides(peer))) {
          return true;
        }
      }
    }
    return losesARecord(world);
  }

  private boolean losesARecord(World world) {
    return NODES.stream()
        .anyMatch(
            one ->
                canDecide(world, one, (one + 1) % 3)
                    && Math.max(world.node(one).records, world.node((one + 1) % 3).records)
                        < world.decided);
  }

  private boolean isWhole(World world) {
    return NODES.stream().allMatch(one -> canDecide(world, one, (one + 1) % 3));
  }

  private boolean canDecide(World world, int one, int two) {
    return listens(world.node(one), two) && listens(world.node(two), one);
  }

  private boolean listens(Node node, int other) {
    return node.phase == Phase.RUNNING
        && !(arePledgesKept && node.pledge.ignored().contains(other));
  }

  private World first() {
    List<Node> nodes =
        NODES.stream()
            .map(id -> new Node(Phase.RUNNING, 0, Pledge.atStart(id, 1).trusted(1), Map.of(), 0))
            .toList();
    return new World(nodes, 0, List.of());
  }

  private Set<World> explore() {
    Set<World> seen = new HashSet<>(Set.of(first()));
    for (Deque<World> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
      World world = open.remove();
      if (losesARecord(world)) {
        break;
      }
      steps(world).stream().filter(seen::add).forEach(open::add);
      faults(world).stream().filter(seen::add).forEach(open::add);
    }
    return seen;
  }

  /** What comes of it once every node is up, and hears the others. */
  private World settled(World world) {
    for (int round = 0; round < 8 && !isWhole(world); round++) {
      for (int id : NODES) {
        world = admitted(started(world, id), id);
        for (int peer : othersOf(id)) {
          world = copied(recalled(heardNow(world, peer, id), id), id, peer, 0);
        }
      }
    }
    return world;
  }

  private List<World> faults(World world) {
    List<World> next = new ArrayList<>();
    for (int id : NODES) {
      Node node = world.node(id);
      if (node.phase != Phase.DOWN) {
        List<Answer> late = world.late.stream().filter(answer -> answer.to != id).toList();
        Node dead =
            new Node(Phase.DOWN, node.records, Pledge.atStart(id, 0), Map.of(), node.marker);
        next.add(new World(world.nodes, world.decided, late).with(id, dead));
      } else if (node.records > 0
          && othersOf(id).stream().anyMatch(peer -> world.node(peer).records == world.decided)) {
        next.add(world.with(id, node.with(node.records - 1)));
      }
    }
    return next;
  }

  private List<World> steps(World world) {
    List<World> next = new ArrayList<>();
    for (int id : NODES) {
      next.addAll(List.of(started(world, id), admitted(world, id), recalled(world, id)));
      for (int peer : othersOf(id)) {
        next.addAll(List.of(vouchedFor(world, id, peer), given(world, id, peer)));
        next.addAll(List.of(copied(world, id, peer, 0), copied(world, id, peer, 1)));
        next.addAll(List.of(heardNow(world, peer, id), asked(world, peer, id)));
        if (areSomeTentative) {
          next.addAll(List.of(givenTentatively(world, id, peer), startedWithMarker(world, id)));
        }
      }
    }
    for (Answer answer : world.late) {
      List<Answer> rest = world.late.stream().filter(other -> !other.equals(answer)).toList();
      next.add(heard(new World(world.nodes, world.decided, rest), answer));
    }
    next.removeIf(world::equals);
    return next;
  }

  private World started(World world, int id) {
    Node node = world.node(id);
    Pledge pledge = Pledge.atStart(id, serial(world, id));
    return node.phase != Phase.DOWN
        ? world
        : world.with(
            id,
            new Node(
                Phase.STARTING,
                node.records,
                givers.contains(id) ? pledge : pledge.trusted(1),
                Map.of(),
                node.marker));
  }

  /** Any other start is on another host, and leaves the marker for a later one to find. */
  private World startedWithMarker(World world, int id) {
    Node node = world.node(id);
    Pledge pledge = Pledge.atStart(id, Pledge.serialAfterKept(node.marker));
    return node.phase == Phase.DOWN && node.marker != 0
        ? world.with(id, new Node(Phase.STARTING, node.records, pledge, Map.of(), 0))
        : world;
  }

  private World givenTentatively(World world, int id, int peer) {
    Node node = world.node(id);
    long serial = serial(world, id);
    return given(world, id, peer).equals(world)
        ? world
        : world.with(id, node.with(node.pledge.givenTentativelyTo(peer, serial)).marked(serial));
  }

  private Node afterHearing(Node node, int other) {
    boolean isBroken =
        node.pledge.holder() == PledgeStatus.tentativelyTo(node.pledge.besides(other));
    return isBroken && areMarkersRemoved ? node.marked(0) : node;
  }

  private World admitted(World world, int id) {
    Node node = world.node(id);
    if (node.phase != Phase.STARTING
        || world.nodes.stream().anyMatch(each -> each.phase == Phase.DOWN)) {
      return world;
    }
    List<NodeStatus> all = NODES.stream().map(each -> status(world, each)).toList();
    RejoinCheck check = RejoinCheck.after(id, all);
    return check.admits(all)
        ? world.with(id, node.runningWith(node.pledge.admitted(check.mark(), serial(world, id))))
        : world;
  }

  private World vouchedFor(World world, int id, int peer) {
    Node node = world.node(id);
    if (node.phase != Phase.STARTING || !Pledge.isHeld(id, status(world, peer))) {
      return world;
    }
    RaftPosition mark =
        RejoinCheck.after(0, List.of(status(world, id), status(world, peer))).mark();
    return world.with(id, node.runningWith(node.pledge.admittedBy(peer, mark, serial(world, id))));
  }

  private World given(World world, int id, int peer) {
    Node node = afterHearing(world.node(id), peer);
    return givers.contains(id)
            && node.phase == Phase.RUNNING
            && node.pledge.canBeGivenTo(peer, node.position())
        ? world.with(id, node.with(node.pledge.givenTo(peer, serial(world, id))))
        : world;
  }

  private World recalled(World world, int id) {
    Node node = world.node(id);
    if (node.pledge.isTentative()) {
      return world.with(id, node.with(node.pledge.recalled(serial(world, id))).marked(0));
    } else if (node.pledge.holder() < 0) {
      return world;
    }
    RaftPosition third = world.node(node.pledge.besides(node.pledge.holder())).position();
    return node.pledge.canBeRecalled(node.position(), third)
        ? world.with(id, node.with(node.pledge.recalled(serial(world, id))))
        : world;
  }

  /** The two elect the one that is further, which may add a record. */
  private World copied(World world, int one, int two, int more) {
    int records = Math.max(world.node(one).records, world.node(two).records) + more;
    if (!canDecide(world, one, two) || records > maxRecords) {
      return world;
    }
    return new World(world.nodes, Math.max(world.decided, records), world.late)
        .with(one, afterHearing(world.node(one), two).with(records))
        .with(two, afterHearing(world.node(two), one).with(records));
  }

  private boolean canAsk(World world, int from, int to) {
    return world.node(from).phase != Phase.DOWN
        && world.node(to).phase != Phase.DOWN
        && (givers.contains(from) || givers.contains(to))
        && world.late.stream().noneMatch(answer -> answer.from == from && answer.to == to);
  }

  private World asked(World world, int from, int to) {
    if (!canAsk(world, from, to) || world.late.size() >= maxLate) {
      return world;
    }
    List<Answer> late = new ArrayList<>(world.late);
    late.add(new Answer(from, to, status(world, from)));
    return new World(world.nodes, world.decided, late);
  }

  private World heardNow(World world, int from, int to) {
    return canAsk(world, from, to)
        ? heard(world, new Answer(from, to, status(world, from)))
        : world;
  }

  private World heard(World world, Answer answer) {
    Node node = world.node(answer.to);
    Map<Integer, HeldPledge> held = new HashMap<>(node.held);
    if (givers.contains(answer.from)) {
      Optional<RaftPosition> own =
          Optional.of(node.position())
              .filter(at -> node.phase == Phase.RUNNING && at.reaches(node.pledge.mark()));
      HeldPledge before = held.getOrDefault(answer.from, HeldPledge.NONE);
      held.put(answer.from, before.heard(answer.to, answer.status, own));
    }
    Pledge pledge = node.pledge.heard(answer.from, answer.status);
    return world.with(
        answer.to, new Node(node.phase, node.records, pledge, Map.copyOf(held), node.marker));
  }

  private static NodeStatus status(World world, int id) {
    Node node = world.node(id);
    Map<Integer, Receipt> receipts = new HashMap<>();
    node.held.forEach((peer, theirs) -> receipts.put(peer, theirs.receipt()));
    boolean runs = node.phase == Phase.RUNNING;
    return new NodeStatus(
        "c",
        node.position(),
        Election.NONE,
        runs,
        true,
        runs,
        LogNodeHealth.ABSENT,
        Holdings.NONE,
        Optional.of(
            new PledgeStatus(node.pledge.serial(), node.pledge.holder(), Set.of(), receipts)),
        QuorumView.UNKNOWN);
  }

  /** The least that nobody remembers is as good as a random one, and keeps the model finite. */
  private long serial(World world, int id) {
    if (!givers.contains(id)) {
      return 1;
    }
    Set<Long> used = new HashSet<>();
    for (Node node : world.nodes) {
      used.add(node.held.getOrDefault(id, HeldPledge.NONE).receipt().serial());
    }
    for (Answer answer : world.late) {
      PledgeStatus said = answer.status.pledge().orElseThrow();
      used.add(answer.from == id ? said.serial() : said.receiptFor(id).serial());
    }
    used.add(world.node(id).marker);
    long serial = 1;
    while (used.contains(serial) || used.contains(Pledge.serialAfterKept(serial))) {
      serial++;
    }
    return serial;
  }

  private static List<Integer> othersOf(int id) {
    return List.of((id + 1) % 3, (id + 2) % 3);
  }
}
