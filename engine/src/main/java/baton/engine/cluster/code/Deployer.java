package baton.engine.cluster.code;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.Halt;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.wire.Post;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Holds this worker's one {@link Deployment}: an operator's, or that of the code it started with.
 */
public final class Deployer {
  private static final long PATIENCE_MILLIS = 60_000;

  private final Environment environment;
  private final Post post;
  private final Library library;
  private Deployment deployment;

  /** Never, for the start code, since nothing is served until that runs. */
  private long giveUpAt;

  public Deployer(Environment environment, Post post, Library library) {
    this.environment = environment;
    this.post = post;
    this.library = library;
  }

  /** Calls back with nothing once every worker runs that code, or else with the reason. */
  public void deploy(byte[] code, Consumer<Optional<String>> refusal) {
    if (isBusy()) {
      refusal.accept(Optional.of("This worker is in the middle of another deploy."));
      return;
    }
    deployment = new Deployment(environment, post, code, false, refusal);
    giveUpAt = environment.now() + PATIENCE_MILLIS;
  }

  /**
   * For a leader that has never served. Returns whether it was started with a changed application,
   * which it must deploy first.
   */
  public boolean deployStartCode(Roster roster) {
    String hash = library.startHash();
    if (library.startCode().isEmpty()
        || hash.equals(roster.code().startHash())
        || hash.equals(roster.code().givenHash())) {
      return false;
    }
    if (isBusy() && giveUpAt != Environment.NEVER) {
      deployment.finish(Optional.of("The cluster is starting with another application."));
    }
    if (!isBusy()) {
      deployment =
          new Deployment(
              environment, post, library.startCode().get(), true, Deployer::haltIfRefused);
      giveUpAt = Environment.NEVER;
    }
    return true;
  }

  public void giveUpIfLate() {
    if (isBusy() && environment.now() >= giveUpAt) {
      deployment.finish(
          Optional.of("The deploy has not finished within a minute. It may still take effect."));
    }
  }

  /** Call it on each tick in a generation that has got going. */
  public void tick(Roster roster, Library.Loaded running, boolean isServing) {
    if (isBusy()) {
      deployment.tick(roster, running.code(), isServing);
    }
  }

  private boolean isBusy() {
    return deployment != null && !deployment.isDone();
  }

  private static void haltIfRefused(Optional<String> refusal) {
    if (refusal.isPresent()) {
      throw new Halt("This application cannot replace the one in the log. " + refusal.get());
    }
  }
}
