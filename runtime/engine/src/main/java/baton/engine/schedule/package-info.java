/**
 * The concurrency control: runs batches of transactions across workers so that their results equal
 * a serial run. Each transaction first runs speculatively, which finds its keys (reconnaissance).
 * If it had no conflict, that run is kept. Those that conflict are undone and run again in order on
 * one worker, which borrows their objects (a huddle). A request for which that fails is struck: it
 * has no effect, and goes into a later batch with what was learnt about it. So each batch takes a
 * bounded number of rounds, and bounded work and memory. {@code docs/glossary.md} defines the
 * terms.
 *
 * <p>Start with {@link baton.engine.schedule.BatchPhase}, which lists the steps of a batch, and
 * {@code BatchRun}, which takes them. A worker plays several parts at once, each with its own
 * class:
 *
 * <ul>
 *   <li>as the <em>origin</em> of its clients' requests: {@code SubBatch} within a batch, and
 *       {@code RetryQueue} between batches;
 *   <li>as the owner of some request IDs' records: {@code RequestDeduplicator};
 *   <li>as the <em>owner</em> of some objects: {@code Reconnaissance}, {@code Lender} and {@code
 *       WriteBacks};
 *   <li>as the <em>host</em> of some transactions: {@code Huddle} and {@code LoanCache}.
 * </ul>
 *
 * <p>Two things outlast a batch and depend on earlier ones: {@code LoanCache} and {@code
 * SubBatchLimit}.
 */
package baton.engine.schedule;
