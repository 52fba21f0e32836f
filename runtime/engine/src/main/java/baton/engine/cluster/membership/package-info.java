/**
 * Membership and leader election. Every change, planned or not, starts a new generation. Timeouts
 * decide only when a worker tries to start one, and the order of the control log decides who
 * succeeds.
 */
package baton.engine.cluster.membership;
