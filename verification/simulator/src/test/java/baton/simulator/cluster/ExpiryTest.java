package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.state.DatedIds;
import baton.engine.state.Partitions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replies are kept for two seconds, and the simulated disks drop each record as early as they may.
 * {@link LogOracle} fails at an ID that takes effect twice, and at a horizon that goes back.
 */
@Tag("campaign")
class ExpiryTest {
  private static final int SEEDS = Boolean.getBoolean("baton.long") ? 1_000 : 12;
  private static final long EPOCH_MILLIS = 1_700_000_000_000L;
  private static final long KEPT_MILLIS = 2_000;
  private static final long CALLS_FROM = 5 * SECOND;
  private static final long CALLS_FOR = 15 * SECOND;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryGetsItsFirstReplyOrAnExpiryThroughCrashesOldDisksAndClockJumps(
      boolean someDisksKeepRecords) {
    int expiredAfterRunning = 0;
    int expiredUnrun = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed);
      if (someDisksKeepRecords) {
        run.cluster.machines.forEach(each -> each.disk.vary(run.eventLoop.seed + each.number));
      }
      for (int i = 0; i < 6; i++) {
        run.eventLoop.after(run.eventLoop.random.nextLong(CALLS_FOR + 5 * SECOND), run::strike);
      }
      for (Submission.Call call : run.calls) {
        long micros = (DatedIds.millisOf(call.requestId()) - EPOCH_MILLIS) * MILLI;
        long untilDue = micros - run.eventLoop.now();
        for (int attempt = 0; attempt < 5; attempt++) {
          Submission sent = attempt < 4 ? call : new Submission.Lookup(call.requestId());
          long at = untilDue + run.eventLoop.random.nextLong(7 * SECOND);
          run.eventLoop.after(at, () -> run.send(sent, call.requestId()));
        }
      }
      run.eventLoop.runFor(CALLS_FROM + CALLS_FOR + 10 * SECOND);
      run.oracle.checkReads(); // It also requires that no reply still waits to be compared.
      for (String id : run.expiredUnrun) {
        assertThat(run.oracle.verdictOn(id)).as("seed %d ran an expired ID", seed).isEmpty();
      }
      expiredUnrun += run.expiredUnrun.size();
      expiredAfterRunning += run.expiredAfterRunningCount;
    }
    assertThat(expiredAfterRunning).isGreaterThan(10 * SEEDS);
    assertThat(expiredUnrun).isGreaterThan(SEEDS);
  }

  @Test
  void expiredRecordsLeaveEveryDiskAndStayExpiredWhenTheSettingIsOff() {
    Run run = new Run(1);
    Submission.Call first = run.calls.getFirst();
    run.eventLoop.runFor(CALLS_FROM - run.eventLoop.now());
    assertThat(run.ask(first).status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    run.eventLoop.runFor(SECOND);
    assertThat(run.ask(first).status()).isEqualTo(SubmissionReply.Status.COMMITTED);
    assertThat(run.datedRecordCount()).isEqualTo(2);

    run.eventLoop.runFor(3 * SECOND);
    assertThat(run.ask(first).status()).isEqualTo(SubmissionReply.Status.EXPIRED);
    run.eventLoop.runFor(3 * SECOND);
    assertThat(run.datedRecordCount()).isZero();

    run.cluster.settings = run.cluster.settings.with("keepRepliesSeconds", 0);
    run.restartAll();
    assertThat(run.ask(first).status()).isEqualTo(SubmissionReply.Status.EXPIRED);
  }

  @Test
  void twoRenewalsTrimAnIdleLogAndLoseNothing() {
    Run run = new Run(1, 1 << 30);
    long position = run.ask(run.undated).position();
    Log log = run.cluster.log.connect(() -> false, () -> {});
    run.eventLoop.runFor(SECOND);
    Snapshot before = ControlLogState.read(log).snapshot().orElseThrow();

    run.renewLog();
    Snapshot between = ControlLogState.read(log).snapshot().orElseThrow();
    assertThat(between.base().number()).isGreaterThan(before.number());
    assertThat(between.oldestKeptNumber()).isEqualTo(before.base().number());

    run.renewLog();
    Snapshot after = ControlLogState.read(log).snapshot().orElseThrow();
    assertThat(after.oldestKeptNumber()).isEqualTo(between.base().number());
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (stream != Streams.CODE) { // Even those that no worker writes.
        assertThat(after.base().streamOffsets().get(stream)).isPositive();
      }
    }
    run.eventLoop.runFor(10 * SECOND);
    assertThat(ControlLogState.read(log).snapshot()).contains(after);

    run.cluster.machines.forEach(SimulatedMachine::stop);
    run.cluster.machines.forEach(machine -> machine.disk.goBack(machine.disk.stepCount()));
    run.cluster.machines.forEach(SimulatedMachine::start);
    assertThat(run.eventLoop.runUntil(run.cluster::isWhole, 10 * SECOND)).isTrue();
    assertThat(run.ask(run.undated).position()).isEqualTo(position);
  }

  @Test
  void aClockThatJumpsAheadOnlyDoublesTheSpeedOfTheHorizon() {
    Run run = new Run(1);
    Submission lookup = new Submission.Lookup("any");
    run.ask(lookup);
    long horizonMillis = run.oracle.horizonMillis();
    long start = run.eventLoop.now();
    run.cluster.machines.forEach(machine -> machine.wallSkewMillis = 3_600_000);
    run.cluster.log.wallSkewMillis = 3_600_000;
    run.eventLoop.runFor(SECOND);
    run.restartAll();
    run.eventLoop.runFor(SECOND);
    run.ask(lookup);

    long elapsedMillis = (run.eventLoop.now() - start) / MILLI;
    assertThat(run.oracle.horizonMillis() - horizonMillis)
        .isBetween(2_000L, 2 * elapsedMillis + 200);
  }

  @Test
  void onlyANewIdIsRefusedForHavingNoDate() {
    Run run = new Run(1);
    Submission.Call undated = run.undated;
    Submission.Call another = new Submission.Call("another", undated.call());
    long position = run.ask(undated).position();
    run.cluster.settings = run.cluster.settings.with("datedIdsOnly", true);
    run.restartAll();

    assertThat(run.ask(undated).position()).isEqualTo(position);
    assertThat(run.ask(another).status()).isEqualTo(SubmissionReply.Status.UNDATED);
    assertThat(run.ask(new Submission.Lookup("another")).status())
        .isEqualTo(SubmissionReply.Status.UNKNOWN);
    assertThat(run.ask(run.calls.getLast()).status()).isEqualTo(SubmissionReply.Status.COMMITTED);
  }

  /** Three workers, and calls whose IDs are dated evenly over some seconds. */
  private static final class Run {
    final EventLoop eventLoop;
    final List<Submission.Call> calls = new ArrayList<>();
    final Submission.Call undated;
    final SimulatedCluster cluster;
    final LogOracle oracle;
    final Set<String> expiredUnrun = new HashSet<>();
    int expiredAfterRunningCount;

    private final Map<String, Long> expiredAt = new HashMap<>();

    Run(int seed) {
      this(seed, 4_096);
    }

    Run(int seed, long minBytesBetweenBases) {
      eventLoop = new EventLoop(seed, null);
      List<Submission.Call> all = new Relays(seed, 0).calls();
      undated = all.getLast();
      for (int i = 0; i < all.size() - 1; i++) {
        long millis = EPOCH_MILLIS + (CALLS_FROM + CALLS_FOR * i / all.size()) / MILLI;
        String id = DatedIds.of(millis, new UUID(i, Long.MIN_VALUE));
        calls.add(new Submission.Call(id, all.get(i).call()));
      }
      SimulatedWorkload workload =
          new Relays(seed, 0) {
            @Override
            public List<Submission.Call> calls() {
              List<Submission.Call> renamed = new ArrayList<>(calls);
              renamed.add(undated);
              return renamed;
            }
          };
      Settings settings =
          Settings.DEFAULT
              .with("expectedWorkers", 3)
              .with("keepRepliesSeconds", (int) (KEPT_MILLIS / 1_000))
              .with("snapshotMillis", 100)
              .with("minBytesBetweenBases", minBytesBetweenBases);
      cluster =
          new SimulatedCluster(eventLoop, settings, new SimulatedReleases(workload.releases()));
      oracle = new LogOracle(eventLoop, cluster.log, workload);
      for (int i = 0; i < settings.membership().expectedWorkers(); i++) {
        SimulatedMachine machine = cluster.addMachine();
        machine.disk.vary(0);
        machine.start();
      }
      assertThat(eventLoop.runUntil(cluster::isWhole, CALLS_FROM)).isTrue();
    }

    void strike() {
      SimulatedMachine victim = cluster.anyMachine();
      if (eventLoop.chance(0.3)) {
        victim.wallSkewMillis = eventLoop.random.nextLong(-3_000, 3_000);
      } else if (victim.process().isPresent()) {
        victim.stop();
        victim.disk.goBack(eventLoop.random.nextInt(1 + victim.disk.stepCount()));
        eventLoop.after(eventLoop.span(10, SECOND), victim::start);
      }
    }

    void restartAll() {
      cluster.machines.forEach(SimulatedMachine::stop);
      cluster.machines.forEach(SimulatedMachine::start);
      assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
    }

    /** As a worker's process does: it appends to each stream, and hands over the offsets. */
    void renewLog() {
      Log log = cluster.log.connect(() -> false, () -> {});
      long[] ends = new long[Streams.COUNT];
      for (int stream = 0; stream < Streams.COUNT; stream++) {
        if (stream != Streams.CODE) {
          ends[stream] = log.append(stream, List.of(new ControlRecord.LeaderProbe().toBytes()))[0];
        }
      }
      for (SimulatedMachine machine : cluster.machines) {
        machine.process().orElseThrow().post(worker -> worker.renewLog(ends, true));
      }
      eventLoop.runFor(2 * SECOND);
    }

    void send(Submission submission, String id) {
      long sentAt = eventLoop.now();
      submit(submission, reply -> check(id, sentAt, reply));
    }

    SubmissionReply ask(Submission submission) {
      List<SubmissionReply> replies = new ArrayList<>();
      submit(submission, replies::add);
      assertThat(eventLoop.runUntil(() -> !replies.isEmpty(), 5 * SECOND)).isTrue();
      return replies.getFirst();
    }

    long datedRecordCount() {
      List<Long> dates = new ArrayList<>();
      for (SimulatedMachine machine : cluster.machines) {
        machine.disk.scan(0, Partitions.COUNT, change -> dates.add(change.dateMillis()));
      }
      return dates.stream().filter(millis -> millis != DatedIds.UNDATED).count();
    }

    private void submit(Submission submission, Consumer<SubmissionReply> answered) {
      Consumer<SubmissionReply[]> unlessInDoubt =
          replies -> {
            if (replies[0] != null) {
              answered.accept(replies[0]);
            }
          };
      cluster
          .anyMachine()
          .process()
          .ifPresent(
              process ->
                  process.post(
                      worker -> worker.submit(0, List.of(submission), unlessInDoubt::accept)));
    }

    private void check(String id, long sentAt, SubmissionReply reply) {
      if (reply.status() == SubmissionReply.Status.EXPIRED) {
        assertThat(reply.timeMillis()).isGreaterThan(DatedIds.millisOf(id));
        assertThat(reply.timeMillis())
            .as("a logged horizon")
            .isLessThanOrEqualTo(oracle.horizonMillis());
        expiredAt.putIfAbsent(id, eventLoop.now());
        if (oracle.verdictOn(id).isEmpty()) {
          expiredUnrun.add(id);
        } else {
          expiredAfterRunningCount++;
        }
        return;
      }
      assertThat(sentAt)
          .as("%s came back", id)
          .isLessThan(expiredAt.getOrDefault(id, Long.MAX_VALUE));
      assertThat(oracle.isCommitted(reply.position())).isTrue();
      oracle.onceSettled(reply.position(), () -> compareWithTheLog(id, reply));
    }

    private void compareWithTheLog(String id, SubmissionReply reply) {
      if (reply.status() == SubmissionReply.Status.UNKNOWN) {
        oracle
            .verdictOn(id)
            .ifPresent(it -> assertThat(it.facts().position()).isGreaterThan(reply.position()));
        return;
      }
      LogOracle.Verdict verdict = oracle.verdictOn(id).orElseThrow();
      assertThat(reply.position()).isEqualTo(verdict.facts().position());
      assertThat(verdict.isRight().test(reply)).isTrue();
    }
  }
}
