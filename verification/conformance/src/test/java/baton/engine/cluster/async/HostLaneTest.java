package baton.engine.cluster.async;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.conformance.schedule.PlainAndCompiled;
import baton.conformance.schedule.SerialRun;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncTuning;
import baton.engine.async.host.HostEncoder;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.AsyncOutbox;
import baton.engine.async.wire.Topology;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.VisitFailure;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.testkit.Call;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostLaneTest implements HostLane.Results {

  private static final PlainAndCompiled SUMS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Sums {
                @Workflow(readOnly = true) public static long upTo(int end) {
                  long sum = 0;
                  for (int n = 0; n < end; n++) sum += n;
                  return sum;
                }
              }
              """));

  private final List<Job> jobs = new ArrayList<>();

  /** Or each change of generation would put one more run of it ahead of the one that counts. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aLongRequestThatStillWaitsForItsThreadEndsWithItsGeneration(boolean ends, int runCount) {
    Topology topology = new Topology(Placement.even(1), 1, 1);
    AsyncContext context =
        new AsyncContext(
            SUMS.program(),
            topology,
            AsyncTuning.DEFAULT,
            Tuning.DEFAULT,
            SerialRun.FIRST_BATCH,
            0);
    HostLane lane =
        new HostLane(
            context,
            topology.slowHost(0),
            platformThatOnlyQueuesJobs(),
            RehearsalLane.RESERVING,
            CrashMarker.NONE,
            Long.MAX_VALUE,
            this);
    AsyncOutbox origin = new AsyncOutbox(topology, 0);
    origin.send(
        topology.slowHost(0),
        new AsyncMessage.Join(
            1,
            SUMS.submission("", Call.of("Sums", "upTo", 300_000)),
            0,
            true,
            0,
            List.of(),
            List.of()));
    origin.take().forEach(lane::receive);
    lane.advance(0, true);

    if (ends) {
      lane.close();
    }

    assertThat(jobs).isNotEmpty();
    jobs.forEach(job -> job.run().run());
    assertThat(lane.counters().get(AsyncCounter.VISITS)).isEqualTo(runCount);
  }

  private Platform platformThatOnlyQueuesJobs() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) ->
                method.getName().equals("monotonicNanos") ? 0L : jobs.add((Job) arguments[1]));
  }

  @Override
  public void encoded(HostEncoder.Output output) {}

  @Override
  public void failed(VisitFailure failure) {
    throw failure;
  }
}
