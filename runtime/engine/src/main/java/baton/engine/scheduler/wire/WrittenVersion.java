package baton.engine.scheduler.wire;

/**
 * A new value on its way to its owner.
 *
 * @param position of the request that wrote it
 * @param epoch how many snapshots this generation had cut before that position
 */
public record WrittenVersion(long position, int epoch, byte[] stored) {}
