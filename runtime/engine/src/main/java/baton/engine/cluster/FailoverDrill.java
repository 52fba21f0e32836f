package baton.engine.cluster;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.layout.PlacementPlanner;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.support.Jobs;
import baton.engine.replay.ReplayDrill;
import baton.steps.program.Program;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Plans a placement, reads the control log and goes through a replay, once in the life of a worker
 * whose cluster is busy. Otherwise that code would first be loaded and compiled while all requests
 * wait for it. It changes no state, so an exception ends only the drill. Its gain is in journal
 * page 269.
 */
final class FailoverDrill {
  /** Enough for the optimising compiler to take each method that runs once for a call. */
  private static final int CALL_COUNT = 40_000;

  /** Traffic that only reads logs no calls. */
  private static final int MAX_EMPTY_TAILS = 8;

  /** The first workers would claim, and the last get the largest lanes. The rest need no drill. */
  private static final int WORKERS_AT_EACH_END = 16;

  /** The workers read one after another, so that they do not delay manifests. */
  private static final int TURNS_IN_THE_FIRST_WAIT = 40;

  /** It waits until the log's tail has no more than one position for this much of its budget. */
  private static final int BUDGET_BYTES_FOR_A_POSITION = 1 << 10;

  private final WorkerServices services;
  private final Jobs jobs;
  private long waitingSince;
  private boolean hasBegun;
  private int emptyCount;

  FailoverDrill(WorkerServices services) {
    this.services = services;
    jobs = services.newJobs().get();
  }

  /** Only while that generation serves. */
  void tick(Generation generation) {
    int fromEnd = generation.roster().size() - 1 - generation.self();
    long now = services.clock().now();
    long afterMillis = services.settings().current().process().drillAfterMillis();
    long turnMillis = afterMillis / TURNS_IN_THE_FIRST_WAIT;
    if (hasBegun
        || !services.membership().silenceLimit().hasBeenBusyFor(afterMillis)
        || generation.roster().size() == 1
        || Math.min(generation.self(), fromEnd) >= WORKERS_AT_EACH_END) {
      waitingSince = now;
    } else if (now - waitingSince > turnMillis * (1 + fromEnd % (2 * WORKERS_AT_EACH_END))) {
      beginIfTailIsShort(generation);
    }
  }

  private void beginIfTailIsShort(Generation generation) {
    Snapshot latest = generation.memberRole().latestSnapshot();
    long budgetBytes = services.settings().current().tuning().budgetBytes();
    long tailCount = generation.scheduler().progress().committedPosition() - latest.position();
    if (tailCount <= 0 || tailCount > budgetBytes / BUDGET_BYTES_FOR_A_POSITION) {
      return;
    }
    hasBegun = true;
    Program program = generation.memberRole().runningCode().orElseThrow().program();
    Roster roster = generation.roster();
    jobs.attempt(
        () ->
            guarded(
                () -> {
                  ReplayDrill drill = prepare(program, roster, latest, budgetBytes);
                  return () -> begin(generation, drill);
                }),
        Runnable::run,
        () -> hasBegun = false);
  }

  /** Blocks while it reads the log. */
  private ReplayDrill prepare(Program program, Roster roster, Snapshot latest, long budgetBytes) {
    Log log = services.ports().log();
    var _ =
        PlacementPlanner.afterFailover(
            Optional.of(roster), roster.members().subList(1, roster.size()), Map.of());
    ControlLogState tail = ControlLogState.readSince(log, latest);
    // A later generation's batches may belong to other code.
    return tail.generation() == roster.generation()
        ? new ReplayDrill(program, tail.snapshot().orElseThrow(), tail.batches(), log, budgetBytes)
        : new ReplayDrill(program, latest, List.of(), log, budgetBytes);
  }

  private void begin(Generation generation, ReplayDrill drill) {
    hasBegun = drill.callCount() > 0 || ++emptyCount >= MAX_EMPTY_TAILS;
    int maxRuns = services.settings().current().process().maxDrillRuns();
    repeat(generation, drill, Math.min(maxRuns, 1 + CALL_COUNT / (1 + drill.callCount())));
  }

  /** Each run is a job of its own, so a real replay waits for one at most. */
  private void repeat(Generation generation, ReplayDrill drill, int runCount) {
    Job run =
        () -> {
          drill.run();
          return () -> {
            services.telemetry().count("drilled_calls", drill.callCount());
            if (runCount > 1 && generation.isServing()) {
              repeat(generation, drill, runCount - 1);
            }
          };
        };
    services.ports().platform().replay(() -> guarded(run));
  }

  private Runnable guarded(Job job) {
    try {
      return job.run();
    } catch (LogUnavailable passing) {
      throw passing;
    } catch (RuntimeException | AssertionError failure) {
      return () -> services.telemetry().notice(LifecycleEvent.DRILL_FAILED, failure.toString());
    }
  }
}
