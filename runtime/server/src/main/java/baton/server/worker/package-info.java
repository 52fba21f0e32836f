/**
 * Plugs the worker's state machine into threads, sockets, a log and a disk.
 *
 * <p>{@link baton.server.worker.EngineThread} is the one thread that touches the state machine.
 * Blocking work runs in jobs, a second thread answers pings, and HTTP has threads of its own.
 */
package baton.server.worker;
