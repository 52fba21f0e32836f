package baton.engine.async.wire;

/**
 * How strongly a host wants an object, the weakest first. Where its demand is too weak, the owner
 * names the host that the request should go to instead.
 *
 * <p>Hosts rank by their addresses, and a busy object is pulled only upwards. So objects that are
 * used together meet on one host after a few moves, and no two hosts pull them back and forth.
 */
public enum Demand {
  /** No request waits for it. It comes only if it is cold and free. */
  GUESS,
  /** The request has no busy object on this host, so it goes to any that is elsewhere. */
  FOLLOW,
  /** The request has a busy object here, so it goes only to a higher host. */
  PULL,
  /** The request stays, and only ages decide. That makes every request end. */
  INSIST;

  /** Whether a request on the first host goes to a busy object on the second. */
  public boolean yieldsTo(int host, int objectsHost) {
    return switch (this) {
      case GUESS, FOLLOW -> objectsHost != host;
      case PULL -> objectsHost > host;
      case INSIST -> false;
    };
  }
}
