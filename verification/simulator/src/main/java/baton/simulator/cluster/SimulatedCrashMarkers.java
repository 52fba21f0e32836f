package baton.simulator.cluster;

import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.CrashMarkers;
import baton.engine.run.CrashMarker;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** A simulated machine's crash markers, which say what request each thread is running. */
final class SimulatedCrashMarkers implements CrashMarkers {
  private final Crash[] byThread = new Crash[THREAD_COUNT];

  /** A simulated visit takes no time, so only this stands for one that a kill has cut short. */
  private Crash lastEnded;

  @Override
  public CrashMarker noteOf(int thread, long generation) {
    return new CrashMarker() {
      @Override
      public void set(String requestId, String workflow) {
        note(requestId, workflow, Crash.Evidence.RUNNING);
      }

      @Override
      public void markHeavy() {
        if (byThread[thread] != null) {
          Crash.Suspect running = byThread[thread].suspects().getFirst();
          note(running.requestId(), running.workflow(), Crash.Evidence.HEAVY);
        }
      }

      private void note(String requestId, String workflow, Crash.Evidence evidence) {
        byThread[thread] =
            new Crash(generation, List.of(new Crash.Suspect(requestId, workflow, evidence)));
      }

      @Override
      public void clear() {
        lastEnded = byThread[thread];
        byThread[thread] = null;
      }
    };
  }

  @Override
  public Optional<Crash> lastCrash() {
    List<Crash> set = Arrays.stream(byThread).filter(Objects::nonNull).toList();
    List<Crash.Suspect> suspects = set.stream().flatMap(each -> each.suspects().stream()).toList();
    return set.stream().findFirst().map(first -> new Crash(first.generation(), suspects));
  }

  @Override
  public void forgetLastCrash() {
    Arrays.fill(byThread, null);
  }

  Optional<String> lastEndedId() {
    return Optional.ofNullable(lastEnded).map(crash -> crash.suspects().getFirst().requestId());
  }

  /** As if the visit that ended last were still running, on a thread that is otherwise idle. */
  void reopenLastEnded() {
    byThread[Arrays.asList(byThread).indexOf(null)] = lastEnded;
    lastEnded = null;
  }
}
