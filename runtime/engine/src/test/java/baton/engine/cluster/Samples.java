package baton.engine.cluster;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.Limits;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Plausible records. */
public final class Samples {
  static final BlobRef BLOB_REF = new BlobRef(3, List.of(7L, 8L), 1_000_000, 42);
  static final DeployedCode CODE = new DeployedCode(BLOB_REF, "abc", 0);

  private Samples() {}

  static ClusterMember member(int number) {
    return new ClusterMember(
        "worker-" + number, "host-" + number, "", number, ClusterVersion.FIRST);
  }

  static List<ClusterMember> members(int count) {
    return IntStream.range(0, count).mapToObj(Samples::member).toList();
  }

  public static Roster roster(long generation, int workerCount) {
    return roster(generation, members(workerCount));
  }

  static Roster roster(long generation, List<ClusterMember> members) {
    return new Roster(generation, PlacementPlanner.afterFailure(Optional.empty(), members), CODE);
  }

  static Manifest manifest(long from, long to) {
    return Manifest.of(batch(from, to));
  }

  static LoggedBatch batch(long from, long to) {
    return new LoggedBatch(
        new Batch(from, 1_000, 1, 2, Limits.DEFAULT, IdRules.NONE, "", false, false, false),
        to,
        List.of(BLOB_REF),
        77,
        4_000);
  }
}
