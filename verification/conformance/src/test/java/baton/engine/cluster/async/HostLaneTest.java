package baton.engine.cluster.async;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.compiler.application.ApplicationReader;
import baton.conformance.schedule.PlainAndCompiled;
import baton.conformance.schedule.SerialRun;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncTuning;
import baton.engine.async.host.HostEncoder;
import baton.engine.async.wire.AsyncCodec;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Envelope;
import baton.engine.async.wire.Loan;
import baton.engine.async.wire.Topology;
import baton.engine.batch.IdRules;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.ValueSlot;
import baton.engine.run.VisitFailure;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.simulator.cluster.InterceptedProgram;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostLaneTest implements HostLane.Results {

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
  private AsyncContext context =
      new AsyncContext(
          SUMS.program(), topology, AsyncTuning.DEFAULT, Tuning.DEFAULT, SerialRun.FIRST_BATCH, 0);
  private final List<Job> jobs = new ArrayList<>();
  private final List<String> sent = new ArrayList<>();
  private long nowNanos;

  /** How long each job waits for its thread. */
  private long waitNanos;

  /** Or each change of generation would put one more run of it ahead of the one that counts. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aLongRequestThatStillWaitsForItsThreadEndsWithItsGeneration(boolean ends, int runCount) {
    HostLane lane = laneOf(topology.slowHost(0), RehearsalLane.RESERVING, Long.MAX_VALUE);
    lane.receive(new Envelope(0, topology.slowHost(0), AsyncCodec.encode(read(1, 300_000))));
    lane.advance(0, true);

    if (ends) {
      lane.close();
    }

    assertThat(jobs).isNotEmpty();
    jobs.forEach(job -> job.run().run());
    assertThat(lane.counters().get(AsyncCounter.VISITS)).isEqualTo(runCount);
  }

  @Test
  void aLongRequestsResultDoesNotWaitForTheNextRun() {
    int slowHost = topology.slowHost(0);
    HostLane lane = laneOf(slowHost, RehearsalLane.RESERVING, Long.MAX_VALUE);
    for (int age = 1; age <= 2; age++) {
      lane.receive(new Envelope(0, slowHost, AsyncCodec.encode(read(age, 300_000))));
      takeTurn(lane);
    }

    lane.receive(new Envelope(topology.sequencer(), slowHost, AsyncCodec.encode(placed(0))));
    takeTurn(lane);

    assertThat(sent).contains("1 ran at 0");
    assertThat(lane.counters().get(AsyncCounter.VISITS)).isOne();
  }

  /** A mark that passed a batch's luggage would leave its writes out of the snapshot. */
  @Test
  void aHostsEnvelopesKeepTheirOrderWhenItsEncodersEndInAnother() {
    HostLane lane = laneOf(topology.host(0), RehearsalLane.PLAIN, 1);
    for (int age = 1; age <= 2; age++) {
      lane.receive(toHost(0, read(age, 1)));
      takeTurn(lane);
    }

    lane.receive(toHost(topology.sequencer(), placed(0)));
    lane.receive(toHost(topology.sequencer(), placed(1)));
    lane.receive(toHost(topology.sequencer(), new AsyncMessage.Cut(1)));
    takeTurn(lane);

    assertThat(sent).containsExactly("Seal", "Seal", "1 ran at 0", "2 ran at 1", "Mark");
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
        new AsyncContext(
            failing, topology, AsyncTuning.DEFAULT, Tuning.DEFAULT, SerialRun.FIRST_BATCH, 0);
    HostLane lane = laneOf(topology.host(0), RehearsalLane.PLAIN, 1);
    List<Loan> luggage =
        List.of(
            absent(context.types().record(), "id"),
            absent(
                failing.entityTypes().stream()
                    .filter(type -> type.name().endsWith("Note"))
                    .findAny()
                    .orElseThrow(),
                "n"));
    lane.receive(
        toHost(
            0,
            new AsyncMessage.Join(
                1,
                SUMS.submission("id", Call.of("Sums", "note")),
                0,
                true,
                0,
                luggage,
                List.of())));
    takeTurn(lane);

    lane.receive(toHost(topology.sequencer(), placed(0)));
    lane.receive(toHost(topology.sequencer(), new AsyncMessage.Cut(1)));
    takeTurn(lane);

    assertThat(sent).containsExactly("Seal", "unstorable");
  }

  private static Loan absent(EntityType type, String key) {
    return new Loan(type, key, 0, Loan.NO_STAMP, Loan.NO_STAMP, ValueSlot.ABSENT);
  }

  /** Its leases and the pace of its seals go by that time. */
  @Test
  void aHostIsToldTheTimeAtWhichItsJobRuns() {
    HostLane lane = laneOf(topology.host(0), RehearsalLane.PLAIN, Long.MAX_VALUE);
    for (int age = 1; age <= 2; age++) {
      lane.receive(toHost(0, read(age, 1)));
      lane.beginTurn();
      lane.advance(nowNanos, true);
      waitNanos += 1_000_000_000;
      jobs.removeFirst().run().run();
    }

    assertThat(sent).containsExactly("Seal", "Seal");
  }

  /** Runs the jobs in order, and their events in the opposite one. */
  private void takeTurn(HostLane lane) {
    nowNanos += 100_000_000;
    lane.beginTurn();
    lane.advance(nowNanos, true);
    List<Runnable> events = new ArrayList<>();
    while (!jobs.isEmpty()) {
      events.add(jobs.removeFirst().run());
    }
    events.reversed().forEach(Runnable::run);
  }

  private HostLane laneOf(int address, RehearsalLane thread, long minPipelinedBytes) {
    return new HostLane(
        context,
        address,
        platformThatOnlyQueuesJobs(),
        thread,
        CrashMarker.NONE,
        minPipelinedBytes,
        this);
  }

  private Envelope toHost(int from, AsyncMessage message) {
    return new Envelope(from, topology.host(0), AsyncCodec.encode(message));
  }

  private static AsyncMessage read(long age, int end) {
    return new AsyncMessage.Join(
        age, SUMS.submission("", Call.of("Sums", "upTo", end)), 0, true, 0, List.of(), List.of());
  }

  /** Each batch has one request, so its number is its position. */
  private static AsyncMessage placed(long number) {
    return new AsyncMessage.Placed(number, number, 0, IdRules.NONE, 0);
  }

  private Platform platformThatOnlyQueuesJobs() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) ->
                method.getName().equals("monotonicNanos")
                    ? (Object) (nowNanos + waitNanos)
                    : jobs.add((Job) arguments[1]));
  }

  @Override
  public void encoded(HostEncoder.Output output) {
    for (Envelope envelope : output.envelopes()) {
      for (AsyncMessage message : new AsyncCodec(context.types()).decode(envelope)) {
        sent.add(
            message instanceof AsyncMessage.Result result
                ? result.age() + " ran at " + result.batchPosition()
                : message.getClass().getSimpleName());
      }
    }
  }

  @Override
  public void failed(VisitFailure failure) {
    if (failure.unstorableType().isEmpty()) {
      throw failure;
    }
    sent.add("unstorable");
  }
}
