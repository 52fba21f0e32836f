package baton.server.http.admin;

import baton.server.aborts.AbortFilter;
import baton.server.aborts.AbortGroup;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.AbortedRequest;
import baton.server.aborts.ClusterAborts;
import baton.server.http.backend.Backend;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.CallJson;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes that show the cluster's recent aborts to operators. */
public final class AbortRoutes {
  private static final AbortTracer.Trace FORGOTTEN =
      AbortTracer.Trace.unavailable("No worker that answers holds this request any more.");

  record GroupView(String workflow, String error, long count, long lastTime) {}

  record Overview(List<GroupView> groups, List<String> silentWorkers) {}

  /** The arguments are null if they were too large to keep. */
  record RequestView(
      String id, long position, long time, String key, RawValue arguments, String message) {}

  record Requests(List<RequestView> requests, List<String> silentWorkers) {}

  private final Backend backend;
  private final ShownRequests shown = new ShownRequests();

  public AbortRoutes(Backend backend) {
    this.backend = backend;
  }

  public void overview(HttpExchange exchange) {
    respond(
        exchange,
        backend.aborts().ask(AbortFilter.NONE),
        report ->
            new Overview(
                report.groups().stream().map(AbortRoutes::describe).toList(),
                report.silentWorkers()));
  }

  public void requests(HttpExchange exchange, String workflow, String error) {
    respond(
        exchange,
        backend.aborts().ask(new AbortFilter(workflow, error)),
        report -> {
          List<AbortedRequest> requests = requestsIn(report);
          shown.addAll(requests);
          return new Requests(
              requests.stream().map(AbortRoutes::describe).toList(), report.silentWorkers());
        });
  }

  public void trace(HttpExchange exchange, String workflow, String error, String requestId) {
    CompletableFuture<AbortTracer.Trace> trace =
        shown.find(requestId) instanceof AbortedRequest request
            ? backend.trace(request)
            : backend
                .aborts()
                .ask(new AbortFilter(workflow, error))
                .thenCompose(report -> traceOneOf(report, requestId));
    respond(exchange, trace, Function.identity());
  }

  private CompletableFuture<AbortTracer.Trace> traceOneOf(ClusterAborts.Report report, String id) {
    return requestsIn(report).stream()
        .filter(request -> request.id().equals(id))
        .findAny()
        .map(backend::trace)
        .orElse(CompletableFuture.completedFuture(FORGOTTEN));
  }

  private static List<AbortedRequest> requestsIn(ClusterAborts.Report report) {
    return report.groups().stream().flatMap(group -> group.requests().stream()).toList();
  }

  private static GroupView describe(AbortGroup group) {
    return new GroupView(group.workflow(), group.error(), group.count(), group.lastMillis());
  }

  private static RequestView describe(AbortedRequest request) {
    CallJson call = request.hasCall() ? CallJson.of(request.call()) : new CallJson(null, "null");
    return new RequestView(
        request.id(),
        request.position(),
        request.timeMillis(),
        call.key(),
        new RawValue(call.arguments()),
        request.failure().message());
  }

  private static <T> void respond(
      HttpExchange exchange, CompletableFuture<T> answer, Function<T, ?> view) {
    exchange.onTimeout =
        () -> exchange.refuse(new Refusal(Refusal.Kind.UNAVAILABLE, "it took too long; ask again"));
    var _ =
        answer.whenComplete(
            (_, _) -> exchange.respondLater(() -> AdminRoutes.json(view.apply(answer.join()))));
  }
}
