package baton.server.http.exchange;

import java.util.function.Consumer;

/**
 * What to do with a request. The handler runs once the whole body is here, and must respond, now or
 * later, or throw a {@link Refusal}.
 *
 * @param onHead runs once the head is authorized, while it has its headers. It may throw too.
 */
public record HttpRoute(
    AccessLevel accessLevel,
    int maxBodyBytes,
    Consumer<HttpExchange> onHead,
    Consumer<HttpExchange> handler) {}
