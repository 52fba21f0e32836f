/**
 * The round scheduler's way through a batch and into the log, behind {@code RoundScheduler}. The
 * leader's {@code Sequencer} opens a batch, and each worker's {@code BatchQueue} runs it with its
 * own sub-batch. Afterwards an {@code InputAppender} logs what took effect, the leader records the
 * manifest, and only then does the batch queue release the replies.
 */
package baton.engine.cluster.batching;
