/**
 * Rounds of all-to-all traffic in which no worker has more than about 2√N neighbours. It passes
 * along a row and then down a column, or in a large cluster through one hub in each row. The same
 * packets carry the barrier, the broadcasts and a running total.
 */
package baton.engine.grid;
