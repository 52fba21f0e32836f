/**
 * The HTTP API of a worker. {@code HttpServer} gives each client a {@code HttpConnection}, and
 * {@code HttpRouter} sends each request on to {@code calls} or {@code admin}. Nothing here decides
 * anything about order or outcome.
 *
 * <p>A connection reads each request into an {@code HttpExchange}, on a network thread. {@code
 * ConnectionTable} evicts clients that hold memory or a connection and make no progress, and a
 * large response waits for room there.
 */
package baton.server.http;
