package baton.engine.cluster.control;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Crash.Evidence;
import baton.engine.cluster.port.Crash.Suspect;
import baton.steps.bytes.Tag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The list of suspected poison requests, which workers refuse for a while. A request gets on it if
 * it was running at crashes in two generations. One crash proves nothing, since a busy worker is
 * always running some request when it is killed. Several may be chance too, so no refusal lasts for
 * ever. A request that stuck is not there by chance, and gets on the list at once.
 *
 * @param holds oldest first
 * @param unexplained the last crashes that name no quarantined request, oldest first
 * @param releaseGeneration that of the last release. Earlier crashes are ignored, or workers that
 *     come back late would undo it.
 */
@Tag(3)
public record Quarantine(
    @Tag(1) List<Hold> holds, @Tag(2) List<Crash> unexplained, @Tag(3) long releaseGeneration)
    implements ControlEntry {
  public static final Quarantine EMPTY = new Quarantine(List.of(), List.of(), 0);

  public static final long FIRST_TERM_MILLIS = 60_000;

  /** The first term of a request that did nothing but run, which is all that a kill leaves. */
  public static final long SHORT_TERM_MILLIS = 10_000;

  public static final long LONGEST_TERM_MILLIS = 64 * FIRST_TERM_MILLIS;

  /**
   * A crash is forgotten after this long in one generation, and a hold this long after its term.
   */
  public static final long MEMORY_MILLIS = 600_000;

  private static final int TERM_GROWTH = 4;
  private static final int REQUESTS_TO_HOLD_A_WORKFLOW = 3;

  // It is logged again with each snapshot, so it must stay small. The oldest make way.
  private static final int MAX_HOLDS = 256;
  private static final int MAX_UNEXPLAINED = 16;

  /**
   * A request, or a whole workflow, that is refused for the first {@code termMillis} of every
   * generation. So if it kills a worker after that, the others refuse it again at once.
   *
   * @param generation the one in which this term was set
   */
  public record Hold(@Tag(1) Suspect request, @Tag(2) long generation, @Tag(3) long termMillis) {
    public boolean isForWorkflow() {
      return request.requestId().equals(nameOfAll(request.workflow()));
    }

    private boolean explains(Crash crash) {
      return crash.names(request.requestId())
          || (isForWorkflow() && !heavyAmong(crash.suspects(), request.workflow()).isEmpty());
    }
  }

  public List<Suspect> requests() {
    return holds.stream().map(Hold::request).toList();
  }

  public boolean holds(String requestId) {
    return holds.stream().anyMatch(hold -> hold.request.requestId().equals(requestId));
  }

  /**
   * A crash may be reported more than once. It puts at most one request into quarantine, and is
   * then not held against the others that were running at the time.
   *
   * @param generation the present one, which is later than the crash's
   */
  public Quarantine after(Crash reported, long generation) {
    Crash crash =
        new Crash(
            reported.generation(),
            reported.suspects().stream().filter(Quarantine::isWorthNoting).toList());
    if (crash.generation() < releaseGeneration
        || crash.suspects().isEmpty()
        || unexplained.contains(crash)) {
      return this;
    } else if (holds.stream().anyMatch(hold -> hold.explains(crash))) {
      return withLongerTerms(crash, generation);
    }
    Optional<Suspect> convicted =
        repeatedRequest(crash).or(() -> repeatedWorkflow(crash)).or(() -> stuckRequest(crash));
    if (convicted.isEmpty()) {
      return new Quarantine(holds, append(unexplained, crash, MAX_UNEXPLAINED), releaseGeneration);
    }
    Hold hold = new Hold(convicted.get(), generation, firstTermOf(convicted.get(), crash));
    return new Quarantine(
        append(holds, hold, MAX_HOLDS), except(unexplained, hold::explains), releaseGeneration);
  }

  /** What is left once the present generation has run for that long. */
  public Quarantine afterRunningFor(long millis) {
    return new Quarantine(
        except(holds, hold -> millis >= hold.termMillis + MEMORY_MILLIS),
        millis >= MEMORY_MILLIS ? List.of() : unexplained,
        releaseGeneration);
  }

  public Quarantine without(String requestId, long generation) {
    return new Quarantine(
        except(holds, hold -> hold.request.requestId().equals(requestId)), unexplained, generation);
  }

  /**
   * All reads of a workflow have one name, so two kills of busy workers would often put it into
   * quarantine by chance.
   */
  private static boolean isWorthNoting(Suspect suspect) {
    return suspect.evidence() != Evidence.RUNNING
        || !suspect.requestId().equals("read-" + suspect.workflow());
  }

  /**
   * Lengthens the term of each hold that the crash names, unless the crash is from before that term
   * was set.
   */
  private Quarantine withLongerTerms(Crash crash, long generation) {
    return new Quarantine(
        holds.stream()
            .map(
                hold ->
                    hold.explains(crash) && crash.generation() >= hold.generation
                        ? new Hold(
                            hold.request,
                            generation,
                            Math.min(
                                TERM_GROWTH * Math.max(FIRST_TERM_MILLIS, hold.termMillis),
                                LONGEST_TERM_MILLIS))
                        : hold)
            .toList(),
        unexplained,
        releaseGeneration);
  }

  private long firstTermOf(Suspect convicted, Crash latest) {
    if (stuckRequest(latest).isPresent()) {
      // A request that sticks stops the cluster for about as long as the usual first term.
      return TERM_GROWTH * FIRST_TERM_MILLIS;
    }
    boolean hasOnlyRun =
        convicted.evidence() == Evidence.RUNNING
            && unexplained.stream()
                .flatMap(crash -> crash.suspects().stream())
                .filter(suspect -> suspect.requestId().equals(convicted.requestId()))
                .allMatch(suspect -> suspect.evidence() == Evidence.RUNNING);
    return hasOnlyRun ? SHORT_TERM_MILLIS : FIRST_TERM_MILLIS;
  }

  private Optional<Suspect> repeatedRequest(Crash crash) {
    return crash.suspects().stream()
        .filter(
            suspect ->
                unexplained.stream()
                    .anyMatch(
                        old ->
                            old.generation() != crash.generation()
                                && old.names(suspect.requestId())))
        .findFirst();
  }

  private static Optional<Suspect> stuckRequest(Crash crash) {
    return crash.suspects().stream().filter(it -> it.evidence() == Evidence.STUCK).findFirst();
  }

  /** Whether it was itself seen to take much of the heap, or of a thread's time. */
  private static boolean isHeavy(Suspect suspect) {
    return suspect.evidence() == Evidence.HEAVY || suspect.evidence() == Evidence.STUCK;
  }

  /**
   * A workflow is quarantined as a whole only for requests that were heavy or stuck. Otherwise any
   * three kills would stop a cluster's busiest workflow.
   */
  private Optional<Suspect> repeatedWorkflow(Crash crash) {
    return crash.suspects().stream()
        .filter(Quarantine::isHeavy)
        .map(Suspect::workflow)
        .filter(workflow -> heavyCountOf(workflow, crash) >= REQUESTS_TO_HOLD_A_WORKFLOW)
        .findFirst()
        .map(workflow -> new Suspect(nameOfAll(workflow), workflow, Evidence.HEAVY));
  }

  /** Counts held requests, and unexplained ones up to one for each generation. */
  private int heavyCountOf(String workflow, Crash latest) {
    Set<String> requestIds = new HashSet<>();
    Set<Long> generations = new HashSet<>();
    for (Crash crash : append(unexplained, latest, MAX_UNEXPLAINED)) {
      for (Suspect suspect : heavyAmong(crash.suspects(), workflow)) {
        requestIds.add(suspect.requestId());
        generations.add(crash.generation());
      }
    }
    return heavyAmong(requests(), workflow).size()
        + Math.min(requestIds.size(), generations.size());
  }

  private static List<Suspect> heavyAmong(List<Suspect> suspects, String workflow) {
    return suspects.stream().filter(it -> isHeavy(it) && it.workflow().equals(workflow)).toList();
  }

  private static String nameOfAll(String workflow) {
    return "all-" + workflow;
  }

  private static <T> List<T> except(List<T> list, Predicate<T> isDropped) {
    return list.stream().filter(isDropped.negate()).toList();
  }

  private static <T> List<T> append(List<T> list, T last, int maxCount) {
    return Stream.concat(list.stream(), Stream.of(last))
        .skip(Math.max(0, list.size() + 1 - maxCount))
        .toList();
  }
}
