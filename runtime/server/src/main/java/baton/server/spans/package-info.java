/**
 * Continues a caller's OpenTelemetry trace through its request, the runs that it names, and their
 * effects. The context stays out of the log and the state, so it can be lost but can never change
 * an outcome.
 */
package baton.server.spans;
