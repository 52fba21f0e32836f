package baton.conformance.differ;

import baton.steps.PendingEffect;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.testkit.Testkit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Chooses what the workers and the operators of a cluster might do to runs: wakes, early or not,
 * answers, cancels and reads. An effect stays pending if no answer can be made up for it.
 */
record RunEvents(Catalogue catalogue, RandomGenerator random) {
  /** Those for one moment between two requests. */
  List<Transaction> next(Testkit plain, Collection<String> entities, boolean mayCancel) {
    List<Transaction> events = new ArrayList<>();
    for (String run : entities.stream().filter(plain::isRun).toList()) {
      List<PendingEffect> pending = plain.pendingEffects(run);
      if (!pending.isEmpty() && random.nextBoolean()) {
        answer(run, pending.get(random.nextInt(pending.size()))).ifPresent(events::add);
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

  private Optional<Transaction> answer(String run, PendingEffect effect) {
    String[] name = run.split("/", 2);
    String json =
        catalogue.answerShape(name[0], effect).map(new RandomJson(random)::of).orElse("null");
    try {
      var _ = catalogue.answer(name[0], name[1], effect, json);
    } catch (BadCall doesNotFit) {
      return Optional.empty();
    }
    return Optional.of(
        new Transaction(
            "answer %s of %s with %s".formatted(effect.name(), run, json),
            (kit, facts) -> kit.answer(run, effect.id(), json, facts)));
  }
}
