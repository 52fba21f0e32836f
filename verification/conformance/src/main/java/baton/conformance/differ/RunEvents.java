package baton.conformance.differ;

import baton.steps.PendingEffect;
import baton.testkit.Testkit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Chooses what the workers and the operators of a cluster might do to runs: wakes, early or not,
 * answers, cancels and reads. An effect whose name ends in {@code Notice} is answered with nothing,
 * and any other with a number.
 */
record RunEvents(RandomGenerator random) {
  /** Those for one moment between two requests. */
  List<Transaction> next(Testkit plain, Collection<String> entities, boolean mayCancel) {
    List<Transaction> events = new ArrayList<>();
    for (String run : entities.stream().filter(plain::isRun).toList()) {
      List<PendingEffect> pending = plain.pendingEffects(run);
      if (!pending.isEmpty() && random.nextBoolean()) {
        events.add(answer(run, pending.get(random.nextInt(pending.size()))));
      }
      if (mayCancel && random.nextInt(25) == 0) {
        boolean force = random.nextInt(5) == 0;
        events.add(
            new Transaction(
                "cancel " + run + (force ? " by force" : ""),
                (kit, facts) -> kit.cancel(run, force, facts)));
      }
      if (random.nextInt(plain.dueTime(run).isPresent() ? 1 : 4) == 0) {
        events.add(new Transaction("wake " + run, (kit, facts) -> kit.wake(run, facts)));
      }
      if (random.nextInt(10) == 0) {
        events.add(new Transaction("read " + run, (kit, facts) -> kit.status(run, facts)));
      }
    }
    return events;
  }

  private Transaction answer(String run, PendingEffect effect) {
    String json = effect.name().endsWith("Notice") ? "null" : "" + random.nextInt(1, 100);
    return new Transaction(
        "answer %s of %s with %s".formatted(effect.name(), run, json),
        (kit, facts) -> kit.answer(run, effect.id(), json, facts));
  }
}
