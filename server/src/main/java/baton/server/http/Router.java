package baton.server.http;

import baton.server.http.admin.AbortRoutes;
import baton.server.http.admin.AdminRoutes;
import baton.server.http.admin.ConsoleFiles;
import baton.server.http.admin.FeedRoutes;
import baton.server.http.admin.PendingRoutes;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.calls.RequestIds;
import baton.server.http.exchange.Audience;
import baton.server.http.exchange.Exchange;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.exchange.Route;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.net.SocketAddress;
import java.util.List;
import java.util.function.Supplier;

/** Every route of the API, and who may use it. It decides before a request's body is read. */
final class Router {
  private static final String ID_HEADER = "Idempotency-Key";

  private final Tokens tokens;
  private final TokenlessAccess tokenless;
  private final MemoryBudget budget;
  private final Backend backend;
  private final HttpMetrics metrics;
  private final CallRoutes calls;
  private final AdminRoutes admin;
  private final AbortRoutes aborts;
  private final PendingRoutes pending;
  private final FeedRoutes feed;

  Router(HttpSettings settings, Backend backend, MemoryBudget budget, HttpMetrics metrics) {
    tokens = settings.tokens();
    tokenless = new TokenlessAccess(settings.address());
    this.budget = budget;
    this.backend = backend;
    this.metrics = metrics;
    calls = new CallRoutes(backend, metrics);
    pending = new PendingRoutes(backend, calls);
    admin = new AdminRoutes(backend, metrics, calls);
    aborts = new AbortRoutes(backend);
    feed = new FeedRoutes(backend, calls, metrics.registry());
  }

  /** The request's route, or a {@link Refusal}. */
  Route admit(Exchange exchange, SocketAddress client) {
    HttpHeaders headers = exchange.head.headers();
    List<String> ids = headers.getAll(ID_HEADER);
    boolean hasGoodId = ids.size() == 1 && RequestIds.isValid(ids.getFirst());
    exchange.id = hasGoodId ? ids.getFirst() : null;
    List<String> path = PathSegments.of(exchange.head.uri());
    HttpMethod method = exchange.head.method();
    boolean reads = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    Route route = reads ? get(path) : method.equals(HttpMethod.POST) ? post(path) : null;
    if (route == null) {
      String hint = post(path) != null ? "; use POST" : get(path) != null ? "; use GET" : "";
      throw new Refusal(Refusal.Kind.UNKNOWN, "there is no such route" + hint);
    }
    if (!tokens.authenticate(route.audience(), headers.get(HttpHeaderNames.AUTHORIZATION))) {
      tokenless.check(route.audience(), headers, client);
    }
    if (!ids.isEmpty() && !hasGoodId) {
      throw RequestIds.INVALID;
    }
    return route;
  }

  private Route post(List<String> path) {
    if (matches(path, "v1", "batch")) {
      return new Route(Audience.CALLERS, CallRoutes.MAX_BATCH_BYTES, calls::batch);
    } else if (matches(path, "v1", "call", "*", "*")) {
      return call(path.get(2), null, path.get(3));
    } else if (matches(path, "v1", "call", "*", "*", "*")) {
      return call(path.get(2), path.get(3), path.get(4));
    } else if (matches(path, "v1", "admin", "deploy")) {
      return new Route(Audience.OPERATORS, AdminRoutes.MAX_JAR_BYTES, admin::deploy);
    } else if (matches(path, "v1", "admin", "purge")) {
      return new Route(Audience.OPERATORS, 0, admin::purge);
    } else if (matches(path, "v1", "admin", "effects", "*", "*", "*")) {
      return new Route(
          Audience.OPERATORS,
          PendingRoutes.MAX_ANSWER_BYTES,
          exchange -> pending.answer(exchange, path.get(3), path.get(4), path.get(5)));
    } else if (matches(path, "v1", "admin", "leave")) {
      return new Route(Audience.OPERATORS, 0, admin::leave);
    } else if (matches(path, "v1", "admin", "quarantine", "*", "release")) {
      return new Route(Audience.OPERATORS, 0, exchange -> admin.release(exchange, path.get(3)));
    }
    return null;
  }

  private Route call(String className, String key, String method) {
    return new Route(
        Audience.CALLERS,
        CallRoutes.MAX_CALL_BYTES,
        exchange -> calls.call(exchange, className, key, method));
  }

  private Route get(List<String> path) {
    if (matches(path, "v1", "requests", "*")) {
      return new Route(
          Audience.CALLERS_AND_OPERATORS, 0, exchange -> calls.lookUp(exchange, path.get(2)));
    } else if (matches(path, "healthz")) {
      return page(Audience.ANYONE, () -> Response.text(200, "text/plain", "alive\n"));
    } else if (matches(path, "readyz")) {
      return page(Audience.ANYONE, this::readiness);
    } else if (matches(path, "metrics")) {
      return page(Audience.MONITORS_AND_OPERATORS, () -> metrics.scrape(backend.admin()));
    } else if (matches(path, "v1", "admin", "status")) {
      return page(Audience.OPERATORS, admin::status);
    } else if (matches(path, "v1", "admin", "quarantine")) {
      return page(Audience.OPERATORS, admin::quarantine);
    } else if (matches(path, "v1", "admin", "pending")) {
      return new Route(Audience.OPERATORS, 0, pending::list);
    } else if (matches(path, "v1", "admin", "aborts")) {
      return new Route(Audience.OPERATORS, 0, aborts::overview);
    } else if (matches(path, "v1", "admin", "aborts", "*", "*")) {
      return new Route(
          Audience.OPERATORS, 0, exchange -> aborts.requests(exchange, path.get(3), path.get(4)));
    } else if (matches(path, "v1", "admin", "aborts", "*", "*", "*", "trace")) {
      return new Route(
          Audience.OPERATORS,
          0,
          exchange -> aborts.trace(exchange, path.get(3), path.get(4), path.get(5)));
    } else if (matches(path, "v1", "admin", "application")) {
      return page(Audience.OPERATORS, admin::application);
    } else if (matches(path, "v1", "admin", "entities", "*", "*")) {
      return new Route(
          Audience.OPERATORS, 0, exchange -> admin.inspect(exchange, path.get(3), path.get(4)));
    } else if (matches(path, "v1", "admin", "entities", "*")) {
      return new Route(Audience.OPERATORS, 0, exchange -> feed.list(exchange, path.get(3)));
    } else if (matches(path, "v1", "admin", "feed")) {
      return new Route(Audience.OPERATORS, 0, feed::feed);
    } else if (matches(path, "v1", "openapi.json")) {
      return page(Audience.CALLERS_AND_OPERATORS, admin::openApi);
    } else if (matches(path, "") || matches(path, "console")) {
      return page(Audience.ANYONE, () -> ConsoleFiles.get("index.html"));
    } else if (matches(path, "console", "*")) {
      return page(Audience.ANYONE, () -> ConsoleFiles.get(path.get(1)));
    }
    return null;
  }

  private Response readiness() {
    if (!backend.isReady()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker is not serving transactions");
    } else if (!budget.hasRoomForSmallRequest()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker has no memory for another call");
    }
    return Response.text(200, "text/plain", "ready\n");
  }

  private static Route page(Audience audience, Supplier<Response> maker) {
    return new Route(audience, 0, exchange -> exchange.respond(maker.get()));
  }

  private static boolean matches(List<String> path, String... pattern) {
    if (path.size() != pattern.length) {
      return false;
    }
    for (int i = 0; i < pattern.length; i++) {
      if (!pattern[i].equals("*") && !pattern[i].equals(path.get(i))) {
        return false;
      }
    }
    return true;
  }
}
