package baton.engine.cluster.async;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.drive.RequestLine;
import baton.benchmarks.mix.Mix;
import baton.compiler.application.ApplicationReader;
import baton.engine.async.Shard;
import baton.engine.async.common.*;
import baton.engine.async.host.HostEncoder;
import baton.engine.async.order.PositionSequencer;
import baton.engine.async.wire.*;
import baton.engine.batch.*;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.port.*;
import baton.engine.pending.PendingIndex;
import baton.engine.run.*;
import baton.engine.settings.Tuning;
import baton.engine.state.*;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import baton.workloads.*;
import baton.workloads.profiles.Profile;
import java.io.*;
import java.lang.management.*;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** Runs the real actors of many workers on one thread. Each step takes its measured CPU time on a simulated core. */
public final class Model {
  static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();
  static final int WORKERS = Integer.getInteger("w", 8),
      RATE = Integer.getInteger("rate", 0),
      CLIENTS = Integer.getInteger("clients", 400);
  static final int POST = 100,
      PARTS = Integer.getInteger("parts", 10),
      PERCENT = Integer.getInteger("cost", 100);
  static final long MS = 1_000_000,
      LINK = 1_000L * Integer.getInteger("link", 150),
      LOG = 15 * MS,
      FRAME = 300_000,
      CUT = MS * Integer.getInteger("cut", 700);

  record Event(long at, long number, Runnable run) {}

  static final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  static long clock, eventCount, cpuAtStart = -1;

  static long now() {
    return clock
        + (cpuAtStart < 0 ? 0 : (CPU.getCurrentThreadCpuTime() - cpuAtStart) * PERCENT / 100);
  }

  static void at(long nanos, Runnable run) {
    events.add(new Event(Math.max(clock, nanos), eventCount++, run));
  }

  static final class Core {
    final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
    boolean isBusy;
    long used;

    void post(Runnable job) {
      at(
          now(),
          () -> {
            jobs.add(job);
            if (!isBusy) next();
          });
    }

    void next() {
      isBusy = !jobs.isEmpty();
      if (isBusy) {
        cpuAtStart = CPU.getCurrentThreadCpuTime();
        jobs.remove().run();
        long end = now();
        cpuAtStart = -1;
        used += end - clock;
        at(end, this::next);
      }
    }
  }

  static final class Post {
    int left;
    long sentAt;
  }

  record Sent(Submission submission, Post post) implements ClientRequest {}

  static AsyncContext context;
  static final List<Node> nodes = new ArrayList<>();
  static PositionSequencer sequencer;
  static CommitQueue commits;
  static int unstored;
  static long cutAt, cutPosition, bytes;

  static final class Node implements HostLane.Results {
    final int self;
    final Core engine = new Core(),
        plain = new Core(),
        slow = new Core(),
        decoder = new Core(),
        encoder = new Core();
    final Map<ByteBuffer, byte[]> store = new HashMap<>(1 << 19);
    final Overlay overlay = new Overlay(key -> store.get(ByteBuffer.wrap(key)));
    final Shard shard;
    final HostLane host, slowHost;
    final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
    final ArrayDeque<Sent> queue = new ArrayDeque<>();
    final ArrayDeque<Envelope> mail = new ArrayDeque<>();
    final Map<Node, List<Runnable>> frames = new LinkedHashMap<>();
    boolean isDue;
    long nextTurn, timer = Long.MAX_VALUE, assured;

    Node(int self) {
      this.self = self;
      shard = new Shard(context, self, overlay, new PendingIndex(overlay), CrashMarker.NONE);
      Platform platform =
          (Platform)
              Proxy.newProxyInstance(
                  Model.class.getClassLoader(),
                  new Class<?>[] {Platform.class},
                  (_, _, args) -> {
                    if (args == null) return now();
                    Core core =
                        args[0] == RehearsalLane.PLAIN
                            ? plain
                            : args[0] instanceof CodecLane lane
                                ? lane.ordinal() == 0 ? decoder : encoder
                                : slow;
                    core.post(
                        () -> {
                          Runnable event = ((Job) args[1]).run();
                          tell(now(), event);
                        });
                    return null;
                  });
      host =
          new HostLane(
              context,
              context.topology().host(self),
              platform,
              RehearsalLane.PLAIN,
              CrashMarker.NONE,
              32 << 10,
              this);
      slowHost =
          new HostLane(
              context,
              context.topology().slowHost(self),
              platform,
              RehearsalLane.RESERVING,
              CrashMarker.NONE,
              Long.MAX_VALUE,
              this);
    }

    void tell(long nanos, Runnable event) {
      at(
          nanos,
          () -> {
            inbox.add(event);
            if (!isDue) {
              isDue = true;
              at(nextTurn, () -> engine.post(this::turn));
            }
          });
    }

    void turn() {
      isDue = false;
      host.beginTurn();
      slowHost.beginTurn();
      while (inbox.poll() instanceof Runnable event) event.run();
      deliver();
      if (shard.room() > 0 || clock >= assured) {
        long nanos = now();
        for (int left = Math.clamp(shard.room(), 32, 512); left > 0 && !queue.isEmpty(); left--)
          shard.submit(queue.remove(), nanos);
        assured = clock + 100 * MS;
      }
      while (true) {
        advance();
        if (!(frames.remove(this) instanceof List<Runnable> own)) break;
        own.forEach(Runnable::run);
      }
      long nanos = now();
      wake(Math.min(host.advance(nanos, true), slowHost.advance(nanos, true)));
      if (!queue.isEmpty()) wake(shard.room() > 0 ? nanos : assured);
      nextTurn = Math.max(nextTurn, clock - 8 * MS) + Math.min(4 * MS, FRAME * (1 + frames.size()));
      frames.forEach((to, all) -> to.tell(nanos + LINK, () -> all.forEach(Runnable::run)));
      frames.clear();
    }

    void wake(long nanos) {
      if (nanos < timer) {
        timer = nanos;
        tell(nanos, () -> timer = timer == nanos ? Long.MAX_VALUE : timer);
      }
    }

    void deliver() {
      shard.receiveAll(mail, now());
      mail.clear();
    }

    void advance() {
      deliver();
      long nanos = now();
      Shard.Output out = shard.advance(nanos);
      encoded(new HostEncoder.Output(out.envelopes(), out.reports()));
      wake(out.wakeAtNanos());
      if (!out.answers().isEmpty()) at(nanos + LINK, () -> out.answers().forEach(Model::answered));
      if (out.part() != null)
        at(
            nanos + 60 * MS,
            () -> {
              for (Change change : out.part().changes())
                store.compute(ByteBuffer.wrap(change.key()), (_, _) -> change.value());
              overlay.dropOldestCut();
              unstored--;
            });
      if (self == 0) lead(nanos);
    }

    void lead(long nanos) {
      if (nanos >= cutAt + CUT
          && unstored == 0
          && commits.settledPosition() >= cutPosition
          && sequencer.allowsCut()) {
        cutAt = nanos;
        unstored = WORKERS;
        cutPosition = sequencer.cut();
      }
      sequencer.place(nanos / MS, IdRules.NONE);
      PositionSequencer.Output out = sequencer.take();
      for (PositionSequencer.Range range : out.ranges()) {
        commits.placed(range.batch(), range.endPosition());
        if (range.isVoid())
          commits.reported(range.batch().firstPosition(), new long[0], List.of(), 0, 0);
      }
      encoded(new HostEncoder.Output(out.envelopes(), List.of()));
      if (commits.nextManifest().orElse(null) instanceof Manifest manifest)
        tell(
            nanos + LOG,
            () -> {
              commits.committed();
              sequencer.committed(
                  manifest.settledPosition(),
                  manifest.batches().stream().mapToLong(Manifest.Listed::firstPosition).toArray());
            });
    }

    void send(Node to, Runnable event) {
      frames.computeIfAbsent(to, _ -> new ArrayList<>()).add(event);
    }

    @Override
    public void encoded(HostEncoder.Output out) {
      for (Envelope each : out.envelopes()) {
        if (each.to() == Topology.EVERY_ACTOR) {
          for (Node to : nodes)
            send(
                to,
                () -> {
                  to.mail.add(each);
                  to.host.receive(each);
                  to.slowHost.receive(each);
                });
          continue;
        }
        for (Envelope one : context.topology().spread(List.of(each))) route(one);
      }
      report(out);
    }

    void route(Envelope each) {
      Node to = nodes.get(each.to() % WORKERS);
      bytes += each.bytes().length();
      send(
          to,
          () -> {
            switch (each.to() / WORKERS) {
              case 0 -> to.mail.add(each);
              case 1 -> to.host.receive(each);
              case 2 -> to.slowHost.receive(each);
              default -> sequencer.receive(each);
            }
          });
    }

    void report(HostEncoder.Output out) {
      for (BatchReport report : out.reports())
        send(
            nodes.getFirst(),
            () -> {
              sequencer.reported(report.firstPosition());
              commits.reported(
                  report.firstPosition(), report.sources(), List.of(), report.digest(), 0);
            });
    }

    @Override
    public void failed(VisitFailure failure) {
      throw failure;
    }
  }

  static List<Submission.Call> calls;
  static int sentCount, doneCount, postCount;
  static boolean isClosedLoop;
  static final List<Long> waits = new ArrayList<>();

  static void post() {
    Post post = new Post();
    post.sentAt = clock;
    Node node = nodes.get(postCount++ % WORKERS);
    for (; post.left < POST && sentCount < calls.size(); post.left++)
      node.queue.add(new Sent(calls.set(sentCount++, null), post));
    node.tell(clock + LINK, () -> {});
    if (!isClosedLoop && sentCount < calls.size())
      at(clock + 1_000 * MS * POST / RATE, Model::post);
  }

  static void answered(RequestAnswer answer) {
    Post post = ((Sent) answer.request()).post;
    doneCount++;
    if (--post.left == 0) {
      waits.add(clock - post.sentAt);
      if (isClosedLoop && sentCount < calls.size()) post();
    }
  }

  record Mark(long nanos, int done, int waitCount, long[][] used, Map<String, Long> counters) {
    static Mark now() {
      Map<String, Long> sums = new TreeMap<>(Map.of("kb", bytes >> 10));
      for (Node node : nodes) {
        node.shard.counters().addTo(sums);
        node.host.counters().addTo(sums);
        node.slowHost.counters().addTo(sums);
      }
      sequencer.counters().addTo(sums);
      return new Mark(
          clock,
          doneCount,
          waits.size(),
          nodes.stream()
              .map(
                  n ->
                      new long[] {
                        n.engine.used,
                        n.plain.used,
                        n.decoder.used + n.encoder.used + n.slow.used,
                        n.host.counters().get(AsyncCounter.HOSTED_REQUESTS)
                      })
              .toArray(long[][]::new),
          sums);
    }

    void printSince(Mark from, String name, boolean hasCounters) {
      double count = done - from.done, span = nanos - from.nanos;
      long[] sorted =
          LongStream.concat(
                  LongStream.of(0),
                  waits.subList(from.waitCount, waitCount).stream().mapToLong(x -> x / MS))
              .sorted()
              .toArray();
      LongSummaryStatistics[] use =
          IntStream.range(0, 4)
              .mapToObj(
                  k ->
                      IntStream.range(0, WORKERS)
                          .mapToLong(w -> used[w][k] - from.used[w][k])
                          .summaryStatistics())
              .toArray(LongSummaryStatistics[]::new);
      java.util.function.ToDoubleFunction<String> rise =
          key ->
              100 * (counters.getOrDefault(key, 0L) - from.counters.getOrDefault(key, 0L)) / count;
      System.out.printf(
          "%s %4.0fk/s p50 %3d p99 %4d max %4d | us: engine %4.1f (%2.0f%%) hosts %4.1f hottest"
              + " %4.1f (%2.0f%%, share %2.0f%%) codecs %3.1f | miss %.2f convoy %.1f moved %.1f"
              + " barred %.1f%n",
          name,
          count / span * 1e6,
          sorted[sorted.length / 2],
          sorted[(int) (sorted.length * 0.99)],
          sorted[sorted.length - 1],
          use[0].getSum() / count / 1e3,
          100 * use[0].getMax() / span,
          use[1].getSum() / count / 1e3,
          use[1].getMax() / count / 1e3,
          100 * use[1].getMax() / span,
          100 * use[3].getMax() / count,
          use[2].getSum() / count / 1e3,
          rise.applyAsDouble("struck_for_missing_object"),
          rise.applyAsDouble("struck_in_a_convoy"),
          rise.applyAsDouble("redirected_requests"),
          rise.applyAsDouble("struck_as_barred"));
      if (hasCounters)
        System.out.println(
            "    "
                + counters.keySet().stream()
                    .filter(
                        key ->
                            rise.applyAsDouble(key) >= 0.01
                                && !key.matches(
                                    "stage_micros.*|stage_waits,.*|stage_waits_over,stage=(?!host).*|submissions|transactions|departures|arrivals|answers_out.*|continuation.*|versions.*|standing_b.*|travels.*|visits"))
                    .map(
                        key ->
                            "%s %.2f"
                                .formatted(
                                    key.replace("stage_waits_over,stage=host,millis=", ">"),
                                    rise.applyAsDouble(key)))
                    .collect(Collectors.joining(", ")));
    }
  }

  static void run(List<Submission.Call> phase, boolean isLoad) {
    calls = new ArrayList<>(phase);
    phase.clear();
    sentCount = doneCount = 0;
    isClosedLoop = !isLoad || RATE == 0;
    for (int i = 0; i < (isClosedLoop ? isLoad ? CLIENTS : 20 : 1) && sentCount < calls.size(); i++)
      post();
    Mark last = Mark.now(), warm = last;
    long limit = clock + 1_000 * MS * Integer.getInteger("limit", 30);
    for (int part = 1; part <= PARTS && (clock < limit || !isLoad); part++) {
      // The measurement ends with the last sending, so that the drain is left out.
      while (isLoad
          ? sentCount < (long) calls.size() * part / PARTS && clock < limit
          : doneCount < calls.size()) {
        Event event = events.remove();
        clock = event.at;
        event.run.run();
      }
      Mark mark = Mark.now();
      if (isLoad) mark.printSince(last, "%6.2f".formatted(clock / 1e9), Boolean.getBoolean("v"));
      last = mark;
      warm = part == PARTS * 4 / 10 && clock < limit ? mark : warm;
    }
    if (isLoad) last.printSince(warm, " TOTAL", true);
  }

  static List<Submission.Call> encode(Program program, Stream<WorkloadCall> all) {
    return all.map(
            c ->
                new Submission.Call(
                    c.id(), program.catalogue().encode(c.type(), c.key(), c.method(), c.args())))
        .toList();
  }

  /** The arguments are a mix or @profile, a count of requests, and a folder that keeps them. */
  public static void main(String[] args) {
    new baton.abi.values.RunnerThread(
            "model",
            () -> {
              try {
                start(args);
              } catch (Exception e) {
                throw new IllegalStateException(e);
              }
            })
        .start();
  }

  static void start(String[] args) throws Exception {
    int count = Integer.parseInt(args[1]);
    Workload workload =
        args[0].startsWith("@")
            ? Profile.named(args[0].substring(1))
                .workload(
                    WorkloadSize.of(
                        1, Double.parseDouble(System.getProperty("scale", "0.005")), count))
            : null;
    Mix mix = workload == null ? Mix.named(args[0], count) : null;
    Program program =
        Testkit.compile(
            ApplicationReader.read(
                mix == null ? BatonCommand.example(workload.application()) : mix.app()));
    Path kept = Path.of(args[2], Path.of(args[0]).getFileName() + "-" + count + ".bin");
    if (!Files.exists(kept)) {
      List<List<Submission.Call>> phases = new ArrayList<>();
      if (mix == null) {
        for (SetupPhase phase : workload.setup()) phases.add(encode(program, phase.calls()));
        phases.add(encode(program, LongStream.range(0, count).mapToObj(workload::request)));
      } else {
        for (var phase :
            mix.requests(1, Path.of(args[2])).stream()
                .collect(
                    Collectors.groupingBy(RequestLine::phase, TreeMap::new, Collectors.toList()))
                .values()) {
          phases.add(encode(program, phase.stream().map(RequestLine::call)));
          if (phase.getFirst().isLoad()) break;
        }
      }
      try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(kept)))) {
        out.writeInt(phases.size());
        for (var phase : phases) {
          out.writeInt(phase.size());
          for (var call : phase) {
            out.writeUTF(call.requestId() == null ? "\0" : call.requestId());
            out.writeInt(call.call().length);
            out.write(call.call());
          }
        }
      }
    }
    AsyncTuning tuning = AsyncTuning.DEFAULT;
    for (String name : System.getProperties().stringPropertyNames())
      tuning =
          name.startsWith("t.") ? tuning.with(name.substring(2), System.getProperty(name)) : tuning;
    context =
        new AsyncContext(
            program,
            new Topology(Placement.even(WORKERS), WORKERS, WORKERS),
            tuning,
            Tuning.DEFAULT,
            new Batch(0, 0, 1, 2, Limits.DEFAULT),
            1);
    sequencer = new PositionSequencer(context);
    commits = new CommitQueue(context.first(), 0);
    for (int i = 0; i < WORKERS; i++) nodes.add(new Node(i));
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(kept)))) {
      for (int left = in.readInt(); left > 0; left--) {
        List<Submission.Call> phase = new ArrayList<>();
        for (int n = in.readInt(); n > 0; n--) {
          String id = in.readUTF();
          phase.add(new Submission.Call(id.equals("\0") ? null : id, in.readNBytes(in.readInt())));
        }
        run(phase, left == 1);
      }
    }
  }
}
