/**
 * Rounds of all-to-all traffic that pass along a row and then down a column, so that a worker has
 * about 2√N neighbours, or 3∛N where there are layers too. The same packets carry the barrier, the
 * broadcasts and a running tally.
 */
package baton.engine.grid;
