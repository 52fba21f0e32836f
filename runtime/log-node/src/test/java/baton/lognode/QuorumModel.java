package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.ControllerHistory.Span;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real {@link DiskCheck}s in front of a model of Kafka's controllers: Raft, in which a vote belongs
 * to a disk, each node goes by the last list of voters in its own log, and a node that is not
 * listed replaces its old self. Each step fails if it loses a committed record, or would crash
 * Kafka. {@link PledgeTest} has the starts beside a node that is down, and {@link LeadershipTest}
 * the streams.
 */
final class QuorumModel {
  private record Entry(int epoch, int serial, Map<Integer, String> voters) {}

  /**
   * @param noted how far the node has noted that its log is committed
   */
  record Disk(
      String directory, boolean isJoining, List<Entry> log, Election election, RaftPosition noted) {
    static final Disk EMPTY = new Disk("", false, List.of(), Election.NONE);

    Disk(String directory, boolean isJoining, List<Entry> log, Election election) {
      this(directory, isJoining, log, election, RaftPosition.NONE);
    }

    ControllerHistory history() {
      ControllerHistory history = new ControllerHistory(List.of(), noted);
      for (int at = 0; at < log.size(); at++) {
        history =
            history.followedBy(new Span(log.get(at).epoch(), log.get(at).serial(), at, at + 1));
      }
      return history;
    }

    private Disk noting(RaftPosition committed) {
      return new Disk(directory, isJoining, log, election, committed);
    }

    RaftPosition position() {
      return log.isEmpty()
          ? RaftPosition.NONE
          : new RaftPosition(log.getLast().epoch(), log.size());
    }

    Map<Integer, String> voters() {
      return log.isEmpty() ? Map.of() : log.getLast().voters();
    }

    private Disk with(List<Entry> entries) {
      return new Disk(directory, isJoining, entries, election, noted);
    }

    private Disk with(Election next) {
      return new Disk(directory, isJoining, log, next, noted);
    }
  }

  static final class Node {
    final int id;
    Disk disk;
    private boolean isUp = true;
    private boolean isRunning = true;
    private boolean isLeader;
    private boolean isServing;
    private DiskCheck check;
    private final List<Optional<NodeStatus>> round = new ArrayList<>();

    private Node(int id, Disk disk) {
      this.id = id;
      this.disk = disk;
      check = DiskCheck.atStart(id);
    }

    private int epoch() {
      return disk.election().epoch();
    }

    private boolean isListedBy(Node other) {
      return disk.directory().equals(other.disk.voters().get(id));
    }

    @Override
    public String toString() {
      return "%n%d: %s at %s, %s, lists %s, %s"
          .formatted(
              id,
              disk.directory(),
              disk.position(),
              disk.election(),
              disk.voters(),
              isRunning ? "runs" : isUp ? check.action() : "is down");
    }
  }

  final List<Node> nodes;
  private final UnaryOperator<NodeStatus> distortion;
  private List<Entry> committed;
  private int serial;

  /**
   * @param distortion hides something from the checks, to show that they need it
   */
  QuorumModel(int nodeCount, UnaryOperator<NodeStatus> distortion) {
    this.distortion = distortion;
    Map<Integer, String> founders = new TreeMap<>();
    IntStream.range(0, nodeCount).forEach(id -> founders.put(id, "disk" + serial++));
    committed = List.of(new Entry(1, serial++, founders));
    nodes =
        founders.keySet().stream()
            .map(
                id ->
                    new Node(id, new Disk(founders.get(id), false, committed, new Election(1, -1))))
            .toList();
  }

  void crash(Node node) {
    node.isUp = node.isRunning = node.isLeader = node.isServing = false;
    node.check = DiskCheck.atStart(node.id);
    node.round.clear();
  }

  /** It keeps to the contract: another voter's disk must have every committed record. */
  void replaceDisk(Node node, Disk disk) {
    Map<Integer, String> voters = committed.getLast().voters();
    if (nodes.stream()
        .filter(other -> other != node && other.disk.directory().equals(voters.get(other.id)))
        .anyMatch(other -> other.isListedBy(furthest()) && hasAll(other.disk.log(), committed))) {
      crash(node);
      node.disk = disk;
    }
  }

  /** Whether another disk shows of every committed record that it was committed. */
  boolean isAllNotedWithout(Node node) {
    RaftPosition end = new RaftPosition(committed.getLast().epoch(), committed.size());
    return nodes.stream()
        .filter(other -> other != node && other.isListedBy(furthest()))
        .anyMatch(other -> other.disk.noted().equals(end) && hasAll(other.disk.log(), committed));
  }

  boolean reportsAFork() {
    return nodes.stream().anyMatch(node -> node.check.action() == DiskCheck.Wait.FORKED);
  }

  /** Starts the node if it is down. It hears one more answer, so that a round is not atomic. */
  void ask(Node node) {
    node.isUp = true;
    if (node.isRunning) {
      return;
    }
    Node asked = nodes.get(node.round.size());
    node.round.add(asked.isUp ? Optional.of(statusOf(asked)) : Optional.empty());
    if (node.round.size() == nodes.size()) {
      node.check = node.check.heard(node.round);
      node.round.clear();
      carryOut(node);
    }
  }

  private void carryOut(Node node) {
    switch (node.check.action()) {
      case DiskCheck.Wait _, DiskCheck.Confirm _ -> {}
      case DiskCheck.StartAfresh _ -> node.disk = Disk.EMPTY;
      case DiskCheck.Format(_, boolean isFounder) ->
          // A founder's ID is derived, so its disk is like the oldest copy that there can be.
          node.disk =
              new Disk(
                  "disk" + (isFounder ? node.id : serial++), !isFounder, List.of(), Election.NONE);
      case DiskCheck.NoteVote _ -> noteVote(node);
      case DiskCheck.Abstain(int epoch) -> abstain(node, epoch);
      case DiskCheck.Start start -> {
        abstain(node, start.epoch());
        node.isRunning = true;
      }
    }
  }

  private static void noteVote(Node node) {
    Disk disk = node.disk;
    node.disk = new Disk(disk.directory(), false, disk.log(), disk.election(), disk.noted());
  }

  private static void abstain(Node node, int epoch) {
    node.disk =
        node.disk.with(node.epoch() < epoch ? new Election(epoch, -1) : node.disk.election());
  }

  /** An election among the nodes that it reaches. As with a pre-vote, one that it loses is void. */
  void stand(Node candidate, List<Node> reached) {
    List<Node> granting =
        reached.stream()
            .filter(node -> node.isRunning && node.isListedBy(candidate))
            .filter(node -> candidate.disk.position().reaches(node.disk.position()))
            .toList();
    if (!granting.contains(candidate) || 2 * granting.size() <= candidate.disk.voters().size()) {
      return;
    }
    int epoch = granting.stream().mapToInt(Node::epoch).max().orElseThrow() + 1;
    for (Node voter : granting) {
      voter.isLeader = voter == candidate;
      voter.disk = voter.disk.with(new Election(epoch, voter.isLeader ? voter.id : -1));
    }
    assertThat(hasAll(candidate.disk.log(), committed)).as("a record is lost: %s", nodes).isTrue();
    append(candidate, candidate.disk.voters());
  }

  void append(Node node) {
    if (node.isLeader) {
      append(node, node.disk.voters());
    }
  }

  private void append(Node leader, Map<Integer, String> voters) {
    Entry entry = new Entry(leader.epoch(), serial++, voters);
    leader.disk =
        leader.disk.with(Stream.concat(leader.disk.log().stream(), Stream.of(entry)).toList());
  }

  void fetch(Node follower, Node source, int maxRecords) {
    if (follower == source || !follower.isRunning || !source.isRunning) {
      return;
    }
    Election theirs = source.disk.election();
    assertThat(
            theirs.leader() == follower.id
                && theirs.epoch() >= follower.epoch()
                && !theirs.equals(follower.disk.election()))
        .as("Kafka crashes on hearing that it leads: %s", nodes)
        .isFalse();
    if (follower.epoch() > source.epoch()) {
      source.isLeader &= !follower.isListedBy(source);
    } else if (source.isLeader) {
      List<Entry> log = source.disk.log();
      int end = Math.min(log.size(), sharedCount(log, follower.disk.log()) + maxRecords);
      follower.isLeader = false;
      follower.disk = follower.disk.with(theirs).with(log.subList(0, end));
      commit(source);
      RaftPosition noted = source.disk.noted();
      if (noted.epoch() == source.epoch() && end >= noted.endOffset()) {
        follower.disk = follower.disk.noting(noted);
      }
      if (end == log.size() && committed.size() == end) {
        join(follower, source);
      }
    }
  }

  private void commit(Node leader) {
    List<Entry> log = leader.disk.log();
    List<Integer> ends =
        nodes.stream()
            .filter(
                node -> node.isRunning && node.isListedBy(leader) && node.epoch() == leader.epoch())
            .map(node -> sharedCount(log, node.disk.log()))
            .sorted(Comparator.reverseOrder())
            .toList();
    int half = leader.disk.voters().size() / 2;
    int end = half < ends.size() ? ends.get(half) : 0;
    if (end > 0 && log.get(end - 1).epoch() == leader.epoch()) {
      assertThat(hasAll(log, committed)).as("a record is lost: %s", nodes).isTrue();
      committed = log.subList(0, Math.max(end, committed.size()));
      leader.isServing = true;
      leader.disk = leader.disk.noting(new RaftPosition(leader.epoch(), end));
    }
  }

  /** It takes two changes to replace a voter, and the node notes its vote a step later. */
  private void join(Node node, Node leader) {
    Map<Integer, String> voters = new TreeMap<>(leader.disk.voters());
    if (node.isListedBy(leader)) {
      noteVote(node);
      node.isServing = true;
      return;
    } else if (voters.remove(node.id) == null) {
      voters.put(node.id, node.disk.directory());
    }
    append(leader, voters);
  }

  /** Starts every node, and lets all work without a fault. Returns whether all then serve. */
  boolean settles() {
    for (int turn = 0; turn < 30 * nodes.size(); turn++) {
      for (Node node : nodes) {
        ask(node);
        nodes.forEach(source -> fetch(node, source, 1_000));
        // A leader that lacks a majority resigns, so elections recur.
        if (turn % 10 == 0) {
          stand(node, nodes);
        }
      }
      if (nodes.stream().allMatch(node -> node.isServing && node.disk.log().equals(committed))) {
        return true;
      }
    }
    return false;
  }

  /** Then no disk can show that it is whole, and the nodes must ask for the operator's word. */
  boolean haveMostVotersLostTheirDisks() {
    Node furthest = furthest();
    return 2 * nodes.stream().filter(node -> node.isListedBy(furthest)).count()
        <= furthest.disk.voters().size();
  }

  boolean asksTheOperator() {
    return RejoinCheck.hasLostItsMajority(
        RejoinCheck.withListedVotes(nodes.stream().map(this::statusOf).toList()));
  }

  private Node furthest() {
    return Collections.max(nodes, Comparator.comparing(node -> node.disk.position()));
  }

  private NodeStatus statusOf(Node node) {
    Disk disk = node.disk;
    boolean isFormatted = !disk.directory().isEmpty();
    return distortion.apply(
        new NodeStatus(
            isFormatted ? "cluster" : "",
            disk.position(),
            disk.election(),
            node.isRunning || node.check.isAboutToRun(),
            isFormatted && !disk.isJoining(),
            node.isServing,
            LogNodeHealth.ABSENT,
            Holdings.NONE,
            Optional.empty(),
            new QuorumView(
                disk.directory(), disk.voters(), node.check.mark(), List.of(), disk.history())));
  }

  private static boolean hasAll(List<Entry> log, List<Entry> wanted) {
    return sharedCount(log, wanted) == wanted.size();
  }

  private static int sharedCount(List<Entry> one, List<Entry> other) {
    int count = Math.min(one.size(), other.size());
    while (count > 0 && one.get(count - 1).serial() != other.get(count - 1).serial()) {
      count--;
    }
    return count;
  }
}
