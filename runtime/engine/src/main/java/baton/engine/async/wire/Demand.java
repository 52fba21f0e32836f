package baton.engine.async.wire;

/**
 * How strongly a host wants an object, the weakest first. Where its demand is too weak, the owner
 * names the host that the request should go to instead.
 *
 * <p>An object's <em>weight</em> is how much its host has lately used it. Of two busy objects that
 * meet, a much lighter one moves. Otherwise hosts rank by their addresses, and the lower one's
 * object moves up. An object is pulled down only once, so objects that are used together meet on
 * one host after a few moves, and no two hosts pull them back and forth.
 */
public enum Demand {
  /** No request waits for it yet. It comes after all others, unless it is busy elsewhere. */
  GUESS,
  /** The request only reads it, and can do that where it is if it is busy. It goes nowhere. */
  LOCATE,
  /** The request has no busy object on this host, so it goes to any that is elsewhere. */
  FOLLOW,
  /**
   * The request has a busy object here, or was sent here. It goes only to a higher host or a much
   * heavier object.
   */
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
      case WEIGH -> objectsHost > host || (objectsHost < host && outweighs(objectsWeight, weight));
      case PULL -> objectsHost > host;
      case LOCATE, INSIST -> false;
    };
  }
}
