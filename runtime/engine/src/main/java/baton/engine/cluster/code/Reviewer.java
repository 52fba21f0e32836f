package baton.engine.cluster.code;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.port.Streams;
import baton.review.StoredState;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Does the reviews of one {@link Deployment}. Comparing earlier versions and searching the state
 * may take long, so it keeps its place: a review that the log interrupts, or that is repeated for a
 * later snapshot, does only what is left. One job at a time may use it.
 */
final class Reviewer {
  /**
   * @param code null if nothing is to be deployed
   * @param search null if the state need not be searched
   * @param searchedThrough the number of the snapshot whose state has passed that search
   */
  record Verdict(DeployResult result, DeployedCode code, StateSearch search, long searchedThrough) {
    /** Nothing can be said until the sweep for the present code's migrations has ended. */
    static final Verdict TOO_EARLY = new Verdict(DeployResult.refused(Review.STILL_MIGRATING));

    Verdict(DeployResult result) {
      this(result, null, null, 0);
    }

    boolean hasSearched() {
      return search != null;
    }
  }

  private static final String DROPPED_ALREADY =
      "The deploy of this code has dropped those waits already. Runs that reached them since go on, unless `baton cancel --force` ends them.";

  private final Log log;
  private final ProgramLoader programLoader;
  private final DeployRequest request;

  /** How many earlier versions have been compared, and for which stored kinds. */
  private int comparedCount;

  private BitSet comparedKinds = new BitSet();

  /** Null until the state is first searched. */
  private StateSearch search;

  /** The code for which that search has passed a whole snapshot, or null, and that snapshot. */
  private byte[] searchedCode;

  private long searchedThrough;

  /** Null unless a search is under way. */
  private SearchPass pass;

  /** Null until a review asks for it. */
  private SnapshotSurvey survey;

  private long stepCount;

  Reviewer(Log log, ProgramLoader programLoader, DeployRequest request) {
    this.log = log;
    this.programLoader = programLoader;
    this.request = request;
  }

  /** Grows with each piece of work that need not be done again. */
  long stepCount() {
    return stepCount;
  }

  /**
   * Whether the log keeps what a search of that snapshot reads. It may go on from before its base.
   */
  boolean canGoOnWith(Snapshot reviewed, Snapshot latest) {
    boolean goesOn = searchedCode != null && searchedThrough >= reviewed.oldestKeptNumber();
    return latest.keepsStateOf(reviewed)
        && (!goesOn || searchedThrough >= latest.oldestKeptNumber());
  }

  /** The next review may then be of a later snapshot. */
  void abandonSearch() {
    survey = null;
    pass = null;
  }

  /** If the log fails, the next call must have the same arguments. */
  Verdict review(DeployedCode present, byte[] presentBytes, Snapshot latest) {
    BitSet storedKinds = latest.storedKinds().toBitSet();
    String hash = ProgramCache.hashOf(request.code());
    boolean isLate = !request.replacedHash().orElse(present.hash()).equals(present.hash());
    // What a deploy drops, it drops from unchanged code too. A late one of that code is a retry.
    // An old command's jar is never "running already", which would pass for the end of an upgrade.
    if (hash.equals(present.givenHash())
        && (isLate || !request.consent().dropsAnything())
        && !programLoader.isOfEarlierCompiler(request.code())) {
      return new Verdict(new DeployResult(List.of(), Optional.empty(), true, present.hash()));
    } else if (isLate) {
      return new Verdict(DeployResult.OVERTAKEN);
    } else if (hash.equals(present.givenHash()) && hasDroppedTheWaits(presentBytes)) {
      return new Verdict(
          new DeployResult(List.of(DROPPED_ALREADY), Optional.empty(), true, present.hash()));
    } else if (programLoader.isMigrating(presentBytes, storedKinds)) {
      return Verdict.TOO_EARLY;
    }
    Review review;
    try {
      review =
          programLoader.review(
              presentBytes,
              request.code(),
              storedKinds,
              stateOf(presentBytes, latest),
              request.consent());
    } catch (LogUnavailable e) {
      throw e;
    } catch (RuntimeException e) {
      return new Verdict(DeployResult.refused(cannotLoad(e)));
    }
    Optional<String> refusal = joined(review.obstacles());
    boolean isThorough = request.mode() != DeployRequest.Mode.PREVIEW;
    if (refusal.isEmpty() && isThorough) {
      refusal = refusalAfterAncestorsOf(present, review.code(), storedKinds);
    }
    boolean searches = refusal.isEmpty() && isThorough && !review.search().isEmpty();
    if (searches) {
      refusal = obstacleInState(presentBytes, review, latest);
    }
    List<String> lines = new ArrayList<>(review.changes());
    if (refusal.isEmpty()) {
      lines.addAll(review.warnings());
    }
    DeployResult result =
        new DeployResult(lines, refusal, false, present.hash(), review.effectNames());
    if (refusal.isPresent() || request.mode() != DeployRequest.Mode.SWITCH) {
      return new Verdict(result);
    }
    return new Verdict(
        result,
        new DeployedCode(
            Blobs.write(log, Streams.CODE, review.code()),
            DeployedCode.joinHashes(hash, ProgramCache.hashOf(review.code())),
            storedKinds.cardinality()),
        searches ? search : null,
        searchedThrough);
  }

  private StoredState stateOf(byte[] presentBytes, Snapshot latest) {
    if (request.mode() == DeployRequest.Mode.PREVIEW) {
      return StoredState.unread(latest.storedKinds().toBitSet());
    } else if (survey == null) {
      survey = new SnapshotSurvey(log, () -> programLoader.load(presentBytes), () -> stepCount++);
    }
    return survey.at(latest);
  }

  /** A command whose answer was lost is run again, and must then spare the new code's runs. */
  private boolean hasDroppedTheWaits(byte[] presentBytes) {
    Set<String> waits = request.consent().droppedWaits();
    return !waits.isEmpty() && programLoader.waitsDroppedFor(presentBytes).containsAll(waits);
  }

  /**
   * Checks the new code against each earlier version that its schema does not cover, since an
   * object keeps the format of the code that last wrote it.
   */
  private Optional<String> refusalAfterAncestorsOf(
      DeployedCode present, byte[] reviewed, BitSet storedKinds) {
    if (!storedKinds.equals(comparedKinds)) {
      comparedKinds = storedKinds;
      comparedCount = 0;
    }
    List<DeployedCode.Ancestor> ancestors = present.ancestors().reversed();
    comparedCount = Math.max(comparedCount, programLoader.versionsCoveredBy(reviewed) - 1);
    if (comparedCount >= ancestors.size()) {
      return Optional.empty();
    }
    Function<byte[], List<String>> obstacles;
    try {
      obstacles = programLoader.obstaclesTo(reviewed, storedKinds);
    } catch (RuntimeException e) {
      return Optional.of(cannotLoad(e));
    }
    for (; comparedCount < ancestors.size(); comparedCount++, stepCount++) {
      byte[] earlier = Blobs.read(log, ancestors.get(comparedCount).blobRef());
      Optional<String> refusal = refusalAfter(earlier, obstacles);
      if (refusal.isPresent()) {
        return Optional.of(
            "Objects may still be stored as the code of %d versions before this one left them:\n%s"
                .formatted(comparedCount + 2, refusal.get()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> refusalAfter(
      byte[] earlierBytes, Function<byte[], List<String>> obstacles) {
    try {
      return joined(obstacles.apply(earlierBytes));
    } catch (RuntimeException e) {
      return Optional.of(cannotLoad(e));
    }
  }

  private Optional<String> obstacleInState(byte[] presentBytes, Review review, Snapshot latest) {
    if (pass == null) {
      pass = newPass(presentBytes, review.code(), latest);
    }
    while (pass.advance()) {
      stepCount++;
    }
    Optional<String> obstacle = pass.obstacle();
    pass = null;
    if (obstacle.isEmpty()) {
      searchedCode = review.code();
      searchedThrough = latest.number();
    }
    return obstacle;
  }

  /** A search goes on only with the code that it began with, whose values it has kept. */
  private SearchPass newPass(byte[] presentBytes, byte[] reviewed, Snapshot latest) {
    if (Arrays.equals(reviewed, searchedCode) && searchedThrough >= latest.oldestKeptNumber()) {
      return search.between(searchedThrough, latest);
    }
    searchedCode = null;
    Program present = programLoader.load(presentBytes);
    Program next = programLoader.load(reviewed);
    search = new StateSearch(log, next, () -> programLoader.newKeyCheck(present, next));
    return search.through(latest);
  }

  private static Optional<String> joined(List<String> obstacles) {
    return obstacles.isEmpty() ? Optional.empty() : Optional.of(String.join("\n", obstacles));
  }

  private static String cannotLoad(RuntimeException problem) {
    return "The code cannot be loaded: " + problem.getMessage();
  }
}
