package baton.engine.schedule;

import baton.steps.Cell;
import baton.steps.EntityType;
import baton.steps.Host;
import baton.steps.Program;
import baton.steps.Runner;
import java.util.function.Function;

/** Offers {@link Errand}s to a second thread, which has a runner of its own and runs no visit. */
final class Assistant {
  private static final class NoHost implements Host {
    @Override
    public int worker() {
      throw new IllegalStateException("an errand ran a visit");
    }

    @Override
    public Cell enter(EntityType type, String key) {
      throw new IllegalStateException("an errand entered " + key);
    }

    @Override
    public void reenter(Cell cell) {
      throw new IllegalStateException("an errand entered " + cell);
    }
  }

  private final Scheduler.Effects effects;
  private final Runner runner;
  private final int errandSize;

  Assistant(Program program, Scheduler.Effects effects, Tuning tuning) {
    this.effects = effects;
    runner = program.newRunner(new NoHost());
    errandSize = tuning.tellingCount;
  }

  /** How many transactions make one errand worth the waking of a thread. */
  int errandSize() {
    return errandSize;
  }

  <T> Errand<T> offer(Function<Runner, T> work) {
    return effects.assist(work, runner);
  }
}
