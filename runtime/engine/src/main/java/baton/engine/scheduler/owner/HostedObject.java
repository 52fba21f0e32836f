package baton.engine.scheduler.owner;

/**
 * A hot object that was with a host as its generation ended. The next owner lends it to that host
 * again before anybody asks, so that objects which are used together stay together.
 *
 * @param worker that of its host, by its number in that generation
 * @param uses and {@code writes} are its counts in {@link Heat}
 */
public record HostedObject(
    String typeName, String key, int worker, int uses, int writes, int weight) {}
