package baton.engine.cluster.code;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.wire.Post;
import java.util.function.Consumer;

/** Holds this worker's one {@link Deployment}. */
public final class Deployer {
  private static final long PATIENCE_MILLIS = 60_000;

  private final Environment environment;
  private final Post post;
  private Deployment deployment;
  private long giveUpAt;

  public Deployer(Environment environment, Post post) {
    this.environment = environment;
    this.post = post;
  }

  public void deploy(DeployRequest request, Consumer<DeployResult> callback) {
    if (isBusy()) {
      callback.accept(DeployResult.refused("This worker is in the middle of another deploy."));
      return;
    }
    deployment = new Deployment(environment, post, request, callback);
    giveUpAt = environment.now() + PATIENCE_MILLIS;
  }

  public void giveUpIfLate() {
    if (isBusy() && environment.now() >= giveUpAt) {
      deployment.finish(
          DeployResult.refused(
              "The deploy has not finished within a minute. It may still take effect."));
    }
  }

  /** Call it on each tick while this worker serves. */
  public void tick(Roster roster, Library.Loaded running, Snapshot latest, long settledPosition) {
    if (isBusy()) {
      deployment.tick(roster, running.code(), latest, settledPosition);
    }
  }

  private boolean isBusy() {
    return deployment != null && !deployment.isDone();
  }
}
