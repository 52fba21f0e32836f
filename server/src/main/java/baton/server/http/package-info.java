/**
 * The HTTP API of a worker. It checks calls, hands them to a {@link baton.server.http.Backend} and
 * writes the replies. It decides nothing about their order or outcome.
 */
package baton.server.http;
