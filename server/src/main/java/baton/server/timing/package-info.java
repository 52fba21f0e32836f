/**
 * Where the time went. It says what held a batch up, and measures the engine thread for the leader.
 */
package baton.server.timing;
