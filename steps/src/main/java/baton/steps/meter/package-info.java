/**
 * Counts what a transaction uses, so that a runaway request aborts at the same point on every
 * worker and every replay. Charges depend only on values that the application can see, never on
 * where an object lives, how it was decoded, or how long anything took.
 */
package baton.steps.meter;
