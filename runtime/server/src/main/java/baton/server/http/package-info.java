/**
 * The HTTP API of a worker. {@code HttpServer} gives each client a {@code HttpConnection}, and
 * {@code HttpRouter} sends each request on to {@code calls} or {@code admin}. Nothing here decides
 * anything about order or outcome.
 */
package baton.server.http;
