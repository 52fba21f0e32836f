/**
 * Tests Baton's five promises from outside, for any application. {@code Recorder} keeps what
 * clients sent and got back while the fault harness harms the nodes, and {@code Checker} judges
 * that record.
 */
package baton.benchmarks.faults;
