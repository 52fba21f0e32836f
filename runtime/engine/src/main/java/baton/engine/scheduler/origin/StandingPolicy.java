package baton.engine.scheduler.origin;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A heuristic: which workflows get a position before they travel. A position that is struck costs
 * the log a gap and holds up its batch, so a workflow that seldom stands goes without. Its
 * travellers still show whether they would have stood.
 */
final class StandingPolicy {
  /** How one workflow's latest travellers have fared. */
  static final class Score {
    private static final int MAX = 16;

    final JourneyLength length;
    final Gathering gathering;
    final WorkflowRoom room;
    private int value = MAX / 2;

    private Score(ActorContext context) {
      SchedulerTuning tuning = context.tuning();
      length = new JourneyLength(tuning);
      gathering = new Gathering(tuning.gatheringMillis(), tuning.gatheringWindows());
      room = new WorkflowRoom(context.roomBytes());
    }

    boolean deservesPosition() {
      return value >= MAX / 2;
    }

    void note(boolean hasEnded) {
      value = Math.clamp(value + (hasEnded ? 1 : -1), 0, MAX);
    }
  }

  private final ActorContext context;
  private final Map<String, Score> scores = new HashMap<>();

  StandingPolicy(ActorContext context) {
    this.context = context;
  }

  /** Those that get no position. */
  Set<String> hostedWorkflows() {
    return scores.keySet().stream()
        .filter(workflow -> !scores.get(workflow).deservesPosition())
        .collect(Collectors.toSet());
  }

  void inheritHosted(String workflow) {
    scoreOf(workflow).value = 0;
  }

  Score scoreOf(String workflow) {
    return scores.computeIfAbsent(workflow, _ -> new Score(context));
  }
}
