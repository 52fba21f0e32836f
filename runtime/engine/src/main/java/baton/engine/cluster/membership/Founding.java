package baton.engine.cluster.membership;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import java.util.List;

/**
 * Begins a cluster in an empty log, with an application, an empty state and no members. No worker
 * does this, since it cannot tell a new log from one that has lost everything, or from a mistyped
 * topic. Every method blocks.
 */
public final class Founding {
  private Founding() {}

  /** A claim alone holds nothing, so a log that has only claims is empty. */
  public static boolean isEmpty(Log log) {
    return readToTheEnd(log).code().isEmpty();
  }

  /**
   * Returns whether the log now holds the cluster of that ID. One record commits all of it, so
   * after {@link LogUnavailable} the caller may try again with the same ID.
   *
   * @param clusterId random, and secret
   */
  public static boolean attempt(Log log, byte[] code, long clusterId) {
    return attempt(log, code, clusterId, ClusterVersion.NEWEST);
  }

  /** Likewise, at that {@link ClusterVersion}. */
  public static boolean attempt(Log log, byte[] code, long clusterId, int version) {
    ControlLogState logState = readToTheEnd(log);
    if (logState.code().isEmpty()) {
      DeployedCode deployed =
          new DeployedCode(Blobs.write(log, Streams.CODE, code), ProgramCache.hashOf(code), 0);
      ClusterMember founder = new ClusterMember("init", "init:1", "", 0);
      long claim = new ControlRecord.Claim(logState.generation(), founder).appendTo(log);
      logState = readToTheEnd(log);
      if (logState.code().isEmpty()) {
        Snapshot first = Snapshot.first(clusterId, claim, partitionerFor(clusterId, version));
        // Every reader ignores this record if another claim has won.
        new ControlRecord.LeaderAppend(
                claim, claim, List.of(new Restored(deployed, version), first))
            .appendTo(log);
        logState = readToTheEnd(log);
      }
    }
    if (logState.code().isEmpty()) {
      throw new LogUnavailable("another process has claimed the empty log");
    }
    return logState.snapshot().filter(first -> first.clusterId() == clusterId).isPresent();
  }

  /** Workers that know only the unkeyed one may join a cluster of an earlier version. */
  private static Partitioner partitionerFor(long clusterId, int version) {
    return version < ClusterVersion.V0_4_0 ? Partitioner.UNKEYED : Partitioner.keyedBy(clusterId);
  }

  private static ControlLogState readToTheEnd(Log log) {
    log.confirmEnd(Streams.CONTROL);
    return ControlLogState.read(log);
  }
}
