package baton.engine.cluster.serving;

import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.serving.SchedulerControl.MemoryBudget;
import java.util.Comparator;
import java.util.SortedMap;

/** Decides which {@link LargestWorker} the log names from one generation on. */
final class LargestWorkerChoice {
  private LargestWorkerChoice() {}

  /**
   * The logged one stands for as long as it is away and no member is as large, unless the leader
   * has given up waiting for it.
   */
  static LargestWorker after(LargestWorker logged, SortedMap<String, MemoryBudget> byName) {
    String name =
        byName.keySet().stream()
            .max(Comparator.comparingLong(each -> byName.get(each).bytes()))
            .orElseThrow();
    MemoryBudget largest = byName.get(name);
    boolean hasShrunk = largest.isClearlyBelow(logged.budgetBytes());
    if (hasShrunk && !byName.containsKey(logged.name())) {
      return logged;
    }
    boolean areEqual =
        byName.values().stream().noneMatch(each -> each.isClearlyBelow(largest.bytes()));
    // Equal members of the logged size may only mean that the small ones are away.
    return areEqual && (hasShrunk || logged.equals(LargestWorker.NONE))
        ? LargestWorker.NONE
        : new LargestWorker(name, largest.bytes());
  }
}
