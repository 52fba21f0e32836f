package baton.engine.cluster.batching;

import baton.engine.cluster.batching.BatchMessage.InputPart;
import baton.engine.cluster.batching.BatchMessage.Logged;
import baton.engine.cluster.commit.HedgedAppends;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.BatchSettings;
import baton.engine.cluster.wire.MemberChannel;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a batch's input to the log. Workers are grouped, and each sends its parts to its group's
 * appender, which writes them with one append and tells the leader where they are. Small parts are
 * sent to the leader instead, to go inside the manifest.
 */
final class InputAppender {
  /** Each worker has a part from before the huddles, and a far smaller one from after them. */
  static final int PARTS_FROM_A_WORKER = 2;

  private record Stage(long batchStart, boolean isAfterRun) {}

  private final BatchSettings settings;
  private final HedgedAppends appends;
  private final MemberChannel channel;
  private final BatchChannel batches;
  private final int groupSize;
  private final int groupCount;
  private final Map<Stage, List<InputPart>> inputParts = new HashMap<>();

  InputAppender(SchedulerContext context, BatchChannel batches) {
    this.batches = batches;
    settings = context.settings().batches();
    channel = context.channel();
    appends = new HedgedAppends(context, channel.tree().groupOf(channel.self()));
    int workerCount = channel.roster().size();
    groupSize = Math.min(channel.tree().groupSize(), workerCount - channel.self());
    groupCount = Math.ceilDiv(workerCount, channel.tree().groupSize());
  }

  /** Every worker contributes to every batch, so that its appender knows when it has them all. */
  void contribute(long batchStart, boolean isAfterRun, byte[] part) {
    batches.send(
        channel.tree().appenderOf(channel.self()), new InputPart(batchStart, isAfterRun, part));
  }

  void collect(InputPart inputPart) {
    long batchStart = inputPart.batchStart();
    Stage stage = new Stage(batchStart, inputPart.isAfterRun());
    List<InputPart> group = inputParts.computeIfAbsent(stage, _ -> new ArrayList<>());
    group.add(inputPart);
    if (group.size() < groupSize) {
      return;
    }
    byte[] parts = join(inputParts.remove(stage));
    if (fitsInManifest(parts)) {
      batches.send(
          BroadcastTree.LEADER,
          new Logged(batchStart, groupSize, new Payload.InlinePayload(parts)));
    } else {
      appends.append(
          List.of(parts),
          blobRefs ->
              batches.send(
                  BroadcastTree.LEADER, new Logged(batchStart, groupSize, blobRefs.getFirst())));
    }
  }

  void tick() {
    appends.tick();
  }

  /**
   * Each group has its share of the room, and one control record may carry every open batch's
   * manifest.
   */
  private boolean fitsInManifest(byte[] parts) {
    long roomBytes =
        Math.min(
            settings.maxInlineBytes(),
            Log.MAX_RECORD_BYTES / 4 / PARTS_FROM_A_WORKER / settings.maxUndurableBatches());
    return parts.length <= roomBytes / groupCount;
  }

  private static byte[] join(List<InputPart> group) {
    ByteWriter out = new ByteWriter(group.stream().mapToInt(each -> each.part().length).sum());
    group.forEach(each -> out.writeRaw(each.part(), 0, each.part().length));
    return out.array();
  }
}
