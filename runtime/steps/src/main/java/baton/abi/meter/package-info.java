/**
 * Counts what a transaction uses, so that a runaway request aborts at the same point on every
 * worker and in every replay. {@link baton.abi.meter.Meter} holds the counts, and {@code
 * baton.abi.charges} says what each thing costs.
 */
package baton.abi.meter;
