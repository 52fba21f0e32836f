package baton.engine.cluster.code;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.FrameSender;
import baton.engine.cluster.wire.WireFrame;
import baton.steps.upgrade.Review;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One deploy, on the worker that the operator asked. It checks that the new code can read the
 * stored state (the review), writes it to the log, and keeps asking the current leader to switch
 * until a generation runs it. It survives changes of generation.
 *
 * <p>A review is valid only for the code that it replaces, and for the kinds (classes and
 * constants) that had been stored by then. The switch happens only if both are still the same. If
 * more kinds have been stored, the review is repeated. That ends, since an application has only so
 * many. The review is also repeated if the switch was put off by its {@link StateSearch}.
 */
final class Deployment {
  private static final int MAX_SEARCHES = 3;

  /** {@code code} is null if nothing is to be deployed. */
  private record Verdict(DeployResult result, DeployedCode code, boolean hasSearched) {
    Verdict(DeployResult result) {
      this(result, null, false);
    }
  }

  private final Telemetry telemetry;
  private final Log log;
  private final ProgramLoader programLoader;
  private final FrameSender frameSender;
  private final Jobs jobs;
  private final Periodic reminder;
  private final DeployRequest request;
  private final Consumer<DeployResult> callback;
  private long askedAtPosition = Long.MAX_VALUE;

  /** Null until the first review has begun. */
  private BlobRef replaced;

  /** Null while a review is under way. */
  private Verdict accepted;

  /** The generation whose leader was asked to switch to the accepted code, or null. */
  private Long askedIn;

  private int missedSwitchCount;
  private boolean done;

  Deployment(
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      ProgramLoader programLoader,
      FrameSender frameSender,
      DeployRequest request,
      Consumer<DeployResult> callback) {
    this.telemetry = telemetry;
    this.log = log;
    this.programLoader = programLoader;
    this.frameSender = frameSender;
    this.request = request;
    this.callback = callback;
    jobs = newJobs.get();
    reminder = new Periodic(clock);
  }

  boolean isDone() {
    return done;
  }

  void tick(
      Roster roster,
      byte[] presentBytes,
      Snapshot latest,
      long settledPosition,
      long reminderMillis) {
    jobs.tick();
    DeployedCode present = roster.code();
    askedAtPosition = Math.min(askedAtPosition, settledPosition);
    if (replaced == null) {
      // No switch will check a dry run again, so it waits to learn what recent requests stored.
      if (!request.isDryRun() || latest.position() >= askedAtPosition) {
        startReview(present, presentBytes, latest);
      }
    } else if (accepted == null) {
      return;
    } else if (present.hash().equals(accepted.code.hash())) {
      telemetry.notice(LifecycleEvent.DEPLOYED, present.hash());
      finish(accepted.result);
    } else if (!present.blobRef().equals(replaced)) {
      finish(DeployResult.refused("Another deploy came first."));
    } else if (latest.storedKinds().size() > accepted.code.storedKindCount()) {
      startReview(present, presentBytes, latest);
    } else if (accepted.hasSearched && askedIn != null && askedIn != roster.generation()) {
      searchAgain(present, presentBytes, latest);
    } else if (reminder.isDue(reminderMillis)) {
      askedIn = roster.generation();
      frameSender.send(
          roster.member(BroadcastTree.LEADER),
          new WireFrame.Deploy(roster.generation(), replaced, accepted.code));
    }
  }

  void finish(DeployResult result) {
    done = true;
    jobs.close();
    callback.accept(result);
  }

  /** Each try pauses the cluster, so there are few. */
  private void searchAgain(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    if (++missedSwitchCount < MAX_SEARCHES) {
      startReview(present, presentBytes, latest);
    } else {
      finish(
          DeployResult.refused(
              "The state changes too fast to show that only dropped fields hold the classes and constants that this deploy removes. Keep them, or deploy at a quieter time."));
    }
  }

  private void startReview(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    askedIn = null;
    replaced = present.blobRef();
    accepted = null;
    jobs.insist(
        _ -> review(present, presentBytes, latest),
        verdict -> {
          if (verdict.code == null) {
            finish(verdict.result);
          } else {
            accepted = verdict;
          }
        });
  }

  /** Runs in a job. */
  private Verdict review(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    BitSet storedKinds = latest.storedKinds().toBitSet();
    String hash = ProgramCache.hashOf(request.code());
    if (hash.equals(present.givenHash())) {
      return new Verdict(new DeployResult(List.of(), Optional.empty(), true));
    }
    Review review;
    try {
      review =
          programLoader.review(
              presentBytes, request.code(), storedKinds, latest.number(), request.consent());
    } catch (RuntimeException e) {
      return new Verdict(DeployResult.refused(cannotLoad(e)));
    }
    Optional<String> refusal =
        joined(review.obstacles())
            .or(() -> refusalAfterAncestorsOf(present, review.code(), storedKinds));
    boolean searches = refusal.isEmpty() && !review.dropped().names().isEmpty();
    if (searches) {
      refusal = new StateSearch(log, programLoader.load(review.code())).obstacleIn(latest);
    }
    DeployResult result = new DeployResult(review.changes(), refusal, false);
    if (refusal.isPresent() || request.isDryRun()) {
      return new Verdict(result);
    }
    return new Verdict(
        result,
        new DeployedCode(
            Blobs.write(log, Streams.CODE, review.code()),
            DeployedCode.joinHashes(hash, ProgramCache.hashOf(review.code())),
            storedKinds.cardinality()),
        searches);
  }

  /**
   * Checks the new code against every earlier version too, since an object keeps the format of the
   * code that last wrote it.
   */
  private Optional<String> refusalAfterAncestorsOf(
      DeployedCode present, byte[] reviewed, BitSet storedKinds) {
    int versionsBack = 1;
    for (DeployedCode.Ancestor ancestor : present.ancestors().reversed()) {
      versionsBack++;
      Optional<String> refusal =
          refusalAfter(Blobs.read(log, ancestor.blobRef()), reviewed, storedKinds);
      if (refusal.isPresent()) {
        return Optional.of(
            "Objects may still be stored as the code of %d versions before this one left them:\n%s"
                .formatted(versionsBack, refusal.get()));
      }
    }
    return Optional.empty();
  }

  private Optional<String> refusalAfter(byte[] earlierBytes, byte[] reviewed, BitSet storedKinds) {
    try {
      return joined(programLoader.obstacles(earlierBytes, reviewed, storedKinds));
    } catch (RuntimeException e) {
      return Optional.of(cannotLoad(e));
    }
  }

  private static Optional<String> joined(List<String> obstacles) {
    return obstacles.isEmpty() ? Optional.empty() : Optional.of(String.join("\n", obstacles));
  }

  private static String cannotLoad(RuntimeException problem) {
    return "The code cannot be loaded: " + problem.getMessage();
  }
}
