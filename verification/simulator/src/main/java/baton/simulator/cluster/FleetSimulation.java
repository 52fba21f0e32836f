package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.settings.Settings;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Whole workers under a steady load, each on a machine of its own. Only sending takes simulated
 * time of a thread, so this counts what the protocol sends, and times its legs and its pacing.
 */
public final class FleetSimulation {
  /**
   * @param sentMicros for each call, when its post was sent, from the start of the run
   * @param answeredMicros likewise, when the whole post was answered
   * @param traffic the sizes of the peer messages that each worker sent or got, the leader first
   * @param counters how far the workers' counters rose, in all
   */
  public record Measured(
      SubmissionReply[] replies,
      long[] sentMicros,
      long[] answeredMicros,
      List<LongSummaryStatistics> traffic,
      long appendCount,
      Map<String, Long> counters) {}

  private record OpenPost(SimulatedMachine machine, Runnable resend) {}

  private static final long FRAME_MICROS = 40;
  private static final long JOB_MICROS = 300;

  /** An append takes this, a round trip to its broker, and about one and a half between brokers. */
  private static final long SYNC_MICROS = 4 * MILLI;

  private static final long RETRY_MICROS = 50 * MILLI;
  private static final long PATIENCE_MICROS = 120 * SECOND;

  private final EventLoop loop;
  private final SimulatedCluster cluster;

  /** Those that a worker has, by their first calls. */
  private final Map<Integer, OpenPost> openPosts = new TreeMap<>();

  private int openPostCount;

  public FleetSimulation(
      long seed, Program program, Settings settings, int workerCount, long roundTripMicros) {
    this(seed, program, settings, workerCount, roundTripMicros, /* isRestored= */ false);
  }

  /** The positions of a restored cluster begin at the time in microseconds. */
  public FleetSimulation(
      long seed,
      Program program,
      Settings settings,
      int workerCount,
      long roundTripMicros,
      boolean isRestored) {
    loop = new EventLoop(seed, null);
    cluster =
        new SimulatedCluster(
            loop,
            settings.with("expectedWorkers", workerCount),
            new SimulatedReleases(List.of(program)));
    cluster.isRestored = isRestored;
    cluster.isTimed = true;
    cluster.frameMicros = FRAME_MICROS;
    cluster.maxJobMicros = JOB_MICROS;
    cluster.appendMicros = SYNC_MICROS + 5 * roundTripMicros / 2;
    cluster.network.minDelayMicros = roundTripMicros / 2;
    cluster.network.maxDelayMicros = MILLI / 2;
    for (int i = 0; i < workerCount; i++) {
      cluster.addMachine().start();
    }
    if (!loop.runUntil(cluster::isWhole, PATIENCE_MICROS)) {
      throw new AssertionError("the cluster has not formed");
    }
  }

  /** From now on, code takes as long as that clock of the processor's time says. */
  public void chargeCpu(LongSupplier cpuNanos) {
    cluster.cpuNanos = cpuNanos;
  }

  /** The rank of the worker that has hosted the most requests. */
  public int busiestHost() {
    List<Long> counts = hostedCounts();
    return counts.indexOf(Collections.max(counts));
  }

  /** How many requests each worker has hosted so far, by rank. */
  public List<Long> hostedCounts() {
    return members().stream()
        .map(machine -> machine.process().orElseThrow().worker.status().counters())
        .map(counters -> counters.getOrDefault("hosted_requests", 0L))
        .toList();
  }

  public void idle(long micros) {
    loop.runFor(micros);
  }

  /** Stops the worker of that rank for a while, after that long. */
  public void freeze(int worker, long afterMicros, long micros) {
    SimulatedProcess process = members().get(worker).process().orElseThrow();
    loop.after(afterMicros, () -> process.freeze(micros));
  }

  /** Has the worker of that rank hand its partitions over, after that long. */
  public void leave(int worker, long afterMicros) {
    SimulatedProcess process = members().get(worker).process().orElseThrow();
    loop.after(afterMicros, () -> process.post(leaver -> leaver.leave(() -> {})));
  }

  /** Kills the worker of that rank after that long. Its clients send their posts to others. */
  public void kill(int worker, long afterMicros) {
    SimulatedMachine machine = members().get(worker);
    loop.after(
        afterMicros,
        () -> {
          machine.stop();
          openPosts.values().stream()
              .filter(post -> post.machine == machine)
              .toList()
              .forEach(post -> post.resend.run());
        });
  }

  /**
   * Sends the calls in posts of that size, to random workers at random times, until all have
   * replies.
   */
  public Measured run(List<Submission.Call> calls, int callsPerSecond, int postSize) {
    List<SimulatedMachine> members = members();
    members.forEach(machine -> machine.traffic = new LongSummaryStatistics());
    Map<String, Long> counters = new TreeMap<>();
    List<SimulatedProcess> processes = cluster.processes(); // Some may die in the run.
    addCounters(processes, counters, -1);
    long appendCount = cluster.log.appendCount();
    SubmissionReply[] replies = new SubmissionReply[calls.size()];
    long[] sent = new long[calls.size()];
    long[] answered = new long[calls.size()];
    long start = loop.now();
    double micros = 0;
    for (int first = 0; first < calls.size(); first += postSize) {
      int from = first;
      int to = Math.min(calls.size(), first + postSize);
      micros += loop.random.nextExponential() * postSize * SECOND / callsPerSecond;
      Arrays.fill(sent, from, to, (long) micros);
      openPostCount++;
      loop.after(
          (long) micros,
          () ->
              post(
                  calls,
                  IntStream.range(from, to).toArray(),
                  replies,
                  () -> Arrays.fill(answered, from, to, loop.now() - start)));
    }
    if (!loop.runUntil(() -> openPostCount == 0, (long) micros + PATIENCE_MICROS)) {
      throw new AssertionError(openPostCount + " posts have no answer");
    }
    addCounters(processes, counters, 1);
    return new Measured(
        replies,
        sent,
        answered,
        members.stream().map(machine -> machine.traffic).toList(),
        cluster.log.appendCount() - appendCount,
        counters);
  }

  private void post(
      List<Submission.Call> calls, int[] indexes, SubmissionReply[] replies, Runnable done) {
    List<Submission> post = Arrays.stream(indexes).<Submission>mapToObj(calls::get).toList();
    Consumer<SubmissionReply[]> callback =
        answers -> {
          openPosts.remove(indexes[0]);
          for (int i = 0; i < indexes.length; i++) {
            replies[indexes[i]] = answers[i];
          }
          int[] refused = Arrays.stream(indexes).filter(i -> replies[i] == null).toArray();
          if (refused.length == 0) {
            openPostCount--;
            done.run();
          } else {
            loop.after(RETRY_MICROS, () -> post(calls, refused, replies, done));
          }
        };
    SimulatedMachine machine = cluster.anyMachine();
    if (machine.process().orElse(null) instanceof SimulatedProcess process
        && !process.worker.status().isResting()) {
      openPosts.put(indexes[0], new OpenPost(machine, () -> post(calls, indexes, replies, done)));
      process.post(worker -> worker.submit(indexes[0], post, callback));
    } else {
      post(calls, indexes, replies, done);
    }
  }

  private static void addCounters(
      List<SimulatedProcess> processes, Map<String, Long> sums, int sign) {
    for (SimulatedProcess process : processes) {
      process
          .worker
          .status()
          .counters()
          .forEach((name, total) -> sums.merge(name, sign * total, Long::sum));
    }
  }

  private List<SimulatedMachine> members() {
    List<String> names =
        cluster.processes().getFirst().worker.status().members().stream()
            .map(ClusterMember::name)
            .toList();
    List<SimulatedMachine> machines = new ArrayList<>(cluster.machines);
    machines.removeIf(machine -> machine.process().isEmpty());
    machines.sort(Comparator.comparingInt(machine -> names.indexOf(machine.name())));
    return machines;
  }
}
