/**
 * The cluster as a driver sees it from outside: processes on this host that it may start and harm,
 * and what workers say about themselves at {@code /metrics}.
 */
package baton.benchmarks.cluster;
