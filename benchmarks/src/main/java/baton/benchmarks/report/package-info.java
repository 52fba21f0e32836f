/**
 * What a benchmark found. The raw {@code Tally} of each run is kept in the JSON, so that the
 * results of several drivers add up exactly. {@code Summary} derives every published figure from
 * it.
 */
package baton.benchmarks.report;
