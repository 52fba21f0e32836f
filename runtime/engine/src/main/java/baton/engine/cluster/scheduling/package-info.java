/**
 * What a generation knows of its scheduler. Every member has a {@code Scheduler}, the leader also
 * has its {@code Ordering}, and all that they produce comes out as {@code Ready} values. Nothing
 * here says how requests are batched, or that batches commit in order.
 */
package baton.engine.cluster.scheduling;
