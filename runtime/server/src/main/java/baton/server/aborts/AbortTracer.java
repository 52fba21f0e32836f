package baton.server.aborts;

import baton.abi.EntityType;
import baton.abi.values.RunnerThread;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds an abort's stack trace, which workers do not record, by running its request again. That run
 * has a tracing copy of the application and private copies of the objects as they are now. Whatever
 * it writes, logs or sends is dropped.
 */
public final class AbortTracer {
  private static final Logger LOG = LoggerFactory.getLogger("baton.Tracer");
  private static final int MAX_WAITING = 4;

  /** The time for fetching objects, each of which takes a batch. */
  private static final long FETCHING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What a run needs from the worker. Only the tracer's thread calls it, and it may block. */
  public interface Cluster {
    /** The code that is deployed now, or null if that is not known yet. */
    DeployedCode code();

    byte[] jarOf(DeployedCode code);

    /** Returns null if no answer comes in that time. */
    SubmissionReply inspect(Submission.Inspect entity, long timeoutNanos);
  }

  /**
   * A stack trace, or the reason why there is none.
   *
   * @param lines the application's own, the innermost first. Empty if the trace is not available.
   * @param note says how the lines were found, or why they were not
   */
  public record Trace(List<String> lines, String note) {
    public static Trace unavailable(String reason) {
      return new Trace(List.of(), reason);
    }
  }

  private final Cluster cluster;
  private final Limits limits;

  /** The run shares the heap with the engine, which must not be short of it because of a click. */
  private final long roomBytes = Runtime.getRuntime().maxMemory() / 32;

  private final Executor thread =
      new ThreadPoolExecutor(
          0, 1, 1, TimeUnit.MINUTES, new ArrayBlockingQueue<>(MAX_WAITING), AbortTracer::newThread);

  // Only that thread uses these.
  private String loadedHash;
  private Program loaded;

  public AbortTracer(Cluster cluster, Limits limits) {
    this.cluster = cluster;
    this.limits =
        new Limits(
            limits.calls(),
            limits.depth(),
            limits.loopTurns(),
            Math.min(limits.allocatedBytes(), roomBytes),
            limits.valueBytes());
  }

  private static Thread newThread(Runnable task) {
    Thread thread = new RunnerThread("tracer", task);
    thread.setDaemon(true);
    return thread;
  }

  /** The future never fails. */
  public CompletableFuture<Trace> trace(AbortedRequest request) {
    List<String> recorded = request.failure().trace();
    if (!recorded.isEmpty()) {
      return CompletableFuture.completedFuture(new Trace(recorded, "Recorded when it aborted."));
    } else if (!request.hasCall()) {
      return CompletableFuture.completedFuture(
          Trace.unavailable("Its arguments were too large to keep, so it cannot be run again."));
    }
    try {
      return CompletableFuture.supplyAsync(() -> runAgain(request), thread)
          .exceptionally(problem -> failed(request, problem));
    } catch (RejectedExecutionException busy) {
      return CompletableFuture.completedFuture(
          Trace.unavailable("This worker is busy with other traces. Ask again."));
    }
  }

  private static Trace failed(AbortedRequest request, Throwable problem) {
    LOG.warn("Cannot trace the request at position {}", request.position(), problem);
    return Trace.unavailable("It could not be run again: " + problem.getMessage());
  }

  private Trace runAgain(AbortedRequest request) {
    DeployedCode code = cluster.code();
    if (code == null) {
      return Trace.unavailable("This worker is starting. Ask again.");
    } else if (!code.hash().equals(loadedHash)) {
      loaded = Programs.loadTracing(cluster.jarOf(code));
      loadedHash = code.hash();
    }
    StepExecutor executor = new StepExecutor(loaded, 0);
    Runner.Parking parking = executor.newParking();
    // The seed of a request's random numbers is secret, so these will be others.
    Facts facts = new Facts(request.position(), request.timeMillis(), 0, 0, limits);
    Outcome outcome;
    try {
      Submission.Call call = new Submission.Call(request.id(), request.call());
      outcome = executor.start(new Copies(executor), parking, facts, call);
    } finally {
      parking.clear();
    }
    if (!cluster.code().hash().equals(code.hash())) {
      return Trace.unavailable("New code was deployed meanwhile. Ask again.");
    }
    return switch (outcome) {
      case Outcome.Aborted aborted -> compare(request, AbortError.parse(aborted.errorJson()), code);
      case Outcome.Committed _ ->
          Trace.unavailable(
              "Run again on the present code and state, it does not abort. Try a newer request.");
      default ->
          Trace.unavailable("Its objects could not all be read, for lack of time or memory.");
    };
  }

  private static Trace compare(AbortedRequest request, AbortError again, DeployedCode code) {
    AbortError first = request.failure();
    if (!again.type().equals(first.type())) {
      return Trace.unavailable(
          "Run again on the present code and state, it throws " + again.type() + " instead.");
    } else if (again.trace().isEmpty()) {
      return Trace.unavailable(
          "Run again, it aborts outside the application's code, as when an argument names an"
              + " entity that does not exist.");
    }
    String note = "From running it again on a copy of the present state, where it threw ";
    note +=
        Objects.equals(again.message(), first.message())
            ? "the same error."
            : "the same class with another message, so perhaps at another line: " + again.message();
    if (!code.lineageAt(request.position()).getFirst().equals(code.blobRef())) {
      note += " The lines are those of the present code, which was deployed after it aborted.";
    }
    return new Trace(again.trace(), note);
  }

  /** Fetches each object when the run first needs it. */
  private final class Copies implements StepExecutor.Scope<ValueSlot> {
    private final SlotTable<ValueSlot> slots = new SlotTable<>();
    private final long deadlineNanos = System.nanoTime() + FETCHING_NANOS;
    private final StepExecutor executor;
    private long heldBytes;

    Copies(StepExecutor executor) {
      this.executor = executor;
    }

    /** Null ends the run, as if the object were on another worker. */
    @Override
    public ValueSlot enter(EntityType type, String key, boolean creates) {
      if (slots.find(type, key) instanceof ValueSlot known) {
        return known;
      }
      long leftNanos = deadlineNanos - System.nanoTime();
      SubmissionReply reply =
          leftNanos > 0
              ? cluster.inspect(new Submission.Inspect(type.name(), key), leftNanos)
              : null;
      if (reply == null) {
        return null;
      }
      byte[] stored =
          reply.status() == SubmissionReply.Status.INSPECTED ? reply.body() : ValueSlot.ABSENT;
      // A decoded object may be many times the size of its stored form.
      heldBytes += stored.length + executor.takeDecodedBytes();
      return heldBytes > roomBytes / 8 ? null : slots.add(new ValueSlot(type, key, stored));
    }

    @Override
    public void wrote(ValueSlot slot, int fromMark, int toMark) {}
  }
}
