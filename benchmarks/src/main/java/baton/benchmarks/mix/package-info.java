/**
 * {@code baton mix}: measures the mixed traffic in {@code benchmarks/mixes}. Calls are encoded
 * before the clock starts and replies are parsed after it stops, so that the driver leaves the
 * host's cores to the cluster.
 */
package baton.benchmarks.mix;
