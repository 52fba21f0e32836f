package baton.engine.cluster.membership;

import baton.engine.cluster.control.History;
import baton.engine.cluster.support.Environment;

/** What a worker remembers across generations. It never goes back to an older one. */
public final class Standing {
  private static final long FORGIVEN_AFTER_MILLIS = 30_000;
  private static final long FIRST_PENALTY_MILLIS = 1_000;
  private static final int MOST_DOUBLINGS = 4;

  private final Environment environment;
  private long latestKnown = History.NO_GENERATION;
  private long latestUsed = History.NO_GENERATION;
  private long admittedAt;
  private int recentExits;
  private boolean hasServed;

  public Standing(Environment environment) {
    this.environment = environment;
  }

  public void heardOf(long generation) {
    latestKnown = Math.max(latestKnown, generation);
  }

  /** Whether no later generation is known, and this worker has had no part in that one yet. */
  public boolean isNew(long generation) {
    return generation >= latestKnown && generation > latestUsed;
  }

  public boolean mayLead(History history) {
    return history.isFreshlyClaimedBy(environment.self) && isNew(history.generation());
  }

  /** This worker now leads or has entered that generation. */
  public void use(long generation) {
    heardOf(generation);
    latestUsed = generation;
  }

  public void served() {
    hasServed = true;
  }

  /** Whether this process ever has. */
  public boolean hasServed() {
    return hasServed;
  }

  public void admitted() {
    admittedAt = environment.now();
  }

  /** This worker was a member, and is one no more. */
  public void exited() {
    recentExits = environment.now() - admittedAt < FORGIVEN_AFTER_MILLIS ? recentExits + 1 : 1;
  }

  /** A first exit may be a mere pause. Each return costs the cluster another. */
  boolean isOnProbation() {
    return recentExits > 1;
  }

  long penaltyMillis() {
    return FIRST_PENALTY_MILLIS << Math.clamp(recentExits - 2, 0, MOST_DOUBLINGS);
  }
}
