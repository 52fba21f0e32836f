/** Real schedulers on any number of workers in one thread, with seeded delays but no faults. */
package baton.simulator.batch;
