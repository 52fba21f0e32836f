/**
 * Checks that nothing of a process, or of its caches, reaches a reply or a digest.
 *
 * <p>{@code FirstRun} serves an application's requests and some made-up ones, first alone, so that
 * they stand at their owners, and then in crowds, so that hosts run them. {@code SecondRun} replays
 * that log in another JVM, on live entities, on decoded ones and as a recovery does. It gets none
 * of the log's notes, so every byte must be computed alike. {@code ProcessComparison} joins the
 * two.
 */
package baton.conformance.processes;
