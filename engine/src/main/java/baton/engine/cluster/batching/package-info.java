/**
 * The way of a request through a batch and into the log. {@code Admission} queues it. The leader's
 * {@code Sequencer} opens a batch, and each worker's {@code Agenda} runs it with its own piece.
 * Afterwards a {@code Scribe} logs what took effect, the leader records the manifest, and only then
 * does the agenda release the replies.
 */
package baton.engine.cluster.batching;
