/** The async scheduler's actors on seeded links, with a log and snapshots, and no membership. */
package baton.simulator.scheduler;
