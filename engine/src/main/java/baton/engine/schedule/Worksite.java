package baton.engine.schedule;

import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.steps.EntityType;
import baton.steps.Program;
import baton.steps.Runner;
import java.util.List;

/** The parts of a worker that outlast a batch. */
record Worksite(
    int self,
    Placement placement,
    List<EntityType> entityTypes,
    Runner runner,
    Tracker tracker,
    Timelines timelines,
    Overlay overlay,
    Wanderers wanderers,
    Replicas replicas,
    Hosting hosting,
    Assistant assistant,
    SchedulerCounters counters) {

  static Worksite of(
      Program program,
      int self,
      Placement placement,
      Overlay overlay,
      Tuning tuning,
      Scheduler.Effects effects,
      SchedulerCounters counters) {
    Tracker tracker = new Tracker(self);
    Runner runner = program.newRunner(tracker);
    Assistant assistant = new Assistant(program, effects, tuning);
    Timelines timelines =
        new Timelines(self, placement, overlay, runner, new Packer(assistant, runner));
    Replicas replicas =
        new Replicas(program.entityTypes(), runner, placement.workerCount(), tuning.cacheBytes);
    tracker.attach(timelines, replicas, runner.undo());
    return new Worksite(
        self,
        placement,
        program.entityTypes(),
        runner,
        tracker,
        timelines,
        overlay,
        new Wanderers(program.entityTypes().size()),
        replicas,
        new Hosting(effects, self, placement.workerCount(), tuning),
        assistant,
        counters);
  }
}
