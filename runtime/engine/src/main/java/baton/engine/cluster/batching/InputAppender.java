package baton.engine.cluster.batching;

import baton.engine.cluster.batching.BatchMessage.InputPart;
import baton.engine.cluster.batching.BatchMessage.Logged;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.BatchSettings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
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
 *
 * <p>A slow append is hedged: the same bytes are also appended to another stream, which probably
 * has another broker. The manifest names only the copy that finished first, so the other is never
 * read.
 */
final class InputAppender {
  /**
   * An append is hedged only after this many times the usual latency, so that a log which is slow
   * for everyone is not given twice the work.
   */
  private static final int USUAL_TIMES_BEFORE_HEDGING = 3;

  private static final int APPENDS_AVERAGED = 8;

  /** Each worker has a part from before the huddles, and a far smaller one from after them. */
  static final int PARTS_FROM_A_WORKER = 2;

  private record Stage(long batchStart, boolean isAfterRun) {}

  private record Written(int choice, BlobRef blobRef) {}

  private static final class Append {
    final long batchStart;
    final byte[] parts;
    final int choice;
    final long startedAt;
    boolean isHedged;

    Append(long batchStart, byte[] parts, int choice, long startedAt) {
      this.batchStart = batchStart;
      this.parts = parts;
      this.choice = choice;
      this.startedAt = startedAt;
    }
  }

  private final BatchSettings settings;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final MemberChannel channel;
  private final BatchChannel batches;
  private final int groupSize;
  private final int groupCount;
  private final Map<Stage, List<InputPart>> inputParts = new HashMap<>();
  private final List<Append> unfinished = new ArrayList<>();
  private long usualMillis;

  /** Which input stream to append to: the one that took the last append first. */
  private int choice;

  InputAppender(
      BatchSettings settings,
      WorkerClock clock,
      Telemetry telemetry,
      Log log,
      Jobs jobs,
      MemberChannel channel,
      BatchChannel batches) {
    this.settings = settings;
    this.clock = clock;
    this.telemetry = telemetry;
    this.log = log;
    this.jobs = jobs;
    this.channel = channel;
    this.batches = batches;
    choice = channel.tree().groupOf(channel.self());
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
      Append append = new Append(batchStart, parts, choice, clock.now());
      unfinished.add(append);
      // A retry moves on to another stream too.
      jobs.insist(failures -> write(append, failures), written -> finish(append, written));
    }
  }

  void tick() {
    long timeoutMillis = Math.max(settings.hedgeMillis(), USUAL_TIMES_BEFORE_HEDGING * usualMillis);
    for (Append append : unfinished) {
      if (!append.isHedged && clock.now() - append.startedAt >= timeoutMillis) {
        append.isHedged = true;
        telemetry.count("appends_hedged", 1);
        jobs.attempt(() -> write(append, 1), written -> finish(append, written), () -> {});
      }
    }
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

  /** Runs in a job. */
  private Written write(Append append, int streamsOn) {
    int tried = append.choice + streamsOn;
    return new Written(tried, Blobs.write(log, Streams.input(tried), append.parts));
  }

  private void finish(Append append, Written written) {
    if (unfinished.remove(append)) {
      choice = written.choice();
      usualMillis += (clock.now() - append.startedAt - usualMillis) / APPENDS_AVERAGED;
      batches.send(
          BroadcastTree.LEADER, new Logged(append.batchStart, groupSize, written.blobRef()));
    }
  }

  private static byte[] join(List<InputPart> group) {
    ByteWriter out = new ByteWriter(group.stream().mapToInt(each -> each.part().length).sum());
    group.forEach(each -> out.writeRaw(each.part(), 0, each.part().length));
    return out.array();
  }
}
