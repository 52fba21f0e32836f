/**
 * Finds workers that answer their pings but hold the others up: the slow, and those that cannot
 * reach the log. Each member measures itself, and the leader compares them.
 */
package baton.engine.cluster.health;
