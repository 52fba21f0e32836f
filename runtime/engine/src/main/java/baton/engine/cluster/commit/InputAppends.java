package baton.engine.cluster.commit;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.waits.WaitStage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Appends the input of batches that are not inside their manifests. Each append costs syncs on
 * three log nodes, so those that come while one is in flight share the next. A further one begins
 * beside it only once much is waiting.
 */
public final class InputAppends {
  /** An append takes no further batch once it has this much, so that it ends within a timeout. */
  private static final int FULL_BYTES = 4 * Log.MAX_RECORD_BYTES;

  private static final int BYTES_FOR_A_FURTHER_APPEND = 256 << 10;

  private record Waiting(byte[] input, Consumer<BlobRef> done, long sinceNanos) {}

  private final SchedulerContext context;

  /** Each has one append in flight at most, and begins on another stream. */
  private final List<HedgedAppends> appenders;

  /** Their requests are still open at their origins, which bounds them. */
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  private long waitingBytes;

  public InputAppends(SchedulerContext context, int firstChoice, int maxInFlight) {
    this.context = context;
    appenders =
        IntStream.range(0, maxInFlight)
            .mapToObj(i -> new HedgedAppends(context, firstChoice + i))
            .toList();
  }

  public void add(byte[] input, Consumer<BlobRef> done) {
    waiting.add(new Waiting(input, done, context.clock().monotonicNanos()));
    waitingBytes += input.length;
    appendIfDue();
  }

  public void tick() {
    appenders.forEach(HedgedAppends::tick);
  }

  private void appendIfDue() {
    for (HedgedAppends appender : appenders) {
      if (appender.isIdle()
          && !waiting.isEmpty()
          && (waitingBytes >= BYTES_FOR_A_FURTHER_APPEND
              || appenders.stream().allMatch(HedgedAppends::isIdle))) {
        appendOn(appender);
      }
    }
  }

  private void appendOn(HedgedAppends appender) {
    List<Waiting> taken = new ArrayList<>();
    for (long leftBytes = waitingBytes - FULL_BYTES;
        !waiting.isEmpty() && waitingBytes > leftBytes; ) {
      taken.add(waiting.remove());
      waitingBytes -= taken.getLast().input.length;
    }
    appender.append(
        taken.stream().map(Waiting::input).toList(),
        blobRefs -> {
          long nowNanos = context.clock().monotonicNanos();
          for (int i = 0; i < taken.size(); i++) {
            context
                .telemetry()
                .times()
                .add(WaitStage.APPEND, nowNanos - taken.get(i).sinceNanos, 1);
            taken.get(i).done.accept(blobRefs.get(i));
          }
          appendIfDue();
        });
  }
}
