package baton.testkit;

import baton.abi.jar.JarLoader;
import baton.review.Compatibility;
import baton.review.StateInMemory;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.review.upgrade.StateTrial;
import baton.review.upgrade.StoredFormCheck;
import baton.steps.Limits;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The code that a testkit has run, and the reviews of its deploys, which are a cluster's. */
final class Versions {
  /** The program is null if there are obstacles. */
  record Deployed(Program program, List<String> changes, List<String> obstacles) {}

  private final BitSet storedKinds = new BitSet();

  private byte[] jar;

  Versions(byte[] jar) {
    this.jar = jar;
  }

  void noteStored(BitSet kinds) {
    storedKinds.or(kinds);
  }

  boolean isMigrating(Program present) {
    storedKinds.or(present.storedKinds());
    return Compatibility.isMigrating(new JarLoader(jar), storedKinds);
  }

  Deployed deploy(
      Program present, byte[] compiled, Set<String> dropped, Map<EntityName, byte[]> state) {
    storedKinds.or(present.storedKinds());
    Review review =
        Compatibility.review(
            jar,
            compiled,
            storedKinds,
            new StateInMemory(present, formsOf(state)),
            Limits.DEFAULT,
            new AcceptedLosses(dropped, false));
    List<String> obstacles = new ArrayList<>(review.obstacles());
    if (obstacles.isEmpty() && !review.search().isEmpty()) {
      obstacleIn(state, present, Programs.load(review.code())).ifPresent(obstacles::add);
    }
    if (!obstacles.isEmpty()) {
      return new Deployed(null, review.changes(), obstacles);
    }

    jar = review.code();
    return new Deployed(Programs.load(jar), review.changes(), List.of());
  }

  private static List<StateInMemory.Form> formsOf(Map<EntityName, byte[]> state) {
    List<StateInMemory.Form> forms = new ArrayList<>();
    state.forEach(
        (name, form) -> forms.add(new StateInMemory.Form(name.type().name(), name.key(), form)));
    return forms;
  }

  private static Optional<String> obstacleIn(
      Map<EntityName, byte[]> state, Program present, Program next) {
    Program.StateCheck trial =
        new StateTrial(next, () -> new StoredFormCheck(present, next, Limits.DEFAULT));
    return state.keySet().stream()
        .sorted(Comparator.comparing(EntityName::toString))
        .flatMap(name -> trial.obstacleIn(name.type().name(), name.key(), state.get(name)).stream())
        .findFirst();
  }
}
