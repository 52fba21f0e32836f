package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.compiler.application.ApplicationReader;
import baton.conformance.schedule.PlainAndCompiled;
import baton.conformance.schedule.SerialRun;
import baton.engine.batch.IdRules;
import baton.engine.cluster.port.CodecThread;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import baton.engine.run.ValueSlot;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.simulator.cluster.InterceptedProgram;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostDriverTest implements HostDriver.Results {

  private static final PlainAndCompiled SUMS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Sums {
                public static class Note extends Entity { Note(String key) { super(key); } }
                @Workflow public static void note() { new Note("n"); }
                @Workflow(readOnly = true) public static long upTo(int end) {
                  long sum = 0;
                  for (int n = 0; n < end; n++) sum += n;
                  return sum;
                }
              }
              """));

  private final Topology topology = new Topology(Placement.even(1), 1, 1);
  private ActorContext context =
      new ActorContext(
          SUMS.program(),
          topology,
          SchedulerTuning.DEFAULT,
          Tuning.DEFAULT,
          SerialRun.FIRST_BATCH,
          0);
  private final List<Job> jobs = new ArrayList<>();
  private final List<String> sent = new ArrayList<>();
  private long nowNanos;

  /** How long each job waits for its thread. */
  private long waitNanos;

  /** How long each job of the host works, between its first two readings of the clock. */
  private long workNanos;

  private int readingsUntilWork;

  private final Set<CodecThread> codecThreads = EnumSet.noneOf(CodecThread.class);

  /** Or each change of generation would put one more run of it ahead of the one that counts. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aLongRequestThatStillWaitsForItsThreadEndsWithItsGeneration(boolean ends, int runCount) {
    HostDriver driver = driverOf(topology.slowHost(0), HostKind.SLOW, Long.MAX_VALUE);
    driver.receive(new Envelope(0, topology.slowHost(0), ActorCodec.encode(read(1, 300_000))));
    driver.advance(0, true);

    if (ends) {
      driver.close();
    }

    assertThat(jobs).isNotEmpty();
    while (!jobs.isEmpty()) {
      jobs.removeFirst().run().run();
    }
    assertThat(driver.counters().get(SchedulerCounter.VISITS)).isEqualTo(runCount);
  }

  @Test
  void aLongRequestsResultDoesNotWaitForTheNextRun() {
    int slowHost = topology.slowHost(0);
    HostDriver driver = driverOf(slowHost, HostKind.SLOW, Long.MAX_VALUE);
    for (int age = 1; age <= 2; age++) {
      driver.receive(new Envelope(0, slowHost, ActorCodec.encode(read(age, 300_000))));
      takeTurn(driver);
    }

    driver.receive(new Envelope(topology.sequencer(), slowHost, ActorCodec.encode(placed(0))));
    takeTurn(driver);

    assertThat(sent).contains("1 ran at 0");
    assertThat(driver.counters().get(SchedulerCounter.VISITS)).isOne();
  }

  /** A mark that passed a batch's luggage would leave its writes out of the snapshot. */
  @Test
  void aHostsEnvelopesKeepTheirOrderWhenItsEncodersEndInAnother() {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, 1);
    for (int age = 1; age <= 2; age++) {
      driver.receive(toHost(0, read(age, 1)));
      takeTurn(driver);
    }

    driver.receive(toHost(topology.sequencer(), placed(0)));
    driver.receive(toHost(topology.sequencer(), placed(1)));
    driver.receive(toHost(topology.sequencer(), new ActorMessage.Cut(1)));
    takeTurn(driver);

    assertThat(sent).containsExactly("Seal", "Seal", "1 ran at 0", "2 ran at 1", "Barrier");
  }

  @Test
  void luggageThatCannotBeEncodedEndsTheGenerationAndNoResultLeaves() {
    Program failing =
        new InterceptedProgram(
            SUMS.program(),
            (runner, method, arguments) -> {
              if (method.getName().equals("canonicalForm")) {
                throw new IllegalStateException("planted");
              }
              return method.invoke(runner, arguments);
            });
    context =
        new ActorContext(
            failing, topology, SchedulerTuning.DEFAULT, Tuning.DEFAULT, SerialRun.FIRST_BATCH, 0);
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, 1);
    List<Loan> luggage =
        List.of(
            absent(context.types().record(), "id"),
            absent(
                failing.entityTypes().stream()
                    .filter(type -> type.name().endsWith("Note"))
                    .findAny()
                    .orElseThrow(),
                "n"));
    driver.receive(
        toHost(
            0,
            new ActorMessage.Join(
                1,
                SUMS.submission("id", Call.of("Sums", "note")),
                0,
                true,
                0,
                luggage,
                List.of())));
    takeTurn(driver);

    driver.receive(toHost(topology.sequencer(), placed(0)));
    driver.receive(toHost(topology.sequencer(), new ActorMessage.Cut(1)));
    takeTurn(driver);

    assertThat(sent).containsExactly("Seal", "unstorable");
  }

  private static Loan absent(EntityType type, String key) {
    return new Loan(type, key, 0, Loan.NO_STAMP, Loan.NO_STAMP, ValueSlot.ABSENT);
  }

  /** Its leases and the pace of its seals go by that time. */
  @Test
  void aHostIsToldTheTimeAtWhichItsJobRuns() {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, Long.MAX_VALUE);
    for (int age = 1; age <= 2; age++) {
      driver.receive(toHost(0, read(age, 1)));
      driver.beginTurn();
      driver.advance(nowNanos, true);
      waitNanos += 1_000_000_000;
      jobs.removeFirst().run().run();
    }

    assertThat(sent).containsExactly("Seal", "Seal");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1_000_000_000, true"})
  void otherThreadsDecodeAndEncodeEvenSmallDeliveriesForABusyHost(long nanos, boolean isRelieved) {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, Long.MAX_VALUE);
    workNanos = nanos;
    for (int age = 1; age <= 3; age++) {
      driver.receive(toHost(0, read(age, 1)));
      takeTurn(driver);
    }
    driver.receive(toHost(topology.sequencer(), placed(0)));
    takeTurn(driver);

    assertThat(sent).contains("1 ran at 0");
    assertThat(codecThreads)
        .isEqualTo(isRelieved ? Set.of(CodecThread.DECODER, CodecThread.FIRST_ENCODER) : Set.of());
  }

  @Test
  void whatHasComeAsksForItsPositionsBeforeTheNextBatchRuns() {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, Long.MAX_VALUE);
    driver.receive(toHost(0, read(1, 1)));
    takeTurn(driver);
    driver.receive(toHost(topology.sequencer(), placed(0)));
    driver.receive(toHost(0, read(2, 1)));
    nowNanos += 100_000_000;
    driver.beginTurn();
    driver.advance(nowNanos, true);
    jobs.removeFirst().run().run();

    assertThat(sent).containsExactly("Seal", "Seal");
    assertThat(driver.counters().get(SchedulerCounter.VISITS)).isZero();
  }

  @Test
  void aHostRunsEveryBatchThatHasItsPositionsWithoutAFurtherDelivery() {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, Long.MAX_VALUE);
    int count = 20;
    for (int age = 1; age <= count; age++) {
      driver.receive(toHost(0, read(age, 1)));
      takeTurn(driver);
    }
    for (int number = 0; number < count / 2; number++) {
      driver.receive(toHost(topology.sequencer(), placed(number)));
    }
    takeTurn(driver);

    assertThat(driver.counters().get(SchedulerCounter.VISITS)).isEqualTo(count / 2);
  }

  /** A host that only waits for its positions would wait longer still if turns were long. */
  @ParameterizedTest
  @CsvSource({"1_000_000_000, 5_000, true", "1_000_000_000, 1_000, false", "0, 5_000, false"})
  void aHostHasABacklogOnlyIfItIsBusyAndManyWait(long nanos, int count, boolean hasBacklog) {
    HostDriver driver = driverOf(topology.host(0), HostKind.FAST, Long.MAX_VALUE);
    workNanos = nanos;
    ActorMessage.Join first = (ActorMessage.Join) read(1, 1);
    for (int turn = 0, age = 1; turn < 4; turn++) {
      for (int i = 0; i < count; i++) {
        driver.receive(
            toHost(
                0,
                new ActorMessage.Join(
                    age++, first.submission(), 0, true, 0, List.of(), List.of())));
      }
      takeTurn(driver);
    }

    assertThat(sent.contains("backlog")).isEqualTo(hasBacklog);
  }

  /** Runs the jobs in order, and their events in the opposite one. */
  private void takeTurn(HostDriver driver) {
    nowNanos += 100_000_000;
    driver.beginTurn();
    driver.advance(nowNanos + waitNanos, true);
    List<Runnable> events = new ArrayList<>();
    while (!jobs.isEmpty()) {
      readingsUntilWork = 2;
      events.add(jobs.removeFirst().run());
      readingsUntilWork = 0;
    }
    events.reversed().forEach(Runnable::run);
  }

  private HostDriver driverOf(int address, HostKind kind, long minPipelinedBytes) {
    return new HostDriver(
        context,
        address,
        platformThatOnlyQueuesJobs(),
        kind,
        CrashMarker.NONE,
        minPipelinedBytes,
        this);
  }

  private Envelope toHost(int from, ActorMessage message) {
    return new Envelope(from, topology.host(0), ActorCodec.encode(message));
  }

  private static ActorMessage read(long age, int end) {
    return new ActorMessage.Join(
        age, SUMS.submission("", Call.of("Sums", "upTo", end)), 0, true, 0, List.of(), List.of());
  }

  /** Each batch has one request, so its number is its position. */
  private static ActorMessage placed(long number) {
    return new ActorMessage.Placed(number, number, 0, IdRules.NONE, 0);
  }

  private Platform platformThatOnlyQueuesJobs() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) -> {
              if (method.getName().equals("monotonicNanos")) {
                waitNanos += --readingsUntilWork == 0 ? workNanos : 0;
                return nowNanos + waitNanos;
              } else if (arguments[0] instanceof CodecThread thread) {
                codecThreads.add(thread);
              }
              return jobs.add((Job) arguments[1]);
            });
  }

  @Override
  public void encoded(HostEncoder.Output output) {
    for (Envelope envelope : output.envelopes()) {
      for (ActorMessage message : new ActorCodec(context.types()).decode(envelope)) {
        sent.add(
            message instanceof ActorMessage.Result result
                ? result.age() + " ran at " + result.batchPosition()
                : message.getClass().getSimpleName());
      }
    }
  }

  @Override
  public void hasBacklog() {
    sent.add("backlog");
  }

  @Override
  public void failed(VisitFailure failure) {
    if (failure.unstorableType().isEmpty()) {
      throw failure;
    }
    sent.add("unstorable");
  }
}
