package baton.engine.cluster.serving;

import baton.engine.batch.PartCompression;
import baton.engine.cluster.commit.InputAppends;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.scheduler.common.BatchReport;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gets one worker's closed batches ready for a manifest. The log takes only some thousands of
 * appends a second. So a small batch goes inside the manifest, and only a large one is appended
 * here.
 */
final class BatchAppender {
  /**
   * One worker's large batches may put this many times {@code maxInlineBytes} into manifests in a
   * tick.
   */
  private static final int INLINE_FACTOR_FOR_A_TICK = 5;

  private final InputAppends appends;
  private final int maxInlineBytes;
  private final Consumer<SchedulerControl.Closed> leader;

  private long largeInlineBytes;
  private long inlineBytes;
  private long appendedBytes;

  BatchAppender(SchedulerContext context, Consumer<SchedulerControl.Closed> leader) {
    this.leader = leader;
    appends = new InputAppends(context, context.channel().self(), 1);
    maxInlineBytes =
        Math.min(context.settings().batches().maxInlineBytes(), Log.MAX_RECORD_BYTES / 4);
  }

  void add(BatchReport report) {
    byte[] input = report.input();
    if (!takesRoomInAManifest(input)) {
      appendedBytes += input.length;
      appends.add(input, blobRef -> tellLeader(report, List.of(blobRef)));
    } else {
      inlineBytes += input.length;
      tellLeader(report, input.length == 0 ? List.of() : List.of(new Payload.InlinePayload(input)));
    }
  }

  void addCountersTo(Map<String, Long> totals) {
    totals.put("inline_input_bytes", inlineBytes);
    totals.put("appended_input_bytes", appendedBytes);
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
    if (PartCompression.plainBytesOf(input) <= maxInlineBytes) {
      return true;
    } else if (input.length > maxInlineBytes
        || largeInlineBytes >= (long) INLINE_FACTOR_FOR_A_TICK * maxInlineBytes) {
      return false;
    }
    largeInlineBytes += input.length;
    return true;
  }

  private void tellLeader(BatchReport report, List<Payload> parts) {
    List<Long> sources = LongList.of(report.sources());
    leader.accept(
        new SchedulerControl.Closed(
            report.firstPosition(),
            sources,
            parts,
            report.digest(),
            PartCompression.plainBytesOf(report.input()),
            report.answerCount() == 0,
            report.answerCount()));
  }
}
