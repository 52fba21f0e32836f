package baton.simulator.scheduler;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.settings.Tuning;
import baton.engine.state.StateKey;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One generation of a scheduler on simulated workers, which a test takes from batch to batch. */
public interface SchedulerSimulator {
  /** A batch as the log would have it. */
  record Logged(Batch batch, long endPosition, List<BatchPart> parts, long digest, int rounds) {
    public List<BatchPart.LoggedCall> callsInOrder() {
      return BatchPart.effectiveCalls(parts);
    }
  }

  /** The reply is null if the request was refused. */
  record Answer(Submission submission, SubmissionReply reply) {}

  record Result(Logged logged, List<Answer> answers) {}

  /** What a run may vary besides its tuning. */
  final class Options {
    /** Gets a line for each step that each worker takes, or is null. */
    public Consumer<String> trace;

    /** Time passes by this much whenever a worker looks at its clock. At zero it never runs out. */
    public long nanosPerLook;

    /** How long a worker has waited for each packet, by its own clock. */
    public long nanosPerPacket;

    public int maxSubBatchSize = 1 << 22;

    public long fingerprintKey;

    /** A replay stops for a snapshot when a worker holds more changes than this. */
    public long maxUnstoredBytes = Long.MAX_VALUE;

    /** Whether a log that is replayed says who ran each batch. If not, one worker runs it all. */
    public boolean knowsRunners = true;

    /** Makes the last worker's tuning from that of the others. */
    public UnaryOperator<Tuning> lastTuning = UnaryOperator.identity();
  }

  /** Runs logged batches again, as one, and returns their digest. Only before {@link #serve}. */
  long replay(List<Logged> joined);

  void serve(Batch first);

  void allowHeavyRequests(boolean allowed);

  void submit(int worker, Submission submission);

  /** Deals them out to the workers in turn, which keeps them roughly in order. */
  void submitAll(List<? extends Submission> submissions);

  int unansweredCount();

  /** Returns the next batch, and its answers. Something must be unanswered. */
  Result runBatch(long timeMillis);

  /** Brings the stores up to date, and returns all that they hold. */
  Map<StateKey, byte[]> snapshot();

  /** Each worker's count, by the counter's name as a metric. */
  LongSummaryStatistics acrossWorkers(String counter);

  default long total(String counter) {
    return acrossWorkers(counter).getSum();
  }
}
