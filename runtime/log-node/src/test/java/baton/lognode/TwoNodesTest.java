package baton.lognode;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PledgeStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts while a third node is down: a sample, on real nodes, of what {@link PledgeTest} tries in
 * full. {@code -Dbaton.seed=N} and {@code -Dbaton.rounds=N} choose another.
 */
@Tag("processes")
@Timeout(600)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class TwoNodesTest {
  private enum Disk {
    INTACT,
    OLD,
    DAMAGED
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  LogNodes nodes;
  Writers writers;

  @BeforeEach
  void choosePorts() {
    nodes = new LogNodes(folder);
  }

  private void start() throws Exception {
    nodes.startAll();
    writers = new Writers(nodes.settings());
    writers.awaitProgress();
    nodes.awaitInSync(0, 1, 2);
  }

  @AfterEach
  void stop() {
    nodes.close();
    if (writers != null) {
      writers.close();
    }
  }

  @Test
  void theLastNodeStopsWhenItIsToldToAndLosesNothing() throws Exception {
    start();
    nodes.kill(0, 1);
    var exit = ProcessHandle.of(nodes.pid(2)).orElseThrow().onExit();
    nodes.signal(2, "TERM");

    assertThat(exit).succeedsWithin(Duration.ofSeconds(90));
    nodes.startAll();
    writers.assertNothingLost();
  }

  @Test
  void eitherOfTwoRestartsWhileTheThirdIsDown() throws Exception {
    start();
    Random random = new Random(Long.getLong("baton.seed", 1));
    List<Integer> parts = new ArrayList<>(List.of(0, 1, 2));
    Collections.shuffle(parts, random);
    int gone = parts.removeFirst();
    nodes.kill(gone);
    Set<Integer> copied = new HashSet<>();
    for (int round = 0; round < Integer.getInteger("baton.rounds", 3); round++) {
      Disk disk = Disk.values()[round % Disk.values().length];
      writers.awaitProgress();
      nodes.awaitInSync(Collections.min(parts), Collections.max(parts));
      for (int node : parts) {
        if (disk == Disk.INTACT && copied.add(node)) {
          nodes.copyDisk(node);
        }
      }
      // The controller's restart brings an election, so an old disk has forgotten that it leads.
      boolean isFirstLeading =
          nodes.status(parts.getFirst()).election().leader() == parts.getFirst();
      if (isFirstLeading == (disk == Disk.DAMAGED)) {
        Collections.reverse(parts);
      }
      int restarted = parts.getFirst();
      System.out.printf("%d is down, and %d comes back %s%n", gone, restarted, disk);
      awaitVouching(parts.getLast(), restarted);
      Thread.sleep(random.nextInt(300));
      nodes.kill(restarted);
      if (disk == Disk.OLD && copied.remove(restarted)) {
        nodes.restoreDisk(restarted);
      } else if (disk == Disk.DAMAGED) {
        nodes.damageDisk(restarted);
      }
      nodes.start(restarted);
      nodes.awaitServing(restarted);
      writers.assertNothingLost();
    }
    awaitVouching(parts.getFirst(), parts.getLast());
    nodes.start(gone);
    nodes.awaitServing(gone);
    nodes.awaitInSync(0, 1, 2);
    nodes.awaitOutput("Log node " + parts.getLast() + " has its pledge back");
    Thread.sleep(2_000);
    awaitReceipt(gone, parts.getLast());
    nodes.kill(parts.getFirst()); // The third node makes a majority again.
    writers.assertNothingLost();
    assertThat(nodes.output()).doesNotContain("lacks the committed records");
  }

  @Test
  void aSilentNodeReplacesAnotherAtOnceAndHoldsUpNoGracefulRestart() throws Exception {
    // However slow this machine is, the silence does not count as long.
    nodes.environment.put("JAVA_TOOL_OPTIONS", "-Dbaton.logNodeSilenceSeconds=600");
    start();
    nodes.signal(2, "STOP");
    writers.awaitProgress();
    nodes.awaitInSync(0, 1);
    nodes.signal(1, "TERM");
    nodes.awaitExit(1);
    assertThat(pledgeOf(0).receiptFor(1).held()).isTrue();
    nodes.start(1);
    nodes.awaitServing(1);
    writers.awaitProgress();
    nodes.awaitInSync(0, 1);
    nodes.awaitOutput("Log node 1 has its pledge back");

    nodes.kill(0);
    nodes.signal(2, "CONT");
    writers.assertNothingLost();
  }

  /** To nodes 0 and 1 this looks just like a restart of 1 while 2 is down. */
  @Test
  void aNodeDecidesNothingBehindTheBackOfItsVoucher() throws Exception {
    nodes.environment.put("JAVA_TOOL_OPTIONS", "-Dbaton.logNodeSilenceSeconds=5");
    start();
    nodes.signal(2, "STOP");
    writers.awaitProgress();
    nodes.awaitInSync(0, 1);
    awaitVouching(0, 1);
    nodes.copyDisk(1);
    nodes.signal(0, "STOP");
    nodes.signal(2, "CONT");
    FutureTask<Void> progress =
        new FutureTask<>(
            () -> {
              writers.awaitProgress();
              return null;
            });
    Thread.ofPlatform().daemon().start(progress);
    assertThatThrownBy(() -> progress.get(8, SECONDS)).isInstanceOf(TimeoutException.class);

    nodes.kill(1, 2);
    nodes.restoreDisk(1);
    nodes.signal(0, "CONT");
    nodes.start(1);
    nodes.awaitServing(1);
    writers.assertNothingLost();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void eitherOfTwoCrashesSoonAfterTheThirdFellSilent() throws Exception {
    startAndSilenceTheThird();
    for (int crashed : List.of(1, 0)) {
      awaitTentativePledge(crashed, 1 - crashed);
      nodes.copyDisk(crashed);
      writers.awaitProgress();
      awaitTentativePledge(crashed, 1 - crashed);
      nodes.kill(crashed);
      if (crashed == 0) {
        nodes.restoreDisk(crashed);
      }
      nodes.start(crashed);
      nodes.awaitServing(crashed);
      writers.assertNothingLost();
    }
  }

  /** Both disks are then as in the last test, and node 0 has heard the same. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeThatHasBrokenItsTentativePledgeWaitsForTheThird() throws Exception {
    startAndSilenceTheThird();
    awaitTentativePledge(1, 0);
    nodes.signal(0, "STOP");
    nodes.copyDisk(1);
    nodes.signal(2, "CONT");
    nodes.awaitInSync(1, 2);
    writers.awaitProgress();

    nodes.kill(1, 2);
    nodes.restoreDisk(1);
    nodes.signal(0, "CONT");
    nodes.start(1);
    nodes.awaitOutput("Waiting for the log node at " + nodes.address(2) + ", which may know");
    assertThat(pledgeOf(0).receiptFor(1).held()).isFalse();
    nodes.start(2);
    writers.assertNothingLost();
  }

  private void startAndSilenceTheThird() throws Exception {
    nodes.environment.put("JAVA_TOOL_OPTIONS", "-Dbaton.logNodeSilenceSeconds=600");
    start();
    nodes.signal(2, "STOP");
    writers.awaitProgress();
  }

  /** Until the holder has heard of it, has come as far as the giver then was, and has noticed. */
  private void awaitTentativePledge(int giver, int holder) throws InterruptedException {
    nodes.awaitInSync(0, 1);
    for (int steadyPolls = 0; steadyPolls < 20; Thread.sleep(50)) {
      NodeStatus status = nodes.status(giver);
      PledgeStatus given = status.pledge().orElseThrow();
      while (!nodes.status(holder).position().reaches(status.position())) {
        Thread.sleep(50);
      }
      boolean isHeard =
          given.isGivenTo(holder) && pledgeOf(holder).receiptFor(giver).serial() == given.serial();
      steadyPolls = isHeard ? steadyPolls + 1 : 0;
    }
  }

  private void awaitReceipt(int holder, int node) throws InterruptedException {
    while (pledgeOf(holder).receiptFor(node).serial() != pledgeOf(node).serial()) {
      Thread.sleep(50);
    }
  }

  private void awaitVouching(int voucher, int node) throws InterruptedException {
    while (!pledgeOf(voucher).receiptFor(node).held()) {
      Thread.sleep(50);
    }
  }

  private PledgeStatus pledgeOf(int node) throws InterruptedException {
    return nodes.status(node).pledge().orElseThrow();
  }
}
