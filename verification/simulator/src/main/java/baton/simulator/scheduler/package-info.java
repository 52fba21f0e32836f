/** What the simulators of both schedulers have in common, so that one test can judge either. */
package baton.simulator.scheduler;
