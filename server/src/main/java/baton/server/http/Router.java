package baton.server.http;

import baton.server.http.admin.AdminRoutes;
import baton.server.http.admin.ConsoleFiles;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.calls.RequestIds;
import baton.server.http.exchange.Audience;
import baton.server.http.exchange.Exchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.exchange.Route;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Every route of the API, and who may use it. It decides from a request's headers alone. */
final class Router {
  private static final String ID_HEADER = "Idempotency-Key";
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");

  private final HttpSettings settings;
  private final Backend backend;
  private final HttpMetrics metrics;
  private final CallRoutes calls;
  private final AdminRoutes admin;

  Router(HttpSettings settings, Backend backend, HttpMetrics metrics) {
    this.settings = settings;
    this.backend = backend;
    this.metrics = metrics;
    calls = new CallRoutes(backend, metrics);
    admin = new AdminRoutes(backend, metrics, calls);
  }

  /** The request's route, or a {@link Refusal}. */
  Route admit(Exchange exchange) {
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
    settings.tokens().admit(route.audience(), headers.get(HttpHeaderNames.AUTHORIZATION));
    if (settings.tokens().isEmpty() && route.audience() != Audience.ANYONE) {
      refuseOtherSites(headers, route.audience());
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
    } else if (matches(path, "v1", "admin", "leave")) {
      return new Route(Audience.OPERATORS, 0, admin::leave);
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
      return page(Audience.OPERATORS, () -> metrics.scrape(backend.admin()));
    } else if (matches(path, "v1", "admin", "status")) {
      return page(Audience.OPERATORS, admin::status);
    } else if (matches(path, "v1", "admin", "application")) {
      return page(Audience.OPERATORS, admin::application);
    } else if (matches(path, "v1", "admin", "entities", "*", "*")) {
      return new Route(
          Audience.OPERATORS, 0, exchange -> admin.inspect(exchange, path.get(3), path.get(4)));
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

  /**
   * With no tokens, only the network guards us, and a browser is inside it. Any web page can post
   * to loopback, or point its own host name there.
   */
  private void refuseOtherSites(HttpHeaders headers, Audience audience) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    boolean isRebound =
        (origin != null || audience == Audience.OPERATORS)
            && settings.address().getAddress().isLoopbackAddress()
            && !LOOPBACK_HOST.matcher(host).matches();
    if (isRebound || (origin != null && !origin.endsWith("://" + host))) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN, "a worker without tokens refuses requests from other sites");
    }
  }
}
