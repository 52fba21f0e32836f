/**
 * Runs a benchmark: loads a workload, warms up, offers Poisson arrivals at each rate, and audits.
 * Start at {@code Bench}.
 */
package baton.benchmarks.bench;
