package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.Crash;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Simulates requests that crash whichever worker runs them, to test the quarantine. They are some
 * of the workload's own calls, so their clients retry them for ever, on every worker.
 */
final class PoisonRequests {
  /** The end of a process, which no code of the worker's sees coming. */
  static final class ProcessDeath extends Error {
    ProcessDeath() {
      super(null, null, false, false);
    }
  }

  /** How one request does its harm. */
  record FailureMode(boolean endsProcess, boolean waitsForItsEnd) {}

  static final long MAX_RESTART_MICROS = 3 * SECOND;

  static final String PLANTED = "planted by the simulator";

  private final EventLoop eventLoop;

  private final Map<String, FailureMode> modes = new TreeMap<>();
  private final Set<String> suspectedInnocents = new HashSet<>();
  private String internalName;
  private boolean areCured;

  PoisonRequests(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** The same program, except that it runs the poison requests as such. */
  Program plantIn(Program program) {
    return new PoisonedProgram(this::modeOf, this::strike).wrap(program);
  }

  void chooseAmong(List<Submission.Call> calls) {
    for (int left = 1 + eventLoop.random.nextInt(2); left > 0; left--) {
      modes.put(
          calls.get(eventLoop.random.nextInt(calls.size())).requestId(),
          new FailureMode(eventLoop.random.nextBoolean(), eventLoop.random.nextBoolean()));
    }
  }

  /** Of those that clients send. */
  Set<String> requestIds() {
    return modes.keySet().stream()
        .filter(id -> !id.equals(internalName))
        .collect(Collectors.toSet());
  }

  /** As a deploy or a larger heap would. */
  void cure() {
    areCured = true;
  }

  /** What a supervisor does. */
  void restart(SimulatedMachine machine) {
    machine.stop();
    eventLoop.after(eventLoop.random.nextLong(50 * MILLI, MAX_RESTART_MICROS), machine::start);
  }

  /** Any stop may find an innocent request running, which must cost that one nothing. */
  void stopped(SimulatedCrashMarkers markers) {
    if (!modes.isEmpty()
        && markers.lastCrash().stream().allMatch(crash -> crash.suspects().size() == 1)) {
      markers
          .lastEndedId()
          .filter(id -> !modes.containsKey(id) && suspectedInnocents.add(id))
          .ifPresent(
              _ -> {
                eventLoop.count("innocents_running_at_a_stop", 1);
                markers.reopenLastEnded();
              });
    }
  }

  void requireOnlyPoisonRequestsIn(List<Crash.Suspect> quarantined) {
    for (Crash.Suspect request : quarantined) {
      if (request.requestId().equals(internalName)) {
        eventLoop.count("quarantines_with_internal_calls", 1);
      }
      require(
          modes.containsKey(request.requestId()),
          request.requestId() + " is innocent, but in quarantine");
    }
  }

  /** The worker survives a failed visit, which must not hide a bug from the simulator. */
  void requirePoisonRequestIn(String failure) {
    require(failure.contains(PLANTED), failure);
  }

  /** The first wake or answer to run becomes a poison request too. Nobody knows its name before. */
  private FailureMode modeOf(String name) {
    if (!modes.isEmpty()
        && internalName == null
        && !areCured
        && name.startsWith(InternalCall.stableName(""))) {
      internalName = name;
      modes.put(name, modes.values().iterator().next());
    }
    return areCured ? null : modes.get(name);
  }

  private void strike(FailureMode mode) {
    eventLoop.count(
        mode.endsProcess ? "processes_killed_by_requests" : "schedulers_killed_by_requests", 1);
    if (mode.endsProcess) {
      throw new ProcessDeath();
    }
    throw new OutOfMemoryError(PLANTED);
  }
}
