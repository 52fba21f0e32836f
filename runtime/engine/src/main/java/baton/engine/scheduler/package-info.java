/** The scheduler in which no step waits for every worker. */
package baton.engine.scheduler;
