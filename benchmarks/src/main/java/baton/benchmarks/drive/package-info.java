/**
 * Sends requests over the public HTTP API until each has a final answer, through refusals and dead
 * workers. It shares a host with the system that it measures, so it makes no future or thread for a
 * request: each {@code SendLoop} is one event loop that owns its connections.
 */
package baton.benchmarks.drive;
