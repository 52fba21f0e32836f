package baton.simulator.batch;

import baton.engine.schedule.Counter;
import baton.engine.schedule.Errand;
import baton.engine.schedule.Scheduler;
import baton.engine.schedule.Settlement;
import baton.engine.schedule.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.Program;
import baton.steps.Runner;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/** A scheduler, and the snapshots that it has cut but its store has not yet applied. */
final class SimulatedWorker implements Scheduler.Effects {
  final Scheduler scheduler;
  private final int number;
  private final Placement placement;
  private final Map<StateKey, byte[]> stored;
  private final ObjIntConsumer<byte[]> network;
  private final Deque<List<Change>> unappliedCuts = new ArrayDeque<>();
  private Settlement settlement;

  /** All workers share {@code stored}, and each may use only the keys that it owns. */
  SimulatedWorker(
      Tuning tuning,
      Program program,
      Placement placement,
      int number,
      Map<StateKey, byte[]> stored,
      ObjIntConsumer<byte[]> network) {
    this.number = number;
    this.placement = placement;
    this.stored = stored;
    this.network = network;
    scheduler =
        new Scheduler(tuning, program, placement, number, key -> stored.get(own(key)), this);
  }

  @Override
  public void send(int worker, byte[] packet) {
    network.accept(packet, worker);
  }

  /** Changes with every round, so that large huddles move about. Some workers do not bid. */
  @Override
  public OptionalLong sluggishness() {
    long bid = (31 * number + 17 * scheduler.counters().get(Counter.ROUNDS)) % 23;
    return bid % 4 == 0 ? OptionalLong.empty() : OptionalLong.of(bid);
  }

  /** Half of the workers have their errands done at once, and the rest as late as can be. */
  @Override
  public <T> Errand<T> assist(Function<Runner, T> work, Runner spare) {
    if (number % 2 == 1) {
      return Errand.unshared(work);
    }
    T result = work.apply(spare);
    return _ -> result;
  }

  @Override
  public void settled(Settlement settlement) {
    this.settlement = settlement;
  }

  Settlement takeSettlement() {
    if (settlement == null) {
      throw new AssertionError("worker " + number + " did not settle");
    }
    Settlement taken = settlement;
    settlement = null;
    return taken;
  }

  void cut() {
    unappliedCuts.add(scheduler.cut());
  }

  /** Returns false if there was nothing to apply. */
  boolean applyOldestCut() {
    if (unappliedCuts.isEmpty()) {
      return false;
    }
    unappliedCuts
        .remove()
        .forEach(change -> stored.compute(own(change.key()), (_, _) -> change.value()));
    scheduler.stored();
    return true;
  }

  private StateKey own(byte[] encodedKey) {
    StateKey key = StateKey.decode(encodedKey);
    if (placement.ownerOf(key.key()) != number) {
      throw new AssertionError("worker " + number + " does not own " + key);
    }
    return key;
  }
}
