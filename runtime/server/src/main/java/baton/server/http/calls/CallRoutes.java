package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.state.DatedIds;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.ReplyJson;
import baton.server.http.exchange.Response;
import baton.server.spans.Spans;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.JsonWriter;
import baton.steps.calls.UnorderedArrays;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The routes that run workflows and look up their replies. */
public final class CallRoutes {
  public static final int MAX_CALL_BYTES = 1 << 20;
  public static final int MAX_BATCH_BYTES = 16 << 20;

  /** Such a post may be a single call, which goes ahead of others, and it is cheap to find out. */
  private static final int SHORT_POST_BYTES = 512;

  /** A stored reply does not say which workflow gave it, so a limited token may look up none. */
  static final Refusal NO_LOOKUPS =
      new Refusal(
          Refusal.Kind.FORBIDDEN,
          "a limited token cannot look up IDs; for a reply, send the call again with its ID");

  private final Backend backend;
  private final HttpMetrics metrics;
  private final WorkflowMetrics workflows;
  private final PartPace partPace = new PartPace(System.nanoTime());

  public CallRoutes(Backend backend, HttpMetrics metrics) {
    this.backend = backend;
    this.metrics = metrics;
    workflows =
        new WorkflowMetrics(metrics.registry(), backend.aborts().own(), metrics.slowestCalls());
  }

  public void call(HttpExchange exchange, String className, String key, String method) {
    exchange.rights.requireCall(className, method);
    runSingle(
        exchange,
        (catalogue, unordered) -> {
          exchange.requireOpenToUser(catalogue, className, method);
          return catalogue.encode(
              className, key, method, exchange.body(), 0, exchange.bodyLength(), unordered);
        },
        usualResponder(exchange));
  }

  /** The encoder may throw {@link BadCall}, and may be asked again with an earlier version's. */
  public void call(HttpExchange exchange, Function<Catalogue, byte[]> encoder) {
    call(exchange, encoder, usualResponder(exchange));
  }

  /** The same, with another response to a call that fits. Its reply is null if it is in doubt. */
  public void call(
      HttpExchange exchange,
      Function<Catalogue, byte[]> encoder,
      BiFunction<Submission.Call, SubmissionReply, Response> responder) {
    runSingle(exchange, (catalogue, _) -> encoder.apply(catalogue), responder);
  }

  private static BiFunction<Submission.Call, SubmissionReply, Response> usualResponder(
      HttpExchange exchange) {
    boolean isNamed = exchange.id != null;
    return (call, reply) -> single(isNamed || !call.isRead() ? exchange.id : null, reply);
  }

  private void runSingle(
      HttpExchange exchange,
      BiFunction<Catalogue, UnorderedArrays, byte[]> encoder,
      BiFunction<Submission.Call, SubmissionReply, Response> responder) {
    if (exchange.id == null) {
      exchange.id = newId();
    }
    run(
        exchange,
        () -> {},
        (catalogue, unordered, _) ->
            List.of(
                read(
                    catalogue,
                    exchange,
                    () -> encoder.apply(catalogue, unordered.apply(UnorderedArrays.NONE)))),
        entries ->
            replies ->
                entries[0].call() == null
                    ? Response.refusing(exchange.id, entries[0].refusal())
                    : responder.apply(entries[0].call(), replies[0]));
  }

  public void lookUp(HttpExchange exchange, String id) {
    if (!RequestIds.isValid(id)) {
      throw RequestIds.INVALID;
    }
    exchange.id = id;
    submit(
        exchange,
        List.of(new Submission.Lookup(exchange.storedId(id))),
        callGroup ->
            exchange.rights.isLimited() && !isExpiry(callGroup.reply(0))
                ? Response.refusing(id, NO_LOOKUPS)
                : single(id, callGroup.reply(0)));
  }

  /** An expiry depends on the ID's date alone, and is how a client learns the horizon. */
  private static boolean isExpiry(SubmissionReply reply) {
    return reply != null && reply.status() == SubmissionReply.Status.EXPIRED;
  }

  /** Says of each ID in a JSON array whether it has a stored reply. */
  public void lookUpAll(HttpExchange exchange) {
    exchange.id = null;
    if (exchange.rights.isLimited()) {
      throw NO_LOOKUPS;
    }
    exchange.parse(
        () ->
            RequestIds.allIn(exchange).stream()
                .<Submission>map(
                    id -> new Submission.Lookup(exchange.storedId(id), /* wantsBody= */ false))
                .toList(),
        lookups -> submit(exchange, lookups, callGroup -> areAnswered(callGroup.replies())));
  }

  private static Response areAnswered(List<SubmissionReply> replies) {
    JsonWriter json = new JsonWriter().mark('[');
    for (SubmissionReply reply : replies) {
      if (reply == null) {
        return Response.refusing(null, Refusal.unavailable("this worker could not look up an ID"));
      }
      boolean isAnswered =
          reply.status() == SubmissionReply.Status.COMMITTED
              || reply.status() == SubmissionReply.Status.ABORTED;
      json.ascii(json.size() > 1 ? "," : "").ascii(String.valueOf(isAnswered));
    }
    return Response.json(200, json.mark(']'));
  }

  public void batch(HttpExchange exchange) {
    exchange.id = null;
    requireRoom(exchange);
    Catalogue running = runnableProgram().catalogue();
    run(
        exchange,
        () -> requireRoom(exchange), // It may have waited for a parser behind others.
        (catalogue, unordered, isWanted) ->
            BatchReader.read(catalogue, running, exchange, unordered, isWanted),
        entries -> new BatchAnswer(exchange, entries, partPace));
  }

  /** Reads a batch, runs none of it, and lists the entries that fit no workflow. */
  public void check(HttpExchange exchange) {
    exchange.id = null;
    Program program = runnableProgram();
    exchange.parse(
        () ->
            BatchReader.read(
                program.catalogue(),
                program.catalogue(),
                exchange,
                UnaryOperator.identity(),
                _ -> true),
        entries -> {
          JsonWriter json = new JsonWriter().mark('[');
          for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).refusal() instanceof Refusal refusal) {
              json.ascii(json.size() > 1 ? ",{\"entry\":" : "{\"entry\":").number(i);
              json.ascii(",\"problem\":").string(refusal.getMessage()).mark('}');
            }
          }
          respondIfCodeIsCurrent(exchange, program, Response.json(200, json.mark(']')));
        });
  }

  private static boolean isUnknown(CallEntry entry) {
    return entry.refusal() != null && entry.refusal().kind == Refusal.Kind.UNKNOWN;
  }

  /**
   * A worker may have missed a deploy, so it speaks of its code only after a look-up in a batch.
   */
  public void respondIfCodeIsCurrent(HttpExchange exchange, Program program, Response response) {
    submit(
        exchange,
        List.of(new Submission.Lookup(newId())),
        lookup -> {
          if (lookup.reply(0) == null || backend.program() != program) {
            throw Refusal.unavailable("this worker may have missed a deploy");
          }
          return response;
        });
  }

  /** Responds once a batch has answered this worker, which shows that it has missed no change. */
  public void afterALookUp(HttpExchange exchange, Supplier<Response> responder) {
    submit(
        exchange,
        List.of(new Submission.Lookup(newId())),
        lookup -> {
          if (lookup.reply(0) == null) {
            throw Refusal.unavailable("this worker may have missed a change");
          }
          return responder.get();
        });
  }

  private String newId() {
    // The log's time, and so the horizon, stays ahead after a clock that was fast is put right.
    long millis = Math.max(System.currentTimeMillis(), backend.logTimeMillis());
    return DatedIds.of(millis, UUID.randomUUID());
  }

  private void requireRoom(HttpExchange exchange) {
    if (!backend.hasRoom()
        || (exchange.bodyLength() > SHORT_POST_BYTES
            && backend.shedsPost(exchange.waitedMillis()))) {
      throw turnAway(1); // Counting its entries would take the time that this saves.
    }
  }

  private static CallEntry read(
      Catalogue catalogue, HttpExchange exchange, Supplier<byte[]> encoder) {
    try {
      byte[] call = encoder.get();
      exchange.hold(call.length);
      return CallEntry.of(exchange, exchange.id, call, catalogue);
    } catch (BadCall e) {
      return CallEntry.mismatch(exchange.id, e);
    }
  }

  private void run(
      HttpExchange exchange,
      Runnable beforeParsing,
      CallEntry.Reader reader,
      Function<CallEntry[], CallsAnswer> newAnswer) {
    Program program = runnableProgram();
    exchange.parse(
        () -> {
          beforeParsing.run();
          return reader
              .read(program.catalogue(), UnaryOperator.identity(), _ -> true)
              .toArray(CallEntry[]::new);
        },
        entries -> runParsed(exchange, program, entries, reader, newAnswer.apply(entries)));
  }

  private void runParsed(
      HttpExchange exchange,
      Program program,
      CallEntry[] entries,
      CallEntry.Reader reader,
      CallsAnswer answer) {
    if (backend.hasRunOtherCode()
        || Arrays.stream(entries)
            .anyMatch(entry -> entry.isMismatch() || entry.mayMatchWhenReread())) {
      exchange.keepBody();
    }
    SubmissionReply[] replies = new SubmissionReply[entries.length];
    Runnable respond =
        () -> {
          Response response = answer.response(replies);
          // An entry with an ID has had a look-up of its own.
          if (Arrays.stream(entries).anyMatch(entry -> entry.id() == null && isUnknown(entry))) {
            respondIfCodeIsCurrent(exchange, program, response);
          } else {
            exchange.respond(response);
          }
        };
    RetriesAcrossDeploys retriesAcrossDeploys =
        new RetriesAcrossDeploys(backend, program, exchange, entries, replies, respond);
    List<Submission> calls = new ArrayList<>(entries.length);
    for (CallEntry entry : entries) {
      if (entry.call() != null) {
        calls.add(entry.call());
      }
    }
    metrics.rejected(entries.length - calls.size());
    if (calls.isEmpty()) {
      retriesAcrossDeploys.reconsider(reader);
      return;
    }
    List<Consumer<SubmissionReply>> spans = beginSpans(exchange, calls, program);
    Consumer<CallGroup> finish =
        callGroup -> {
          for (int i = 0; i < spans.size(); i++) {
            endSpan(spans, i, callGroup.reply(i));
          }
          if (callGroup.isRefused()) {
            throw turnAway(calls.size());
          }
          metrics.answered(callGroup, exchange.arrivedNanos());
          workflows.answered(callGroup, program, exchange.arrivedNanos());
          for (int i = 0, next = 0; i < entries.length; i++) {
            replies[i] = entries[i].call() == null ? null : callGroup.reply(next++);
          }
          retriesAcrossDeploys.reconsider(reader);
        };
    CallGroup callGroup =
        new CallGroup(
            exchange.client,
            calls,
            program.catalogue(),
            all ->
                exchange.continueWithRoom(
                    () -> answer.unsentBodies(all), () -> finish.accept(all)));
    answer.sendAhead(
        callGroup, retriesAcrossDeploys::isFinal, (reply, index) -> endSpan(spans, index, reply));
    hand(exchange, callGroup);
    exchange.noteMayHaveRun();
  }

  /** Returns what ends the span of each call, or nothing if the request is in no trace. */
  private List<Consumer<SubmissionReply>> beginSpans(
      HttpExchange exchange, List<Submission> calls, Program program) {
    if (exchange.traceparent == null || backend.spans() == Spans.NONE) {
      return List.of();
    }
    var caller =
        new Spans.Caller(exchange.traceparent, exchange.tracestate, exchange.arrivedNanos());
    return calls.stream()
        .map(Submission.Call.class::cast)
        .map(call -> backend.spans().arrived(caller, program.workflowOf(call.call()), call))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Ends that call's span, if it has one that is still open. */
  private static void endSpan(
      List<Consumer<SubmissionReply>> spans, int index, SubmissionReply reply) {
    if (!spans.isEmpty()) {
      spans.set(index, _ -> {}).accept(reply);
    }
  }

  /** The deployed application, or a 503. */
  public Program program() {
    Program program = backend.program();
    if (program == null) {
      throw Refusal.unavailable("this worker is starting");
    }
    return program;
  }

  /** The same, but also a 503 while the application may run no new call. */
  public Program runnableProgram() {
    Program program = program();
    if (program.isOutdated()) {
      throw Refusal.unavailable(ProgramCache.OUTDATED);
    }
    return program;
  }

  public void submit(
      HttpExchange exchange,
      List<Submission> submissions,
      Function<CallGroup, Response> responder) {
    hand(exchange, submissions, callGroup -> exchange.respond(responder.apply(callGroup)));
  }

  /** The next step runs on the connection's thread, and must respond or submit again. */
  public void hand(HttpExchange exchange, List<Submission> submissions, Consumer<CallGroup> next) {
    hand(exchange, submissions, null, next);
  }

  /** The same for calls that must not run unless the code reads them as {@code readWith} did. */
  public void hand(
      HttpExchange exchange,
      List<Submission> submissions,
      Catalogue readWith,
      Consumer<CallGroup> next) {
    CallGroup callGroup =
        new CallGroup(
            exchange.client,
            submissions,
            readWith,
            all -> exchange.continueWithRoom(all::replyBodies, () -> next.accept(all)));
    hand(exchange, callGroup);
  }

  private void hand(HttpExchange exchange, CallGroup callGroup) {
    if (!exchange.hand(callGroup, backend)) {
      throw turnAway(callGroup.submissions().size());
    }
  }

  private Refusal turnAway(int count) {
    metrics.turnedAway(count);
    // Outdated code outlasts the other reasons, and no other worker would take the call either.
    if (backend.hasOutdatedCode()) {
      return Refusal.unavailable(ProgramCache.OUTDATED);
    } else if (backend.isResting()) {
      return Refusal.unavailable("this worker rests, since it is slow");
    }
    return Refusal.unavailable(
        backend.isReady() ? "this worker is overloaded" : "this worker is not serving");
  }

  public static Response single(String id, SubmissionReply reply) {
    JsonWriter json = new JsonWriter(ReplyJson.sizeOf(id, reply), Integer.MAX_VALUE);
    return Response.json(ReplyJson.reply(id, reply, json), json);
  }
}
