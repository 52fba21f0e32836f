package baton.server.kafka.status;

/**
 * A log node's health, by which another decides whether it can stand aside.
 *
 * @param fit whether its broker has lately been in sync in every stream, and is not standing aside
 * @param syncMillis how long its disk takes for a small synced write, or how much of each second
 *     its process loses, if that is more
 */
public record LogNodeHealth(boolean fit, int syncMillis) {
  public static final LogNodeHealth ABSENT = new LogNodeHealth(false, 0);
}
