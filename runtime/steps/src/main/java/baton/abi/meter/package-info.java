/**
 * Counts what a transaction uses, so that a runaway request aborts at the same point on every
 * worker and in every replay. {@link baton.abi.meter.Meter} holds the counts, and {@code
 * baton.abi.charges} says what each thing costs.
 *
 * <p>{@code HeapWatch} lets a host stop a request that fills the heap although it keeps to those
 * counts.
 */
package baton.abi.meter;
