package baton.server.http.exchange;

import java.util.function.Consumer;

/**
 * What to do with a request. The handler runs once the whole body is here, and must respond, now or
 * later, or throw a {@link Refusal}.
 */
public record HttpRoute(
    AccessLevel accessLevel, int maxBodyBytes, Consumer<HttpExchange> handler) {}
