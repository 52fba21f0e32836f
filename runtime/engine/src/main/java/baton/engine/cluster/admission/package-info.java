/**
 * The queue in which a worker keeps the submissions that it has accepted, and its bounds.
 *
 * <p>{@code AdmissionQueue} puts a call behind its client's others, and clients take turns. A call
 * that would wait too long ({@code QueueLimit}), or for which there is no memory, gets a 503 before
 * any work is done. One that has been queued is handed back only if its connection closes, it has
 * no turn for seconds, or it would not be answered in time. Every worker's calls may go to one
 * host, so each has only its share of a host's memory in large calls under way ({@code Quotas}).
 *
 * <p>A reply comes back through this queue. {@code ReplyGate} holds it until the worker's disk has
 * a synced note of its manifest, so that the worker would notice a log that lost it.
 *
 * <p>A <em>submission</em> is whatever a client hands to the engine: a call, a look-up of a reply,
 * or an inspection of an entity.
 */
package baton.engine.cluster.admission;
