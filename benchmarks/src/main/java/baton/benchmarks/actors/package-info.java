/**
 * The async scheduler's actors on real threads in one process, with no network, HTTP, disk or log.
 */
package baton.benchmarks.actors;
