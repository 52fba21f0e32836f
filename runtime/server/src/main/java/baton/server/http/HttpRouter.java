package baton.server.http;

import static baton.server.http.exchange.AccessLevel.ANYONE;
import static baton.server.http.exchange.AccessLevel.CALLERS;
import static baton.server.http.exchange.AccessLevel.FEED_READERS_AND_OPERATORS;
import static baton.server.http.exchange.AccessLevel.MONITORS_AND_OPERATORS;
import static baton.server.http.exchange.AccessLevel.OPERATORS;
import static baton.server.http.exchange.AccessLevel.USERS_AND_CALLERS;
import static baton.server.http.exchange.AccessLevel.USERS_CALLERS_AND_OPERATORS;

import baton.server.http.admin.AbortRoutes;
import baton.server.http.admin.AdminRoutes;
import baton.server.http.admin.ConsoleFiles;
import baton.server.http.admin.FeedRoutes;
import baton.server.http.admin.PendingRoutes;
import baton.server.http.admin.ProviderRoutes;
import baton.server.http.admin.RunRoutes;
import baton.server.http.admin.WatchRoutes;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.calls.NoteRoute;
import baton.server.http.calls.RequestIds;
import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.CallRights;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.HttpRoute;
import baton.server.http.exchange.MemoryBudget;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.signin.VerifiedToken;
import baton.server.http.watch.WatchTable;
import baton.server.http.webhooks.WebhookRoute;
import baton.steps.calls.BadCall;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.net.SocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Every route of the API, and who may use it. It decides before a request's body is read. */
final class HttpRouter {
  private static final String ID_HEADER = "Idempotency-Key";

  private interface Handler {
    void handle(HttpExchange exchange, List<String> path);
  }

  /** A star in the pattern stands for any one segment. */
  private record Row(
      HttpMethod method,
      List<String> pattern,
      AccessLevel accessLevel,
      int maxBodyBytes,
      Handler onHead,
      Handler handler) {
    Row(
        HttpMethod method,
        List<String> pattern,
        AccessLevel accessLevel,
        int maxBodyBytes,
        Handler handler) {
      this(method, pattern, accessLevel, maxBodyBytes, (_, _) -> {}, handler);
    }

    Row withHead(Handler first) {
      return new Row(method, pattern, accessLevel, maxBodyBytes, first, handler);
    }
  }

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
  private final RunRoutes runs;
  private final WatchTable watches;
  private final WatchRoutes watching;
  private final WebhookRoute webhooks;
  private final ProviderRoutes providers;
  private final List<Row> rows;

  HttpRouter(HttpSettings settings, Backend backend, MemoryBudget budget, HttpMetrics metrics) {
    tokens = settings.tokens();
    tokenless = new TokenlessAccess(settings);
    this.budget = budget;
    this.backend = backend;
    this.metrics = metrics;
    calls = new CallRoutes(backend, metrics);
    pending = new PendingRoutes(backend, calls);
    admin = new AdminRoutes(backend, metrics, calls);
    aborts = new AbortRoutes(backend);
    feed = new FeedRoutes(backend, calls, metrics.registry());
    runs = new RunRoutes(backend, calls);
    HttpLimits limits = settings.limits();
    watches =
        new WatchTable(
            backend,
            metrics.registry(),
            limits.watchers(),
            limits.memoryBytes() / 2,
            limits.answerTimeout());
    watching = new WatchRoutes(backend, calls, watches);
    webhooks = new WebhookRoute(backend, calls);
    providers = new ProviderRoutes(backend, calls, webhooks);
    rows = Stream.of(postRoutes(), getRoutes(), providerRoutes()).flatMap(List::stream).toList();
  }

  /** The request's route, or a {@link Refusal}. */
  HttpRoute admit(HttpExchange exchange, SocketAddress client, SocketAddress server) {
    HttpHeaders headers = exchange.head.headers();
    List<String> ids = headers.getAll(ID_HEADER);
    boolean hasGoodId = ids.size() == 1 && RequestIds.isValid(ids.getFirst());
    exchange.id = hasGoodId ? ids.getFirst() : null;
    List<String> path = PathSegments.of(exchange.head.uri());
    HttpMethod method = exchange.head.method();
    HttpRoute route = find(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method, path);
    if (route == null) {
      String hint =
          find(HttpMethod.POST, path) != null
              ? "; use POST"
              : find(HttpMethod.GET, path) != null ? "; use GET" : "";
      String name = BadCall.quote(method + " /" + String.join("/", path));
      throw new Refusal(Refusal.Kind.UNKNOWN, "there is no such route as " + name + hint);
    }
    authorize(exchange, route, client, server);
    route.onHead().accept(exchange);
    // A route that anyone may use takes no request ID, and a provider's own key may be longer.
    if (!ids.isEmpty() && !hasGoodId && route.accessLevel() != ANYONE) {
      throw RequestIds.INVALID;
    }
    return route;
  }

  private void authorize(
      HttpExchange exchange, HttpRoute route, SocketAddress client, SocketAddress server) {
    String authorization = exchange.head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (tokens.userIn(route.accessLevel(), authorization) instanceof VerifiedToken token) {
      exchange.user = token.user();
      exchange.isStillAdmitted = token::isValid;
      return;
    }
    Optional<CallRights> rights = tokens.authenticate(route.accessLevel(), authorization);
    if (rights.isEmpty()) {
      tokenless.check(route.accessLevel(), exchange.head, client, server);
    } else if (route.accessLevel() != ANYONE) {
      exchange.rights = rights.get();
      exchange.isStillAdmitted =
          () -> tokens.admits(route.accessLevel(), authorization, rights.get());
    }
  }

  private List<Row> postRoutes() {
    return List.of(
        post(
            "v1/batch",
            USERS_AND_CALLERS,
            CallRoutes.MAX_BATCH_BYTES,
            (exchange, _) -> calls.batch(exchange)),
        post(
            "v1/check",
            USERS_AND_CALLERS,
            CallRoutes.MAX_BATCH_BYTES,
            (exchange, _) -> calls.check(exchange)),
        post(
            "v1/requests",
            USERS_CALLERS_AND_OPERATORS,
            CallRoutes.MAX_BATCH_BYTES,
            (exchange, _) -> calls.lookUpAll(exchange)),
        post(
            "v1/notes/*",
            CALLERS,
            NoteRoute.MAX_BYTES,
            (exchange, path) -> NoteRoute.post(calls, exchange, path.get(2))),
        post(
            "v1/call/*/*",
            USERS_AND_CALLERS,
            CallRoutes.MAX_CALL_BYTES,
            (exchange, path) -> calls.call(exchange, path.get(2), null, path.get(3))),
        post(
            "v1/call/*/*/*",
            USERS_AND_CALLERS,
            CallRoutes.MAX_CALL_BYTES,
            (exchange, path) -> calls.call(exchange, path.get(2), path.get(3), path.get(4))),
        post(
            "v1/admin/deploy",
            OPERATORS,
            AdminRoutes.MAX_JAR_BYTES,
            (exchange, _) -> admin.deploy(exchange)),
        post("v1/admin/purge", OPERATORS, 0, (exchange, _) -> admin.purge(exchange)),
        post(
            "v1/admin/effects/*/*/*",
            OPERATORS,
            PendingRoutes.MAX_ANSWER_BYTES,
            (exchange, path) -> pending.answer(exchange, path.get(3), path.get(4), path.get(5))),
        post(
            "v1/admin/runs/*/*/cancel",
            OPERATORS,
            0,
            (exchange, path) -> runs.cancel(exchange, path.get(3), path.get(4))),
        post("v1/admin/raise-version", OPERATORS, 0, (exchange, _) -> admin.raiseVersion(exchange)),
        post("v1/admin/leave", OPERATORS, 0, (exchange, _) -> admin.leave(exchange)),
        post(
            "v1/admin/quarantine/*/release",
            OPERATORS,
            0,
            (exchange, path) -> admin.release(exchange, path.get(3))));
  }

  private List<Row> getRoutes() {
    return List.of(
        get(
            "v1/requests/*",
            USERS_CALLERS_AND_OPERATORS,
            (exchange, path) -> calls.lookUp(exchange, path.get(2))),
        get(
            "v1/runs/*/*",
            USERS_CALLERS_AND_OPERATORS,
            (exchange, path) -> runs.read(exchange, path.get(2), path.get(3))),
        get(
                "v1/watch/*/*",
                USERS_AND_CALLERS,
                (exchange, path) -> watching.watch(exchange, path.get(2), null, path.get(3)))
            .withHead((exchange, _) -> WatchRoutes.admit(exchange)),
        get(
                "v1/watch/*/*/*",
                USERS_AND_CALLERS,
                (exchange, path) -> watching.watch(exchange, path.get(2), path.get(3), path.get(4)))
            .withHead((exchange, _) -> WatchRoutes.admit(exchange)),
        page("healthz", ANYONE, () -> Response.text(200, "text/plain", "alive\n")),
        get("readyz", ANYONE, (exchange, _) -> exchange.respond(readiness(exchange))),
        page("startupz", ANYONE, this::startup),
        page("metrics", MONITORS_AND_OPERATORS, () -> metrics.scrape(backend.admin())),
        page("v1/admin/status", OPERATORS, admin::status),
        page("v1/admin/quarantine", OPERATORS, admin::quarantine),
        get("v1/admin/pending", OPERATORS, (exchange, _) -> pending.list(exchange)),
        get("v1/admin/aborts", OPERATORS, (exchange, _) -> aborts.overview(exchange)),
        get(
            "v1/admin/aborts/*/*",
            OPERATORS,
            (exchange, path) -> aborts.requests(exchange, path.get(3), path.get(4))),
        get(
            "v1/admin/aborts/*/*/*/trace",
            OPERATORS,
            (exchange, path) -> aborts.trace(exchange, path.get(3), path.get(4), path.get(5))),
        page("v1/admin/application", OPERATORS, admin::application),
        ofClass(
            "v1/admin/entities/*/*",
            (exchange, path) -> admin.inspect(exchange, path.get(3), path.get(4))),
        ofClass("v1/admin/entities/*", (exchange, path) -> feed.list(exchange, path.get(3))),
        ofClass("v1/admin/runs/*", (exchange, path) -> feed.countRuns(exchange, path.get(3))),
        ofClass("v1/admin/history/*", (exchange, path) -> feed.history(exchange, path.get(3))),
        get("v1/admin/feed", FEED_READERS_AND_OPERATORS, (exchange, _) -> feed.feed(exchange)),
        get(
            "v1/openapi.json",
            USERS_CALLERS_AND_OPERATORS,
            (exchange, _) -> admin.openApi(exchange)),
        page("", ANYONE, () -> ConsoleFiles.get("index.html")),
        page("console", ANYONE, () -> ConsoleFiles.get("index.html")),
        get(
            "console/*",
            ANYONE,
            (exchange, path) -> exchange.respond(ConsoleFiles.get(path.get(1)))));
  }

  /** An operator's route whose first star is an entity class. */
  private Row ofClass(String pattern, Handler handler) {
    return get(
        pattern,
        OPERATORS,
        (exchange, path) ->
            admin.withClass(exchange, path.get(3), () -> handler.handle(exchange, path)));
  }

  private List<Row> providerRoutes() {
    return List.of(
        post(
                "v1/webhooks/*",
                ANYONE,
                WebhookRoute.MAX_BYTES,
                (exchange, path) -> webhooks.post(exchange, path.get(2)))
            .withHead((exchange, path) -> webhooks.admit(exchange, path.get(2))),
        get("v1/admin/providers", OPERATORS, (exchange, _) -> providers.list(exchange)),
        post(
            "v1/admin/receivers/*",
            OPERATORS,
            ProviderRoutes.MAX_BYTES,
            (exchange, path) -> providers.setReceiver(exchange, path.get(3))),
        post(
            "v1/admin/receivers/*/remove",
            OPERATORS,
            0,
            (exchange, path) -> providers.removeReceiver(exchange, path.get(3))),
        post(
            "v1/admin/webhooks/*",
            OPERATORS,
            ProviderRoutes.MAX_BYTES,
            (exchange, path) -> providers.setWebhook(exchange, path.get(3))),
        post(
            "v1/admin/webhooks/*/remove",
            OPERATORS,
            0,
            (exchange, path) -> providers.removeWebhook(exchange, path.get(3))));
  }

  /** Each route, such as "GET /v1/requests/*". */
  List<String> routeNames() {
    return rows.stream().map(row -> row.method() + " /" + String.join("/", row.pattern())).toList();
  }

  /** Null if there is none. */
  private HttpRoute find(HttpMethod method, List<String> path) {
    for (Row row : rows) {
      if (row.method().equals(method) && matches(path, row.pattern())) {
        return new HttpRoute(
            row.accessLevel(),
            row.maxBodyBytes(),
            exchange -> row.onHead().handle(exchange, path),
            exchange -> row.handler().handle(exchange, path));
      }
    }
    return null;
  }

  /** Whether each connection should end with its next response, so that its client moves on. */
  boolean isDraining() {
    return backend.isDraining();
  }

  void close() {
    watches.close();
  }

  private Response startup() {
    if (!backend.hasCaughtUp()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker has not caught up");
    }
    return Response.text(200, "text/plain", "caught up\n");
  }

  /**
   * A probe with {@code ?once} is no load balancer's. So the worker need not drain for it, and it
   * counts a resting worker as ready while that takes calls.
   */
  private Response readiness(HttpExchange exchange) {
    boolean isFromALoadBalancer = !exchange.head.uri().endsWith("?once");
    if (isFromALoadBalancer) {
      backend.probed();
    }
    if (backend.isDraining() || (isFromALoadBalancer && backend.isResting())) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker is leaving or resting");
    } else if (!backend.isReady()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker is not serving transactions");
    } else if (!budget.hasRoomForSmallRequest()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker has no memory for another call");
    }
    return Response.text(
        200, "text/plain", backend.hasOutdatedCode() ? Backend.READY_FOR_A_DEPLOY : "ready\n");
  }

  private static Row post(
      String pattern, AccessLevel accessLevel, int maxBodyBytes, Handler handler) {
    return new Row(
        HttpMethod.POST, List.of(pattern.split("/")), accessLevel, maxBodyBytes, handler);
  }

  private static Row get(String pattern, AccessLevel accessLevel, Handler handler) {
    return new Row(HttpMethod.GET, List.of(pattern.split("/")), accessLevel, 0, handler);
  }

  private static Row page(String pattern, AccessLevel accessLevel, Supplier<Response> maker) {
    return get(pattern, accessLevel, (exchange, _) -> exchange.respond(maker.get()));
  }

  private static boolean matches(List<String> path, List<String> pattern) {
    if (path.size() != pattern.size()) {
      return false;
    }
    for (int i = 0; i < pattern.size(); i++) {
      if (!pattern.get(i).equals("*") && !pattern.get(i).equals(path.get(i))) {
        return false;
      }
    }
    return true;
  }
}
