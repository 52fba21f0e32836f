package baton.engine.cluster.commit;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.scheduling.SchedulerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Appends the input of batches to the log. A slow append is hedged: the same bytes are also
 * appended to another stream, which probably has another broker. The manifest names only the copy
 * that finished first, so the other is never read.
 */
public final class HedgedAppends {
  /**
   * An append is hedged only after this many times the usual latency, so that a log which is slow
   * for everyone is not given twice the work.
   */
  private static final int USUAL_TIMES_BEFORE_HEDGING = 3;

  private static final int APPENDS_AVERAGED = 8;

  private record Written(int choice, List<BlobRef> blobRefs) {}

  private static final class Append {
    final List<byte[]> blobs;
    final Consumer<List<BlobRef>> done;
    final int choice;
    final long startedAt;
    boolean isHedged;

    Append(List<byte[]> blobs, Consumer<List<BlobRef>> done, int choice, long startedAt) {
      this.blobs = blobs;
      this.done = done;
      this.choice = choice;
      this.startedAt = startedAt;
    }
  }

  private final SchedulerContext context;
  private final List<Append> unfinished = new ArrayList<>();
  private long usualMillis;

  /** Which input stream to append to: the one that took the last append first. */
  private int choice;

  /** Workers with different first choices begin on different streams. */
  public HedgedAppends(SchedulerContext context, int firstChoice) {
    this.context = context;
    choice = firstChoice;
  }

  /** Writes the blobs with one append, and tells {@code done} once where they are. */
  public void append(List<byte[]> blobs, Consumer<List<BlobRef>> done) {
    Append append = new Append(blobs, done, choice, context.clock().now());
    unfinished.add(append);
    // A retry moves on to another stream too.
    context.jobs().insist(failures -> write(append, failures), written -> finish(append, written));
  }

  public boolean isIdle() {
    return unfinished.isEmpty();
  }

  public void tick() {
    long timeoutMillis =
        Math.max(
            context.settings().batches().hedgeMillis(), USUAL_TIMES_BEFORE_HEDGING * usualMillis);
    for (Append append : unfinished) {
      if (!append.isHedged && context.clock().now() - append.startedAt >= timeoutMillis) {
        append.isHedged = true;
        context.telemetry().count("appends_hedged", 1);
        context
            .jobs()
            .attempt(() -> write(append, 1), written -> finish(append, written), () -> {});
      }
    }
  }

  /** Runs in a job. */
  private Written write(Append append, int streamsOn) {
    int tried = append.choice + streamsOn;
    return new Written(
        tried, Blobs.write(context.ports().log(), Streams.input(tried), append.blobs));
  }

  private void finish(Append append, Written written) {
    if (unfinished.remove(append)) {
      choice = written.choice();
      usualMillis += (context.clock().now() - append.startedAt - usualMillis) / APPENDS_AVERAGED;
      append.done.accept(written.blobRefs());
    }
  }
}
