package baton.engine.cluster.batching;

import baton.engine.batch.Piece;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Contribution;
import baton.engine.cluster.wire.Message.Logged;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gets the pieces of a group of workers into the log with one append, and tells the leader. */
public final class Scribe {
  private final Environment environment;
  private final Jobs jobs;
  private final Channel channel;
  private final Map<Long, List<Contribution>> contributionsByBatch = new HashMap<>();

  public Scribe(Environment environment, Jobs jobs, Channel channel) {
    this.environment = environment;
    this.jobs = jobs;
    this.channel = channel;
  }

  /** A worker whose piece is its group's only one is its own scribe, which saves a hop. */
  void contribute(long batchStart, Piece piece, int groupCount) {
    int count = piece.submissions().size();
    Contribution contribution =
        new Contribution(batchStart, count, groupCount, Pieces.encode(piece));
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
    int count = group.stream().mapToInt(Contribution::count).sum();
    if (count == contribution.groupCount()) {
      contributionsByBatch.remove(batchStart);
      int choice = channel.tree().groupOf(channel.self());
      // A retry moves on to another stream, which probably has another broker.
      jobs.insist(
          failures -> Blobs.write(environment.log, Streams.input(choice + failures), join(group)),
          receipt -> channel.send(Tree.LEADER, new Logged(batchStart, count, receipt)));
    }
  }

  private static byte[] join(List<Contribution> group) {
    ByteWriter out = new ByteWriter(group.stream().mapToInt(each -> each.piece().length).sum());
    group.forEach(each -> out.writeRaw(each.piece(), 0, each.piece().length));
    return out.array();
  }
}
