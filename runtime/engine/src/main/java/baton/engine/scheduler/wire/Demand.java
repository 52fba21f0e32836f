package baton.engine.scheduler.wire;

/**
 * How strongly a host wants an object, the weakest first. Where its demand is too weak, the owner
 * names the host that the request should go to instead.
 *
 * <p>An object's <em>weight</em> is how much its host has lately used it. A request goes to its
 * first busy object, and lighter ones come to it there. If its own is the lighter, it moves, unless
 * the two are alike and its host has the higher address. An object moves down only a few times a
 * second. So groups that seldom meet stay apart, and those that often do end on the highest of
 * their hosts.
 */
public enum Demand {
  /** No request waits for it yet. It comes after all others, unless it is busy elsewhere. */
  GUESS,
  /** The request only reads it, and can do that where it is if it is busy. It goes nowhere. */
  LOCATE,
  /** The request has no busy object on this host, so it goes to any that is elsewhere. */
  FOLLOW,
  /** The request has a busy object here, or was sent here. Weights decide. */
  WEIGH,

  /** Weights have not brought its objects together, so it goes only to a higher host. */
  PULL,
  /** The request stays, and only ages decide. That makes every request end. */
  INSIST;

  private static final int MUCH_HEAVIER = 4;

  public static boolean outweighs(int weight, int otherWeight) {
    return weight > (long) MUCH_HEAVIER * otherWeight;
  }

  /** Whether a request goes to a busy object. Its own weight is that of its heaviest resident. */
  public boolean yieldsTo(int host, int weight, int objectsHost, int objectsWeight) {
    return switch (this) {
      case GUESS, FOLLOW -> objectsHost != host;
      case WEIGH ->
          (objectsHost > host && objectsWeight >= weight)
              || (objectsHost < host && (weight == 0 || outweighs(objectsWeight, weight)));
      case PULL -> objectsHost > host;
      case LOCATE, INSIST -> false;
    };
  }
}
