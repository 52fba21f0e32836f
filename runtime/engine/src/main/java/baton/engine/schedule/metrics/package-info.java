/** What a scheduler counts, for the metrics, the console and the simulators. */
package baton.engine.schedule.metrics;
