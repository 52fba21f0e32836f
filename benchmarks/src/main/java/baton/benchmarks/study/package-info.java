/**
 * Counts the rounds and the work of one batch under each policy, and under the textbook scheduler.
 */
package baton.benchmarks.study;
