/** Runs seeded logs through the real scheduler, and compares everything with the serial run. */
package baton.conformance.schedule;
