package baton.server.http.admin;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.review.upgrade.AcceptedLosses;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.calls.HttpMetrics;
import baton.server.http.exchange.CallRights;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** The routes for operators. */
public final class AdminRoutes {
  public static final int MAX_JAR_BYTES = 256 << 20;

  private static final String DRY_RUN = "dry-run";
  private static final String PREVIEW = "preview";
  private static final String DROP = "drop";

  private static final String DROP_WAIT = "drop-wait";
  private static final String EDITED = "edited";
  private static final String REPLACES = "replaces";
  private static final String ANY_CODE = "any";
  private static final String STEPS_RESOURCE = "baton/steps.json";
  private static final Refusal IN_DOUBT =
      new Refusal(Refusal.Kind.UNAVAILABLE, "the change may or may not be made; ask for it again");

  record Quarantined(String id, String workflow) {}

  record Inspection(String entity, int storedBytes, RawValue state) {}

  /** In a class of its own, since loading it would add a tenth of a second to every start. */
  private static final class Mapper {
    static final ObjectMapper JSON = new ObjectMapper();
  }

  private final Backend backend;
  private final HttpMetrics metrics;
  private final CallRoutes calls;

  public AdminRoutes(Backend backend, HttpMetrics metrics, CallRoutes calls) {
    this.backend = backend;
    this.metrics = metrics;
    this.calls = calls;
  }

  public Response status() {
    Map<String, Object> status = new LinkedHashMap<>(backend.admin().status());
    status.put("ready", backend.isReady() && !backend.isResting());
    status.put("hasOutdatedCode", backend.hasOutdatedCode());
    status.put(
        "hasEarlierCompilersCode",
        backend.program() instanceof Program program
            && program.compiler() != CompilerRelease.NEWEST);
    status.put("http", metrics.summary());
    return json(status);
  }

  public void deploy(HttpExchange exchange) {
    Map<String, List<String>> query = deployQuery(exchange.head.uri());
    AcceptedLosses consent =
        new AcceptedLosses(
            fieldsIn(query, DROP),
            query.containsKey(EDITED),
            Set.copyOf(query.getOrDefault(DROP_WAIT, List.of())));
    byte[] jar = Arrays.copyOf(exchange.body(), exchange.bodyLength());
    Optional<String> replaced = replacedIn(query);
    DeployRequest request = new DeployRequest(jar, consent, modeIn(query), replaced);
    Program program = backend.program();
    var _ =
        backend
            .admin()
            .deploy(request, exchange::isAwaited)
            .thenAccept(
                result ->
                    exchange.continueLater(
                        () -> answer(exchange, request.mode(), result, program)));
    // A review may take long, and a deploy that is stuck ends by itself.
    exchange.onTimeout = () -> {};
  }

  /** The program is the one that this worker ran when it was asked. */
  private void answer(
      HttpExchange exchange, DeployRequest.Mode mode, DeployResult result, Program program) {
    Response response =
        json(
            Map.of(
                "status",
                "done",
                "message",
                describe(result, mode),
                REPLACES,
                result.replacedHash()));
    if (result.wasRunning()) {
      calls.respondIfCodeIsCurrent(exchange, program, response);
    } else {
      exchange.respond(response);
    }
  }

  private static String describe(DeployResult result, DeployRequest.Mode mode) {
    List<String> lines = new ArrayList<>(result.changes());
    if (result.refusal().isPresent()) {
      lines.addFirst(
          result.refusal().get()
              + (lines.isEmpty() ? "" : "\n\nNothing was deployed. The new code:"));
      throw new Refusal(Refusal.Kind.CONFLICT, String.join("\n", lines));
    } else if (result.wasRunning()) {
      lines.add("Every worker runs this code already.");
    } else if (mode != DeployRequest.Mode.PREVIEW) {
      lines.add(
          mode == DeployRequest.Mode.DRY_RUN
              ? "The deploy would be accepted. This dry run changed nothing."
              : "Every worker runs the new code.");
    }
    return String.join("\n", lines);
  }

  /**
   * A switch must name the code that it replaces. One that a proxy has held up would otherwise undo
   * a later deploy, and only its sender can tell that from a way back.
   */
  private static Optional<String> replacedIn(Map<String, List<String>> query) {
    Optional<String> named = query.getOrDefault(REPLACES, List.of()).stream().findFirst();
    if (named.isEmpty() && modeIn(query) == DeployRequest.Mode.SWITCH) {
      throw Refusal.malformed(
          "a deploy needs replaces=HASH, as its preview gives it, or replaces=any to replace whatever runs when it arrives");
    }
    return named.filter(hash -> !hash.equals(ANY_CODE));
  }

  private static DeployRequest.Mode modeIn(Map<String, List<String>> query) {
    if (query.containsKey(DRY_RUN)) {
      return DeployRequest.Mode.DRY_RUN;
    }
    return query.containsKey(PREVIEW) ? DeployRequest.Mode.PREVIEW : DeployRequest.Mode.SWITCH;
  }

  /** Anything unknown is refused, or a misspelt dry run would be a real deploy. */
  private static Map<String, List<String>> deployQuery(String uri) {
    Map<String, List<String>> query;
    try {
      query = new QueryStringDecoder(uri).parameters();
    } catch (IllegalArgumentException e) {
      throw Refusal.malformed("the query is not percent-encoded");
    }
    if (!Set.of(DRY_RUN, PREVIEW, DROP, DROP_WAIT, EDITED, REPLACES).containsAll(query.keySet())
        || !Set.of("", "true").containsAll(query.getOrDefault(DRY_RUN, List.of()))
        || !Set.of("", "true").containsAll(query.getOrDefault(PREVIEW, List.of()))
        || !Set.of("", "true").containsAll(query.getOrDefault(EDITED, List.of()))) {
      throw Refusal.malformed(
          "a deploy takes only dry-run, preview, edited, replaces=HASH, drop=FIELD and drop-wait=WAIT");
    }
    return query;
  }

  private static Set<String> fieldsIn(Map<String, List<String>> query, String name) {
    return query.getOrDefault(name, List.of()).stream()
        .flatMap(fields -> Arrays.stream(fields.split(",", -1)))
        .collect(Collectors.toUnmodifiableSet());
  }

  public void raiseVersion(HttpExchange exchange) {
    await(exchange, backend.admin().raiseVersion());
  }

  public void leave(HttpExchange exchange) {
    await(exchange, backend.admin().leave());
  }

  public Response quarantine() {
    return json(
        backend
            .admin()
            .quarantined()
            .orElseThrow(
                () ->
                    new Refusal(Refusal.Kind.UNAVAILABLE, "this worker is not serving; ask again"))
            .stream()
            .map(request -> new Quarantined(request.requestId(), request.workflow()))
            .toList());
  }

  public void release(HttpExchange exchange, String requestId) {
    await(
        exchange,
        backend
            .admin()
            .release(requestId)
            .thenApply(
                result ->
                    switch (result) {
                      case RELEASED -> "Request " + requestId + " will run when it is sent again.";
                      case NOT_QUARANTINED -> "Request " + requestId + " is not in quarantine.";
                      case IN_DOUBT -> throw IN_DOUBT;
                    }));
  }

  public void purge(HttpExchange exchange) {
    Query query = new Query(exchange.head.uri(), "id", "only", "own");
    String id =
        query
            .text("id")
            .orElseThrow(
                () -> Refusal.malformed("a purge needs an id, so that it can be asked for again"));
    if (!query.text("only").orElse("store").equals("store")) {
      throw Refusal.malformed("a purge takes only=store, or no only");
    }
    boolean claimsBucket = query.text("own").isPresent();
    if (claimsBucket
        && (query.text("only").isPresent() || !query.text("own").get().equals("bucket"))) {
      throw Refusal.malformed("a purge takes own=bucket without only, or no own");
    }
    Admin.PurgeScope scope =
        query.text("only").isPresent()
            ? Admin.PurgeScope.STORE
            : claimsBucket ? Admin.PurgeScope.LOG_AND_CLAIMED_BUCKET : Admin.PurgeScope.LOG;
    await(exchange, backend.admin().purge(id, scope));
  }

  /** It describes only what the request's token may use, and only the cluster's present code. */
  public void openApi(HttpExchange exchange) {
    Program program = calls.program();
    Catalogue catalogue = program.catalogue();
    CallRights rights =
        exchange.user == null ? exchange.rights : CallRights.only(catalogue.signedInNames());
    calls.respondIfCodeIsCurrent(exchange, program, json(OpenApi.describe(catalogue, rights)));
  }

  /** The workflows, the entity classes, and the steps that the compiler made. */
  public Response application() {
    Program program = calls.program();
    byte[] steps = program.resource(STEPS_RESOURCE);
    return json(
        Map.of(
            "workflows",
                program.catalogue().workflows().stream().map(AdminRoutes::describe).toList(),
            "deployPositions", backend.deployPositions(),
            "entityClasses", program.declaredTypes().stream().map(EntityType::name).toList(),
            "runClasses",
                program.entityTypes().stream()
                    .map(EntityType::name)
                    .filter(program.catalogue()::isRun)
                    .toList(),
            "steps",
                new RawValue(steps == null ? "{}" : new String(steps, StandardCharsets.UTF_8))));
  }

  private static Map<String, Object> describe(Endpoint workflow) {
    String method = "." + workflow.method().getName();
    return Map.of(
        "name", workflow.owner().getSimpleName() + method,
        "declaredAs", workflow.method().getDeclaringClass().getSimpleName() + method,
        "isStatic", workflow.isStatic(),
        "signature", workflow.result() + " " + workflow);
  }

  /** It takes a place in a batch, so it sees whatever has been acknowledged. */
  public void inspect(HttpExchange exchange, String className, String keyInPath) {
    String key =
        keyInPath.isEmpty() ? new Query(exchange.head.uri(), "key").key(keyInPath) : keyInPath;
    calls.submit(
        exchange,
        List.of(new Submission.Inspect(className, key)),
        callGroup -> inspected(className, key, callGroup.reply(0)));
  }

  private Response inspected(String className, String key, SubmissionReply reply) {
    if (reply == null) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "the cluster gave no answer; ask again");
    } else if (reply.status() != SubmissionReply.Status.INSPECTED) {
      throw new Refusal(
          Refusal.Kind.UNKNOWN, "there is no " + BadCall.quote(className + "/" + key));
    }
    Program program = calls.program();
    String state = program.stateJson(typeNamed(program, className), key, reply.body());
    return json(new Inspection(className + "/" + key, reply.body().length, new RawValue(state)));
  }

  /** Runs a route about one class. Only a worker that has missed no deploy denies that class. */
  public void withClass(HttpExchange exchange, String className, Runnable route) {
    Program program = calls.program();
    try {
      var _ = typeNamed(program, className);
    } catch (Refusal unknown) {
      calls.respondIfCodeIsCurrent(exchange, program, Response.refusing(exchange.id, unknown));
      return;
    }
    route.run();
  }

  private static EntityType typeNamed(Program program, String className) {
    return program.declaredTypes().stream()
        .filter(type -> type.name().equals(className))
        .findAny()
        .orElseThrow(
            () ->
                new Refusal(
                    Refusal.Kind.UNKNOWN, "there is no entity class " + BadCall.quote(className)));
  }

  static void await(HttpExchange exchange, CompletableFuture<String> change) {
    exchange.onTimeout = () -> exchange.refuse(IN_DOUBT);
    var _ = change.whenComplete((done, error) -> exchange.respondLater(() -> outcome(done, error)));
  }

  private static Response outcome(String message, Throwable error) {
    if (error == null) {
      return json(Map.of("status", "done", "message", message));
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof Refusal refusal) {
      throw refusal;
    } else if (cause instanceof Admin.Refused) {
      throw new Refusal(Refusal.Kind.CONFLICT, cause.getMessage());
    }
    throw new IllegalStateException(cause);
  }

  static Response json(Object value) {
    try {
      return Response.json(Mapper.JSON.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
