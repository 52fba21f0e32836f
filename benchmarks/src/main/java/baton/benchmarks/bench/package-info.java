/**
 * Runs a benchmark: loads a workload, warms up, offers Poisson arrivals at each rate, and audits.
 * The first run may be an opening, which has no warm-up, and each run may have a fault. Start at
 * {@code Bench}.
 */
package baton.benchmarks.bench;
