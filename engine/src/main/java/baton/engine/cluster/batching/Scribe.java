package baton.engine.cluster.batching;

import baton.engine.batch.Piece;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Filing;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Settings;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Contribution;
import baton.engine.cluster.wire.Message.Logged;
import baton.engine.cluster.wire.Message.Open;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gets the pieces of a group of workers into the log with one append, and tells the leader. If that
 * is slow, it races a second one on another stream, which probably has another broker. No manifest
 * names the loser, so it is never read. The pieces of a small batch go in its manifest instead.
 */
public final class Scribe {
  /** So a log that is slow for everyone is not given twice the work. */
  private static final int USUAL_TIMES_BEFORE_HEDGING = 3;

  private static final int APPENDS_AVERAGED = 8;

  private record Written(int choice, Receipt receipt) {}

  private static final class Append {
    final long batchStart;
    final int count;
    final byte[] pieces;
    final int choice;
    final long startedAt;
    boolean isHedged;

    Append(long batchStart, List<Contribution> group, int choice, long startedAt) {
      this.batchStart = batchStart;
      count = countOf(group);
      pieces = join(group);
      this.choice = choice;
      this.startedAt = startedAt;
    }
  }

  private final Environment environment;
  private final Jobs jobs;
  private final Channel channel;
  private final Map<Long, List<Contribution>> contributionsByBatch = new HashMap<>();
  private final List<Append> unfinished = new ArrayList<>();
  private long usualMillis;

  /** Of a stream. It stays with the last winner. */
  private int choice;

  public Scribe(Environment environment, Jobs jobs, Channel channel) {
    this.environment = environment;
    this.jobs = jobs;
    this.channel = channel;
    choice = channel.tree().groupOf(channel.self());
  }

  /** A worker whose piece is its group's only one is its own scribe, which saves a hop. */
  void contribute(Open open, Piece piece, int groupCount) {
    long batchStart = open.span().firstPosition();
    int batchCount = (int) (open.endPosition() - batchStart);
    int count = piece.submissions().size();
    Contribution contribution =
        new Contribution(batchStart, count, groupCount, batchCount, Pieces.encode(piece));
    int scribe = channel.tree().scribeOf(channel.self());
    if (scribe == channel.self() || (count == groupCount && channel.tree().isFlat())) {
      collect(contribution);
    } else {
      channel.send(scribe, contribution);
    }
  }

  public void collect(Contribution contribution) {
    long batchStart = contribution.batchStart();
    List<Contribution> group =
        contributionsByBatch.computeIfAbsent(batchStart, _ -> new ArrayList<>());
    group.add(contribution);
    if (countOf(group) < contribution.groupCount()) {
      return;
    }
    contributionsByBatch.remove(batchStart);
    if (fitsInManifest(group)) {
      Filing enclosure = new Filing.Enclosure(join(group));
      channel.send(Tree.LEADER, new Logged(batchStart, countOf(group), enclosure));
    } else {
      Append append = new Append(batchStart, group, choice, environment.now());
      unfinished.add(append);
      // A retry moves on to another stream too.
      jobs.insist(failures -> write(append, failures), written -> finish(append, written));
    }
  }

  public void tick() {
    long patienceMillis =
        Math.max(environment.settings.hedgeMillis, USUAL_TIMES_BEFORE_HEDGING * usualMillis);
    for (Append append : unfinished) {
      if (!append.isHedged && environment.now() - append.startedAt >= patienceMillis) {
        append.isHedged = true;
        environment.count("pieces_hedged", 1);
        jobs.attempt(() -> write(append, 1), written -> finish(append, written), () -> {});
      }
    }
  }

  /** Each group has its share of the room, and one link may carry every open batch's manifest. */
  private boolean fitsInManifest(List<Contribution> group) {
    Settings settings = environment.settings;
    long roomBytes =
        Math.min(
            settings.maxEnclosedBytes, Log.MAX_RECORD_BYTES / 4 / settings.maxUndurableBatches);
    return bytesOf(group) <= roomBytes * countOf(group) / group.getFirst().batchCount();
  }

  /** Runs in a job. */
  private Written write(Append append, int streamsOn) {
    int tried = append.choice + streamsOn;
    return new Written(tried, Blobs.write(environment.log, Streams.input(tried), append.pieces));
  }

  private void finish(Append append, Written written) {
    if (unfinished.remove(append)) {
      choice = written.choice();
      usualMillis += (environment.now() - append.startedAt - usualMillis) / APPENDS_AVERAGED;
      channel.send(Tree.LEADER, new Logged(append.batchStart, append.count, written.receipt()));
    }
  }

  private static int countOf(List<Contribution> group) {
    return group.stream().mapToInt(Contribution::count).sum();
  }

  private static int bytesOf(List<Contribution> group) {
    return group.stream().mapToInt(each -> each.piece().length).sum();
  }

  private static byte[] join(List<Contribution> group) {
    ByteWriter out = new ByteWriter(bytesOf(group));
    group.forEach(each -> out.writeRaw(each.piece(), 0, each.piece().length));
    return out.array();
  }
}
