package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.lognode.QuorumModel.Disk;
import baton.lognode.QuorumModel.Node;
import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.QuorumView;
import baton.server.kafka.status.RaftPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Seeded histories of crashes, losses of power, and old and empty disks. {@code -Dbaton.seeds=N}
 * runs more of them.
 */
@Tag("campaign")
class DiskCheckTest {
  private static final int SEEDS = Integer.getInteger("baton.seeds", 20_000);
  private static final int STEPS = 400;

  @Test
  void noHistoryLosesARecordOrWaitsWhileMostVotersHaveADisk() {
    assertThat(runAll(status -> status)).as("histories that served again").isGreaterThan(SEEDS / 2);
  }

  @Test
  void aDiskThatIsTakenAtItsWordAboutItsVoteKeepsAWholeOneOut() {
    assertThatThrownBy(
            () ->
                runAll(
                    hiding(
                        view ->
                            new QuorumView("", Map.of(), view.mark(), List.of(), view.history()))))
        .hasStackTraceContaining("waits for ever");
  }

  @Test
  void aNodeThatKnowsOnlyItsOwnMarkLosesRecords() {
    assertThatThrownBy(
            () ->
                runAll(
                    hiding(
                        view ->
                            new QuorumView(
                                view.directory(),
                                view.voters(),
                                RaftPosition.NONE,
                                List.of(),
                                view.history()))))
        .hasStackTraceContaining("a record is lost");
  }

  @Test
  void aLaterFolderBesideOldCopiesOverwritesNoRecordThatADiskKnowsToBeCommitted() {
    assertThat(runAll(status -> status, true)).isGreaterThan(SEEDS / 2);
  }

  @Test
  void nodesThatDoNotCompareTheirHistoriesLoseRecordsToALaterFolder() {
    var blind =
        hiding(
            view ->
                new QuorumView(
                    view.directory(),
                    view.voters(),
                    view.mark(),
                    List.of(),
                    ControllerHistory.NONE));
    assertThatThrownBy(() -> runAll(blind, true)).hasStackTraceContaining("a record is lost");
  }

  private static int runAll(UnaryOperator<NodeStatus> distortion) {
    return runAll(distortion, false);
  }

  private static int runAll(UnaryOperator<NodeStatus> distortion, boolean mayFork) {
    int servedCount = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        QuorumModel model = new QuorumModel(3, distortion);
        walk(model, new SplittableRandom(seed), mayFork);
        boolean mayWait = model.haveMostVotersLostTheirDisks();
        if (model.settles()) {
          servedCount++;
        } else {
          assertThat((mayWait && model.asksTheOperator()) || (mayFork && model.reportsAFork()))
              .as("waits for ever: %s", model.nodes)
              .isTrue();
        }
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    return servedCount;
  }

  private static void walk(QuorumModel model, SplittableRandom random, boolean mayFork) {
    List<List<Disk>> copies =
        model.nodes.stream().<List<Disk>>map(node -> new ArrayList<>(List.of(node.disk))).toList();
    if (mayFork && random.nextBoolean()) {
      forgetAnElection(model, copies, random);
    }
    int faultGap = 5 << random.nextInt(4);
    Node frozen = null;
    for (int step = 0; step < STEPS; step++) {
      // A copy that knows of an epoch which all disks have forgotten is of another history, since
      // they will use that epoch again.
      int known =
          model.nodes.stream().mapToInt(each -> each.disk.election().epoch()).max().orElseThrow();
      copies.forEach(own -> own.removeIf(copy -> !mayFork && copy.election().epoch() > known));
      Node node = any(model.nodes, random);
      if (random.nextInt(faultGap) == 0) {
        switch (random.nextInt(10)) {
          case 0 -> model.nodes.forEach(model::crash);
          case 1, 2 -> model.crash(node);
          case 3 -> replaceDisk(model, node, Disk.EMPTY, mayFork);
          case 4, 5, 6 -> replaceDisk(model, node, any(copies.get(node.id), random), mayFork);
          default -> frozen = frozen == null ? node : null;
        }
        if (model.haveMostVotersLostTheirDisks() && random.nextBoolean()) {
          return;
        }
      } else if (node != frozen) {
        switch (random.nextInt(16)) {
          case 0 ->
              model.stand(node, model.nodes.stream().filter(_ -> random.nextInt(4) > 0).toList());
          case 1 -> model.append(node);
          case 2 -> copies.get(node.id).add(node.disk);
          case 3, 4, 5, 6, 7, 8 ->
              model.fetch(node, any(model.nodes, random), 1 << random.nextInt(6));
          default -> model.ask(node);
        }
      }
    }
  }

  /** Two nodes elect one of them, and both go back to before that. Chance seldom does it. */
  private static void forgetAnElection(
      QuorumModel model, List<List<Disk>> copies, SplittableRandom random) {
    List<Node> pair = new ArrayList<>(model.nodes);
    pair.remove(any(pair, random));
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      model.stand(any(pair, random), pair);
    }
    for (Node node : pair) {
      copies.get(node.id).add(node.disk);
      model.replaceDisk(node, copies.get(node.id).getFirst());
    }
  }

  /** Without a note, a record on one disk looks like one that a leader may rightly overwrite. */
  private static void replaceDisk(QuorumModel model, Node node, Disk disk, boolean mayFork) {
    if (!mayFork || model.isAllNotedWithout(node)) {
      model.replaceDisk(node, disk);
    }
  }

  private static <T> T any(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static UnaryOperator<NodeStatus> hiding(UnaryOperator<QuorumView> less) {
    return node ->
        new NodeStatus(
            node.clusterId(),
            node.position(),
            node.election(),
            node.running(),
            node.voting(),
            node.serving(),
            node.health(),
            node.holdings(),
            node.pledge(),
            less.apply(node.quorum()));
  }
}
