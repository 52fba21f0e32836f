package baton.engine.cluster.async;

import baton.engine.async.common.BatchReport;
import baton.engine.batch.PartCompression;
import baton.engine.cluster.commit.HedgedAppends;
import baton.engine.cluster.commit.InlinePolicy;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.waits.WaitStage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Gets one worker's closed batches ready for a manifest. The log takes only some thousands of
 * appends a second. So a small batch goes inside the manifest, one append is in flight at a time,
 * and the large batches that close meanwhile share the next.
 */
final class BatchAppender {
  /** An append takes no further batch once it has this much, so that it ends within a timeout. */
  private static final int FULL_APPEND_BYTES = 4 * Log.MAX_RECORD_BYTES;

  /**
   * One worker's large batches may put this many times {@code maxInlineBytes} into manifests in a
   * tick.
   */
  private static final int INLINE_FACTOR_FOR_A_TICK = 5;

  /** While nothing goes inline, the whole cluster begins an append at most this often. */
  private static final long APPEND_GAP_NANOS = 1_250_000;

  private record Waiting(BatchReport report, long sinceNanos) {}

  private final SchedulerContext context;
  private final HedgedAppends appends;
  private final int maxInlineBytes;
  private final Consumer<AsyncControl.Closed> leader;

  /** Their requests are still open at their origins, which bounds them. */
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  private boolean allowsInlining = true;
  private boolean isResting;
  private long largeInlineBytes;
  private long inlineBytes;
  private long appendedBytes;

  BatchAppender(SchedulerContext context, Consumer<AsyncControl.Closed> leader) {
    this.context = context;
    this.leader = leader;
    appends = new HedgedAppends(context, context.channel().self());
    maxInlineBytes =
        Math.min(context.settings().batches().maxInlineBytes(), Log.MAX_RECORD_BYTES / 4);
  }

  void add(BatchReport report) {
    byte[] input = report.input();
    if (!takesRoomInAManifest(input)) {
      appendedBytes += input.length;
      waiting.add(new Waiting(report, context.clock().monotonicNanos()));
      appendIfIdle();
    } else {
      inlineBytes += input.length;
      tellLeader(report, input.length == 0 ? List.of() : List.of(new Payload.InlinePayload(input)));
    }
  }

  void addCountersTo(Map<String, Long> totals) {
    totals.put("inline_input_bytes", inlineBytes);
    totals.put("appended_input_bytes", appendedBytes);
  }

  /** The leader decides that by its {@link InlinePolicy}. */
  void allowInlining(boolean isAllowed) {
    allowsInlining = isAllowed;
  }

  void tick() {
    largeInlineBytes = 0;
    appends.tick();
  }

  /**
   * A large batch that has shrunk enough goes inline too, which saves its replies an append. But
   * the busiest host must not fill the manifests by itself.
   */
  private boolean takesRoomInAManifest(byte[] input) {
    if (!allowsInlining) {
      return input.length == 0;
    } else if (PartCompression.plainBytesOf(input) <= maxInlineBytes) {
      return true;
    } else if (input.length > maxInlineBytes
        || largeInlineBytes >= (long) INLINE_FACTOR_FOR_A_TICK * maxInlineBytes) {
      return false;
    }
    largeInlineBytes += input.length;
    return true;
  }

  private void appendIfIdle() {
    if (waiting.isEmpty() || !appends.isIdle() || isResting) {
      return;
    } else if (!allowsInlining) {
      isResting = true;
      context.jobs().after(APPEND_GAP_NANOS * context.channel().roster().size(), this::endRest);
    }
    List<Waiting> taken = new ArrayList<>();
    for (long bytes = 0; !waiting.isEmpty() && bytes < FULL_APPEND_BYTES; ) {
      bytes += waiting.element().report.input().length;
      taken.add(waiting.remove());
    }
    appends.append(
        taken.stream().map(each -> each.report.input()).toList(),
        blobRefs -> {
          long nowNanos = context.clock().monotonicNanos();
          for (int i = 0; i < taken.size(); i++) {
            context
                .telemetry()
                .times()
                .add(WaitStage.APPEND, nowNanos - taken.get(i).sinceNanos, 1);
            tellLeader(taken.get(i).report, List.of(blobRefs.get(i)));
          }
          appendIfIdle();
        });
  }

  private void endRest() {
    isResting = false;
    appendIfIdle();
  }

  private void tellLeader(BatchReport report, List<Payload> parts) {
    List<Long> sources = Arrays.stream(report.sources()).boxed().toList();
    leader.accept(
        new AsyncControl.Closed(
            report.firstPosition(),
            sources,
            parts,
            report.digest(),
            PartCompression.plainBytesOf(report.input())));
  }
}
