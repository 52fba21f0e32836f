package baton.engine.scheduler.common;

/**
 * A batch in which every request has run or been struck. The caller must put its input in the log,
 * or pass it along, and then report it to the sequencer. Even an empty one must be reported.
 *
 * @param sources positions within the batches that wrote what it read, which must commit first
 * @param input one {@link BatchPart}, which may be empty or compressed
 * @param digest the sum of its outcomes' hashes
 * @param answerCount how many of its requests were not struck, and so wait for its commit
 */
public record BatchReport(
    long firstPosition, long[] sources, byte[] input, long digest, int answerCount) {}
