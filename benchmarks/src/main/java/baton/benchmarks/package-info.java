/**
 * The commands that drive Baton from outside: {@code bench}, {@code demo} and {@code faults}. They
 * use only what any user has: the HTTP API, {@code bin/baton} and {@code cluster.json}.
 */
package baton.benchmarks;
