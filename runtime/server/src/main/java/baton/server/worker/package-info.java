/**
 * Plugs the worker's state machine into threads, sockets, a log and a disk.
 *
 * <p>{@link baton.server.worker.EngineThread} is the one thread that touches the state machine.
 * Blocking work runs in jobs, a second thread answers pings, and HTTP has threads of its own.
 *
 * <p>The calls of one HTTP request are a {@code CallGroup}. {@code WorkerBackend} posts it to the
 * engine thread, or answers that the worker is full, which becomes a 503. That thread also reads
 * and writes the sockets to other workers.
 */
package baton.server.worker;
