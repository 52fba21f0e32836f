package baton.engine.cluster.code;

import baton.abi.jar.CompilerVersion;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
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
 *
 * <p>A review takes as long as it needs. The deploy is given up only once it has waited a minute,
 * for the log or for the switch, without getting any further. It waits far longer for the sweep
 * that ends the present code's migrations.
 *
 * <p>It asks for no switch while nobody waits for it, since its sender may have deployed other code
 * through another worker by then. Its review goes on, for a retry to join.
 */
final class Deployment {
  private static final int MAX_SEARCHES = 3;

  private static final DeployResult ABANDONED =
      DeployResult.refused(
          "The deploy was given up, since its connection was closed. It may still take effect.");

  private static final int MAX_CALLERS = 16;
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long SWEEP_TIMEOUT_MILLIS = 3_600_000;
  private static final long RETRY_MILLIS = 50;

  /** More is written during a longer review than the {@link TrailingSearch} may have time for. */
  private static final long LONG_REVIEW_MILLIS = 10_000;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Reviewer reviewer;
  private final PeerSender peerSender;
  private final ReadBarrier readBarrier;
  private final Jobs jobs;
  private final Periodic reminder;
  private final DeployRequest request;
  private final List<DeployCaller> callers = new ArrayList<>();
  private boolean isAtReadBarrier;
  private OptionalLong barrierPosition = OptionalLong.empty();

  /** A snapshot at this position holds all that was acknowledged before a dry run began. */
  private long askedAtPosition = Long.MAX_VALUE;

  /** Null until the first review has begun. */
  private BlobRef replaced;

  /** Null while a review is under way. */
  private Reviewer.Verdict accepted;

  /** Null unless the accepted review has searched the state. */
  private TrailingSearch trailingSearch;

  /** The generation whose leader was asked to switch to the accepted code, or null. */
  private Long askedIn;

  private long reviewMillis = Long.MAX_VALUE;

  /** Whether the last review's search was long, but clearly shorter than the one before it. */
  private boolean isCatchingUp;

  /** What tries the review again after the log has failed, or null. */
  private Consumer<Snapshot> retry;

  private long retryAt;

  /** Never while a job is at work. */
  private long giveUpAt;

  /** How many kinds were stored at the last review. The end of a sweep is one more. */
  private int reviewedKindCount;

  private boolean awaitsSweep;
  private int missedSwitchCount;
  private int trimmedSearchCount;
  private boolean done;

  Deployment(
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      ProgramLoader programLoader,
      PeerSender peerSender,
      ReadBarrier readBarrier,
      DeployRequest request,
      DeployCaller caller) {
    this.telemetry = telemetry;
    this.clock = clock;
    this.peerSender = peerSender;
    this.readBarrier = readBarrier;
    this.request = request;
    callers.add(caller);
    reviewer = new Reviewer(log, programLoader, request);
    giveUpAt = clock.now() + TIMEOUT_MILLIS;
    jobs = newJobs.get();
    reminder = new Periodic(clock);
  }

  boolean isDone() {
    return done;
  }

  /** Whether it is the same request again, whose caller then gets this one's result. */
  boolean join(DeployRequest other, DeployCaller caller) {
    dismissAbsentCallers();
    boolean joins =
        callers.size() < MAX_CALLERS
            && other.mode() == request.mode()
            && other.consent().equals(request.consent())
            && (other.replacedHash().isEmpty()
                || other.replacedHash().equals(request.replacedHash()))
            && Arrays.equals(other.code(), request.code());
    if (joins) {
      callers.add(caller);
    }
    return joins;
  }

  /** Ends it if nobody waits for it, so that another may begin. */
  void giveUpIfAbandoned() {
    dismissAbsentCallers();
    if (callers.isEmpty() && !done) {
      finish(ABANDONED);
    }
  }

  private void dismissAbsentCallers() {
    for (DeployCaller caller : List.copyOf(callers)) {
      if (!caller.isWaiting().getAsBoolean()) {
        callers.remove(caller);
        caller.callback().accept(ABANDONED);
      }
    }
  }

  Optional<TrailingSearch> searchFor(String codeHash) {
    return Optional.ofNullable(trailingSearch).filter(_ -> accepted.code().hash().equals(codeHash));
  }

  void giveUpIfStuck() {
    if (clock.now() >= giveUpAt) {
      finish(
          awaitsSweep
              ? Reviewer.Verdict.TOO_EARLY.result()
              : DeployResult.refused(
                  "The deploy has got no further within a minute. It may still take effect."));
    }
  }

  void tick(
      Roster roster,
      byte[] presentBytes,
      Snapshot latest,
      long settledPosition,
      long reminderMillis) {
    if (retry != null && clock.now() >= retryAt) {
      retry.accept(latest);
    }
    if (done) {
      return;
    }
    dismissAbsentCallers();
    DeployedCode present = roster.code();
    if (roster.version() < CompilerVersion.CLUSTER_VERSION) {
      finish(
          DeployResult.refused(
              "This release's compiler needs cluster version %d, and the cluster has %d. Finish the upgrade with `baton raise-version` first."
                  .formatted(CompilerVersion.CLUSTER_VERSION, roster.version())));
    } else if (awaitsSweep) {
      if (latest.storedKinds().size() > reviewedKindCount) {
        startReview(present, presentBytes, latest);
      }
    } else if (replaced == null) {
      if (request.mode() != DeployRequest.Mode.DRY_RUN || latest.position() >= askedAtPosition) {
        startReview(present, presentBytes, latest);
      } else {
        learnOfAcknowledgedWrites(settledPosition);
      }
    } else if (accepted == null) {
      return;
    } else if (present.hash().equals(accepted.code().hash())) {
      telemetry.notice(LifecycleEvent.DEPLOYED, present.hash());
      finish(accepted.result());
    } else if (!present.blobRef().equals(replaced)) {
      finish(DeployResult.OVERTAKEN);
    } else if (callers.isEmpty()) {
      return;
    } else if (trailingSearch != null && trailingSearch.isRunning()) {
      giveUpAt = clock.now() + TIMEOUT_MILLIS; // Another review would use the same search.
    } else if (isCatchingUp || latest.storedKinds().size() > accepted.code().storedKindCount()) {
      startReview(present, presentBytes, latest);
    } else if (accepted.hasSearched() && askedIn != null && askedIn != roster.generation()) {
      searchAgain(present, presentBytes, latest);
    } else if (reminder.isDue(reminderMillis)) {
      askedIn = roster.generation();
      peerSender.send(
          roster.member(BroadcastTree.LEADER),
          new PeerMessage.Deploy(
              roster.generation(), replaced, accepted.code(), accepted.hasSearched()));
    }
  }

  /** No switch will check a dry run again, and this worker may be behind another's replies. */
  private void learnOfAcknowledgedWrites(long settledPosition) {
    if (barrierPosition.isPresent()) {
      // The barrier wrote nothing, so an idle cluster need not wait for a snapshot of it.
      boolean isLast = settledPosition == barrierPosition.getAsLong() + 1;
      askedAtPosition = Math.min(askedAtPosition, isLast ? settledPosition - 1 : settledPosition);
    } else if (!isAtReadBarrier) {
      isAtReadBarrier = true;
      readBarrier.pass(
          position -> {
            isAtReadBarrier = false;
            barrierPosition = position;
          });
    }
  }

  private void finish(DeployResult result) {
    done = true;
    jobs.close();
    callers.forEach(caller -> caller.callback().accept(result));
    callers.clear();
  }

  /** Each try pauses the cluster, so there are few. */
  private void searchAgain(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    if (++missedSwitchCount < MAX_SEARCHES) {
      startReview(present, presentBytes, latest);
    } else {
      finish(
          DeployResult.refused(
              "The state changes too fast to be searched, which this deploy needs since it has a migration, removes stored classes or edits code that collections may call. Deploy at a quieter time."));
    }
  }

  private void startReview(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    askedIn = null;
    awaitsSweep = false;
    reviewedKindCount = latest.storedKinds().size();
    replaced = present.blobRef();
    accepted = null;
    trailingSearch = null;
    attempt(snapshot -> reviewer.review(present, presentBytes, snapshot), latest, clock.now());
  }

  private void attempt(
      Function<Snapshot, Reviewer.Verdict> review, Snapshot reviewed, long startedAt) {
    long deadline = giveUpAt;
    long stepCount = reviewer.stepCount();
    retry = null;
    giveUpAt = WorkerClock.NEVER;
    jobs.attempt(
        () -> review.apply(reviewed),
        verdict -> reviewed(verdict, clock.now() - startedAt),
        () -> {
          giveUpAt = reviewer.stepCount() > stepCount ? clock.now() + TIMEOUT_MILLIS : deadline;
          retry = latest -> attemptAgain(review, reviewed, latest, startedAt);
          retryAt = clock.now() + RETRY_MILLIS;
        });
  }

  private void attemptAgain(
      Function<Snapshot, Reviewer.Verdict> review,
      Snapshot reviewed,
      Snapshot latest,
      long startedAt) {
    if (reviewer.canGoOnWith(reviewed, latest)) {
      attempt(review, reviewed, startedAt);
    } else if (++trimmedSearchCount < MAX_SEARCHES) {
      reviewer.abandonSearch();
      attempt(review, latest, startedAt);
    } else {
      finish(
          DeployResult.refused(
              "The log was trimmed %d times before this deploy had read it. Set keepFeedSeconds to as long as that takes, or deploy at a quieter time."
                  .formatted(MAX_SEARCHES)));
    }
  }

  private void reviewed(Reviewer.Verdict verdict, long millis) {
    if (verdict.equals(Reviewer.Verdict.TOO_EARLY)) {
      awaitsSweep = true;
      giveUpAt = clock.now() + SWEEP_TIMEOUT_MILLIS;
      return;
    } else if (verdict.code() == null) {
      finish(verdict.result());
      return;
    }
    accepted = verdict;
    if (verdict.hasSearched()) {
      trailingSearch = new TrailingSearch(clock, jobs, verdict.search(), verdict.searchedThrough());
    }
    isCatchingUp =
        verdict.hasSearched() && millis >= LONG_REVIEW_MILLIS && millis < reviewMillis / 10 * 9;
    reviewMillis = millis;
    giveUpAt = clock.now() + TIMEOUT_MILLIS;
  }
}
