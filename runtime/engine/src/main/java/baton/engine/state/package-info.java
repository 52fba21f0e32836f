/**
 * How state is keyed, partitioned and encoded, and the overlay in memory that holds the changes
 * since the last stored snapshot.
 */
package baton.engine.state;
