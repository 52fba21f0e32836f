/**
 * Counts the rounds and deferrals of every workload on simulated workers. No clock is involved, so
 * the counts change only if the scheduler, the compiler or the workload does.
 */
package baton.benchmarks.study;
