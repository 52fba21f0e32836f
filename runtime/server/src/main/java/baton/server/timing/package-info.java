/**
 * Measures and reports what delays batches, and times the engine thread for the leader's detection
 * of stragglers.
 */
package baton.server.timing;
