package baton.benchmarks.mix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.benchmarks.drive.BatchClient;
import baton.benchmarks.drive.HttpEncoding;
import baton.benchmarks.drive.RequestLine;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends one stage of a run, each request until it has a final reply or the time is up. */
final class MixSender {
  /**
   * @param rate requests a second, or 0 for a closed loop
   * @param clients the most calls that are open at once, apart from those of timed requests
   * @param batchSize the most requests in a call
   */
  record Pacing(int rate, int clients, int batchSize, Duration limit) {}

  /**
   * What became of a request. Times are from {@link System#nanoTime}, and {@link #NEVER} for what
   * did not happen.
   *
   * @param dueNanos its scheduled time, or in a closed loop its first sending
   * @param reply a JSON null if it had none
   */
  record Outcome(
      WorkloadCall call, long dueNanos, long sentNanos, long answeredNanos, JsonNode reply) {
    static final long NEVER = Long.MAX_VALUE;

    private static final Map<String, JsonNode> BY_STATUS = new ConcurrentHashMap<>();

    Outcome withStatusOnly() {
      JsonNode shared =
          BY_STATUS.computeIfAbsent(
              reply.get("status").textValue(),
              status -> HttpEncoding.JSON.createObjectNode().put("status", status));
      return new Outcome(call, dueNanos, sentNanos, answeredNanos, shared);
    }

    boolean isAnswered() {
      return HttpEncoding.isCommitted(reply)
          || HttpEncoding.isAborted(reply)
          || HttpEncoding.isRead(reply);
    }
  }

  /** The time that a stage took, and how often a request had to be sent again. */
  record Span(long startNanos, long endNanos, boolean gaveUp, long retries) {}

  /** In an open loop, a request waits this long at most for others to share its call. */
  private static final double LINGER_SECONDS = 0.001;

  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final int MAX_DOUBLINGS = 4;

  private final BatchClient client;
  private final Pacing pacing;
  private final KeptParts keptParts = new KeptParts();
  private final List<Batch> batches;
  private final List<Batch> timed = new ArrayList<>();
  private final AtomicInteger nextBatch = new AtomicInteger();
  private final CountDownLatch allSent;
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private int timedSent;
  private long startNanos;
  private long endNanos;

  /**
   * @param timedLines in order of time, each for a call of its own; the first is due at once, and
   *     those that are not due before the last of {@code calls} is sent are left out
   */
  MixSender(
      BatchClient client, Pacing pacing, List<WorkloadCall> calls, List<RequestLine> timedLines) {
    this.client = client;
    this.pacing = pacing;
    double gapNanos = pacing.rate == 0 ? 0 : 1e9 / pacing.rate;
    int size =
        pacing.rate == 0
            ? pacing.batchSize
            : Math.clamp((long) (pacing.rate * LINGER_SECONDS), 1, pacing.batchSize);
    batches =
        IntStream.range(0, Math.ceilDiv(calls.size(), size))
            .parallel()
            .mapToObj(
                n ->
                    new Batch(
                        calls.subList(n * size, Math.min(calls.size(), (n + 1) * size)),
                        pacing.rate == 0 ? -1 : (long) (gapNanos * n * size),
                        gapNanos))
            .toList();
    allSent = new CountDownLatch(batches.size());
    for (RequestLine line : timedLines) {
      double seconds = line.atSeconds() - timedLines.getFirst().atSeconds();
      timed.add(new Batch(List.of(line.call()), (long) (seconds * 1e9), 0));
    }
  }

  Span run() throws IOException, InterruptedException {
    boolean finished;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      startNanos = System.nanoTime();
      long deadlineNanos = startNanos + pacing.limit.toNanos();
      for (int i = Math.min(pacing.clients, batches.size()); i > 0; i--) {
        threads.execute(() -> guarded(this::sendBatches));
      }
      for (Batch batch : timed) {
        long dueNanos = batch.dueNanos(0);
        if (dueNanos > deadlineNanos
            || allSent.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          break;
        }
        timedSent++;
        threads.execute(() -> guarded(batch::deliver));
      }
      threads.shutdown();
      finished = threads.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      threads.shutdownNow();
    }
    endNanos = System.nanoTime();
    if (failure.get() != null) {
      throw new IOException(failure.get().getMessage(), failure.get());
    }
    return new Span(startNanos, endNanos, !finished, sent().mapToLong(b -> b.retries).sum());
  }

  /** How many of the timed requests the run used up. */
  int timedSent() {
    return timedSent;
  }

  /**
   * Parses the replies, which costs more than the run itself did.
   *
   * @param keepsReplies whether an answered request needs more of its reply than the status
   */
  List<Outcome> outcomes(boolean keepsReplies) {
    return sent().toList().parallelStream()
        .flatMap(batch -> batch.outcomes().stream())
        .map(outcome -> keepsReplies || !outcome.isAnswered() ? outcome : outcome.withStatusOnly())
        .toList();
  }

  private Stream<Batch> sent() {
    return Stream.concat(batches.stream(), timed.stream().limit(timedSent));
  }

  private void sendBatches() throws InterruptedException {
    for (int n = nextBatch.getAndIncrement();
        n < batches.size() && failure.get() == null;
        n = nextBatch.getAndIncrement()) {
      Batch batch = batches.get(n);
      if (pacing.rate > 0) {
        TimeUnit.NANOSECONDS.sleep(batch.dueNanos(batch.calls.size() - 1) - System.nanoTime());
      }
      allSent.countDown();
      batch.deliver();
    }
  }

  private interface Task {
    void run() throws InterruptedException;
  }

  private void guarded(Task task) {
    try {
      task.run();
    } catch (InterruptedException timeIsUp) {
      // What this client had open stays unanswered.
    } catch (RuntimeException problem) {
      failure.compareAndSet(null, problem);
      while (allSent.getCount() > 0) {
        allSent.countDown();
      }
    }
  }

  /** One sending of some of a batch's requests, which have those places in it. */
  private final class Attempt implements BatchClient.Receiver {
    private final int[] places;
    private final Queue<KeptParts.Kept> parts = new ConcurrentLinkedQueue<>();
    private final CountDownLatch end = new CountDownLatch(1);
    private int replyCount;
    private boolean needsParsing;

    Attempt(int[] places) {
      this.places = places;
    }

    @Override
    public void received(BatchClient.Part part) {
      if (!part.isRefusal()) {
        parts.add(keptParts.keep(part));
        // Searching is far cheaper than parsing. A result that holds the word only costs a parse.
        String text = new String(part.bytes(), ISO_8859_1);
        needsParsing |= part.status() != 200 || text.contains("\"retry\"");
        replyCount += part.hasLines() ? lineCountOf(text) : places.length;
      }
    }

    private static int lineCountOf(String text) {
      int count = 0;
      for (int at = text.indexOf('\n'); at >= 0; at = text.indexOf('\n', at + 1)) {
        count++;
      }
      return count;
    }

    @Override
    public void ended() {
      end.countDown();
    }

    /** Waits for the response's end, and returns the places that have no final reply. */
    int[] awaitUnanswered() throws InterruptedException {
      end.await();
      if (replyCount == places.length && !needsParsing) {
        return new int[0];
      }
      BitSet answered = new BitSet();
      forEachFinalReply((place, _, _) -> answered.set(place));
      return IntStream.of(places).filter(place -> !answered.get(place)).toArray();
    }

    void forEachFinalReply(ReplyConsumer consumer) {
      for (KeptParts.Kept kept : parts) {
        BatchClient.Part part = kept.part();
        part.forEachReply(
            places.length,
            (entry, json) -> {
              JsonNode reply = KeptReplies.read(json, part.bytes());
              if (!HttpEncoding.isRetry(reply)) {
                consumer.accept(places[entry], part.receivedNanos(), reply);
              }
            });
      }
    }
  }

  private interface ReplyConsumer {
    void accept(int place, long receivedNanos, JsonNode reply);
  }

  /** The requests that first go in one call. One thread has it during the run. */
  private final class Batch {
    private final List<WorkloadCall> calls;
    private final byte[] firstBody;
    private final long offsetNanos;
    private final double gapNanos;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private long sentNanos = Outcome.NEVER;
    private long retries;

    /** The first request is due {@code offsetNanos} after the start, or if negative when sent. */
    Batch(List<WorkloadCall> calls, long offsetNanos, double gapNanos) {
      this.calls = calls;
      this.offsetNanos = offsetNanos;
      this.gapNanos = gapNanos;
      firstBody = HttpEncoding.batchBody(calls);
    }

    long dueNanos(int place) {
      return offsetNanos < 0 ? sentNanos : startNanos + offsetNanos + (long) (place * gapNanos);
    }

    void deliver() throws InterruptedException {
      int[] open = IntStream.range(0, calls.size()).toArray();
      byte[] body = firstBody;
      sentNanos = System.nanoTime();
      for (int attempt = 0; failure.get() == null; attempt++) {
        Attempt sending = new Attempt(open);
        client.post(body, (System.nanoTime() - sentNanos) / 1_000_000, sending);
        attempts.add(sending);
        int[] refused = sending.awaitUnanswered();
        if (refused.length == 0) {
          return;
        } else if (refused.length < open.length) {
          body = HttpEncoding.batchBody(IntStream.of(refused).mapToObj(calls::get).toList());
        } else {
          attempts.removeLast();
        }
        open = refused;
        retries += open.length;
        long backoff = FIRST_BACKOFF_MILLIS << Math.min(attempt, MAX_DOUBLINGS);
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoff / 2, backoff * 3 / 2));
      }
    }

    List<Outcome> outcomes() {
      List<Outcome> outcomes = new ArrayList<>(calls.size());
      for (int place = 0; place < calls.size(); place++) {
        outcomes.add(outcome(place, Outcome.NEVER, NullNode.getInstance()));
      }
      for (Attempt attempt : attempts) {
        attempt.forEachFinalReply(
            (place, nanos, reply) -> outcomes.set(place, outcome(place, nanos, reply)));
      }
      return outcomes;
    }

    private Outcome outcome(int place, long answeredNanos, JsonNode reply) {
      long dueNanos = dueNanos(place) <= endNanos ? dueNanos(place) : Outcome.NEVER;
      return new Outcome(calls.get(place), dueNanos, sentNanos, answeredNanos, reply);
    }
  }
}
