package baton.server.http.backend;

import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.quarantine.ReleaseResult;
import baton.server.archive.LogReader;
import baton.server.effects.ReceiverTable;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What operators may ask of a worker. A future completes once the change has taken effect, with a
 * sentence that says so. It fails with {@link Refused} if the change will not be made.
 */
public interface Admin {
  /** In the refusal of a purge that has done all else. It follows the name of an entity. */
  String PURGED_BUT_FOR_AN_EFFECT = " has a pending effect whose body holds a dropped field";

  /** Likewise, if old bases must stay for a copy of the cluster. The reason follows. */
  String PURGED_BUT_FOR_THE_BUCKET = "The bucket is not purged: ";

  /** The change was not made, for the reason in the message. */
  final class Refused extends RuntimeException {
    public Refused(String reason) {
      super(reason);
    }
  }

  /**
   * The oldest late timers and unanswered effects.
   *
   * @param silentWorkers those whose entities are missing from it, since they did not answer
   */
  record Pending(
      List<OverdueWork> oldest, List<EffectBacklog> effectBacklogs, List<String> silentWorkers) {
    public static final int MAX = 1_000;
  }

  /** Asks every worker. It completes within seconds, and fails if this worker is in no cluster. */
  CompletableFuture<Pending> pending(int limit);

  /** A recent picture of the cluster, made of values that Jackson can write. */
  Map<String, Object> status();

  /** Brings the worker's meters up to date, just before a scrape. */
  void refresh(MeterRegistry registry);

  /** Switches to this compiled application between two batches, if it is still awaited by then. */
  CompletableFuture<DeployResult> deploy(DeployRequest request, BooleanSupplier isAwaited);

  /** Raises the cluster version, after which no worker of an earlier one can join. */
  CompletableFuture<String> raiseVersion();

  ReceiverTable receivers();

  /** Puts the provider, or none, in the place of any with that key. */
  CompletableFuture<Void> changeProvider(String key, List<Provider> next);

  /** The requests that are in quarantine, or empty if this worker cannot tell just now. */
  Optional<List<Crash.Suspect>> quarantined();

  /** Lets that request ID run again. */
  CompletableFuture<ReleaseResult> release(String requestId);

  /** Hands this worker's partitions to the others, after which its process ends. */
  CompletableFuture<String> leave();

  /** What a purge covers, besides this worker's store. */
  enum PurgeScope {
    STORE,
    LOG,
    /** The operator also says that no other cluster needs this one's files in the bucket. */
    LOG_AND_CLAIMED_BUCKET
  }

  /**
   * Removes old copies from this worker's files, after those in the log if that is asked. A second
   * call with the same ID joins the first.
   */
  CompletableFuture<String> purge(String id, PurgeScope scope);

  /** For the feed and for lists. Its methods block, so they need threads of their own. */
  LogReader logReader();
}
