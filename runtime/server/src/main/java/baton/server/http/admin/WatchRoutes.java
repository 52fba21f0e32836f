package baton.server.http.admin;

import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.server.http.watch.WatchTable;
import baton.steps.calls.BadCall;
import baton.steps.calls.Exactness;
import baton.steps.program.Program;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Opens watches. Each begins with an ordinary read of its own, so its first result has everything
 * that was acknowledged before it was asked for.
 */
public final class WatchRoutes {
  /** As "exact" in a batch. It is a header since older workers refuse an unknown parameter. */
  private static final String EXACT_HEADER = "Baton-Exact";

  private final Backend backend;
  private final CallRoutes calls;
  private final WatchTable watches;

  public WatchRoutes(Backend backend, CallRoutes calls, WatchTable watches) {
    this.backend = backend;
    this.calls = calls;
    this.watches = watches;
  }

  public static void admit(HttpExchange exchange) {
    exchange.keepHeaders(List.of(EXACT_HEADER));
  }

  /** The key is null for a static workflow. */
  public void watch(HttpExchange exchange, String className, String keyInPath, String method) {
    exchange.id = null;
    exchange.rights.requireCall(className, method);
    String uri = percentEncoded(exchange.head.uri());
    Query query =
        keyInPath == null
            ? new Query(uri, "args", "description")
            : new Query(uri, "args", "description", "key");
    String key = keyInPath == null ? null : query.key(keyInPath);
    String arguments = query.text("args").orElse("[]");
    Exactness exactness =
        Exactness.of(exchange.keptHeader(EXACT_HEADER), query.text("description").orElse(null));
    String user = exchange.user == null ? null : exchange.user.subject();
    if (exchange.head.method().equals(HttpMethod.HEAD)) {
      throw Refusal.malformed("a watch has no end, so use GET");
    } else if (backend.isDraining()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker is leaving or resting");
    } else if (!watches.hasRoom()) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "this worker has as many watchers as it takes");
    } else if (!watches.hasRoomFor(user)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "a user may have %d watches at a worker; close one".formatted(WatchTable.MAX_FOR_A_USER));
    }
    Program program = calls.runnableProgram();
    calls.call(
        exchange,
        catalogue -> {
          exchange.requireOpenToUser(catalogue, className, method);
          byte[] call = catalogue.encode(className, key, method, arguments);
          if (!catalogue.isRead(call)) {
            throw BadCall.malformed(
                BadCall.quote(className + "." + method)
                    + " is not read-only, so it cannot be watched");
          }
          return catalogue.mark(call, exactness);
        },
        (call, reply) ->
            WatchTable.hasRun(reply)
                ? Response.streaming(
                    "text/event-stream",
                    stream -> watches.add(program, call.call(), reply, stream, user))
                : CallRoutes.single(null, reply));
  }

  /** Netty would read bytes that are not percent-encoded as Latin-1, and so as other arguments. */
  private static String percentEncoded(String uri) {
    String query = uri.replaceFirst("^[^?]*", "");
    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(query)) {
      throw Refusal.malformed("the query is not percent-encoded");
    }
    return uri;
  }
}
