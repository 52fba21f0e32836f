/**
 * Kestrel's on-sale: who buys ({@code Buyers}), what is on sale ({@code Events}), and the audit.
 */
package baton.workloads.tickets;
