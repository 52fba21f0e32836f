/**
 * Whole workers on a seeded, faulty network, log, disk and clock, in one thread. Every reply is
 * checked against a serial run of what the log holds at that instant, and once the faults stop the
 * cluster must answer everything, form one generation, and stop writing to the log.
 */
package baton.simulator.cluster;
