/**
 * A host, which runs the requests that meet at busy objects, one after another with no network
 * between their steps. {@code BatchHost} orders them, {@code HostRun} runs one, and {@code
 * Residents} borrows and returns the objects. {@code HostDecoder} and {@code HostEncoder} do the
 * work before and after that, and the encoder may have other threads.
 */
package baton.engine.scheduler.host;
