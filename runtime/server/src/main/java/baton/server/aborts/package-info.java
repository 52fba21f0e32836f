/**
 * Keeps the aborts that this worker's clients were told of, gathers them from all workers, and
 * finds an abort's stack trace by running its request again. None of it runs on the engine thread.
 */
package baton.server.aborts;
