package baton.engine.schedule;

import baton.steps.Runner;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the {@link Assistant} encode the objects that a prefix will store, while the offer of its
 * outcomes is on its way. No visit may run until {@link #finish} or {@link #cancel}.
 */
final class Packer {
  private record Load(List<Timeline> timelines, Errand<List<byte[]>> states) {}

  private final Assistant assistant;
  private final Runner runner;
  private final List<Load> loads = new ArrayList<>();

  Packer(Assistant assistant, Runner runner) {
    this.assistant = assistant;
    this.runner = runner;
  }

  /** Takes those that will leave memory at the commit, except a last few that fill no errand. */
  void start(List<Timeline> inPrefix) {
    int loadSize = Math.ceilDiv(assistant.errandSize(), 2);
    List<Timeline> next = new ArrayList<>();
    for (Timeline timeline : inPrefix) {
      if (timeline.isChanged() && !timeline.isBorrowed && !timeline.isWorthCaching()) {
        next.add(timeline);
      }
      if (next.size() == loadSize) {
        offer(next);
        next = new ArrayList<>();
      }
    }
  }

  /** Works from the far end, to meet the assistant half way. */
  void finish() {
    for (Load load : loads.reversed()) {
      List<byte[]> states = load.states.finish(runner);
      for (int i = 0; i < states.size(); i++) {
        load.timelines.get(i).packed = states.get(i);
      }
    }
    loads.clear();
  }

  void cancel() {
    loads.reversed().forEach(load -> load.states.cancel());
    loads.clear();
  }

  private void offer(List<Timeline> timelines) {
    Errand<List<byte[]>> states =
        assistant.offer(own -> timelines.stream().map(each -> own.encode(each.entity)).toList());
    loads.add(new Load(timelines, states));
  }
}
