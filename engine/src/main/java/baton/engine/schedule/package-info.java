/**
 * Runs one ordered batch on many workers, with the result of a serial run.
 *
 * <p>{@code Scheduler} cuts a batch into prefixes, and {@code Prefix} takes one through its rounds.
 * In each round {@code Speculation} runs the visits that arrived, {@code Tracker} notes what they
 * touch, and {@code Rewinder} undoes whatever ran out of order. Where that would thrash, a {@code
 * HuddlePlan} gathers the transactions involved and {@code Lending} brings them their objects.
 * {@code Ledger} keeps request IDs to one effect each.
 */
package baton.engine.schedule;
