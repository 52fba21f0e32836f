package baton.engine.cluster.storage;

import baton.engine.state.Change;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * All of one delta's changes to some partitions, in memory. It saves a read from the log, provided
 * that the snapshot of that number comes to count in that generation.
 *
 * @param changes called in a job
 */
public record HeldDelta(
    long generation, long number, BitSet partitions, Supplier<Stream<Change>> changes) {}
