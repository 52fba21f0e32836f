package baton.engine.cluster.quarantine;

import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.run.VisitFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds the report of this worker's last crash, which names the requests that were running, until
 * the leader has logged it. There is at most one, since no request runs until then. It also tracks
 * the workers that have left lately and may yet return with a report. It outlives generations.
 */
public final class CrashReports {
  /** Long enough for a supervisor to start a worker again. */
  static final long REPORT_TIMEOUT_MILLIS = 20_000;

  /** By the name of each worker that has left lately, when that was. None of them is back. */
  private final Map<String, Long> leftAt = new HashMap<>();

  /** By incarnation, what the members that were stuck at their last pong were stuck in. */
  private final Map<Long, Crash> stuckMembers = new TreeMap<>();

  private final Set<String> suspectTypes = new HashSet<>();
  private List<ClusterMember> lastMembers = List.of();
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Platform platform;
  private Optional<Crash> unlogged;

  public CrashReports(WorkerClock clock, Telemetry telemetry, Platform platform) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.platform = platform;
    unlogged = platform.markers().lastCrash();
  }

  /**
   * Records that running a request threw. Only the generation has to end, unless the cause is a
   * {@link FatalException}, which is thrown on.
   */
  public void failed(VisitFailure failure, long generation) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof FatalException fatal) {
        throw fatal;
      }
    }
    StringWriter trace = new StringWriter();
    failure.getCause().printStackTrace(new PrintWriter(trace));
    telemetry.notice(
        LifecycleEvent.REQUEST_FAILED, failure.getMessage() + " with " + trace.toString().strip());
    if (failure.unstorableType().isPresent()) {
      suspectTypes.add(failure.unstorableType().get());
      return;
    }
    Crash.Suspect suspect =
        new Crash.Suspect(failure.requestId(), failure.workflow(), Crash.Evidence.THREW);
    unlogged = Optional.of(new Crash(generation, List.of(suspect)));
  }

  /** The classes of which this process has failed to encode an entity. */
  public Set<String> suspectTypes() {
    return Set.copyOf(suspectTypes);
  }

  /**
   * Takes what a member's pong says. If that member is then dismissed, this worker reports it, so
   * that the request is refused before a retry can stick in the next one.
   */
  public void heard(long incarnation, List<Crash> stuck) {
    if (stuck.isEmpty()) {
      stuckMembers.remove(incarnation);
    } else {
      stuckMembers.put(incarnation, stuck.getFirst());
    }
  }

  /** No report is awaited from it, unless it is still a member of the next generation. */
  public void leaving(ClusterMember member) {
    lastMembers = lastMembers.stream().filter(other -> !other.equals(member)).toList();
  }

  void generationBegan(List<ClusterMember> members) {
    members.forEach(member -> stuckMembers.remove(member.incarnation()));
    unlogged = unlogged.or(() -> stuckMembers.values().stream().findFirst());
    stuckMembers.clear();
    lastMembers.forEach(member -> leftAt.put(member.name(), clock.now()));
    members.forEach(member -> leftAt.remove(member.name()));
    lastMembers = members;
  }

  /** Whether a worker has gone lately, and has not yet come back to say what it was running. */
  boolean isReportAwaited() {
    return isAnyMissing(REPORT_TIMEOUT_MILLIS);
  }

  /** The same for one that has gone within that time, which is a first term at most. */
  boolean isAnyMissing(long millis) {
    long now = clock.now();
    leftAt.values().removeIf(then -> now - then >= Quarantine.FIRST_TERM_MILLIS);
    return leftAt.values().stream().anyMatch(then -> now - then < millis);
  }

  Optional<Crash> unlogged() {
    return unlogged;
  }

  void logged() {
    unlogged = Optional.empty();
    platform.markers().forgetLastCrash();
  }
}
