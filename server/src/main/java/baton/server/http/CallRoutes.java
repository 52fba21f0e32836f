package baton.server.http;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.steps.Program;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import baton.steps.calls.JsonWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** The routes that run workflows and look up their replies. */
final class CallRoutes {
  static final int MAX_CALL_BYTES = 1 << 20;
  static final int MAX_BATCH_BYTES = 16 << 20;

  /** About what the objects around a submission and its reply take while it is in flight. */
  private static final int OVERHEAD_BYTES = 256;

  /** Replies past this size are left for a retry, so that a batch's response has a bound. */
  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  private final Backend backend;
  private final HttpMetrics metrics;

  CallRoutes(Backend backend, HttpMetrics metrics) {
    this.backend = backend;
    this.metrics = metrics;
  }

  void call(Exchange exchange, String className, String key, String method) {
    if (exchange.id == null) {
      exchange.id = UUID.randomUUID().toString();
    }
    Function<Catalogue, byte[]> encoder =
        catalogue ->
            catalogue.encode(className, key, method, exchange.body(), 0, exchange.bodyLength());
    try {
      byte[] call = encoder.apply(program().catalogue());
      exchange.hold(call.length);
      submitCall(exchange, call);
    } catch (BadCall misfit) {
      Submission.Call old = OldCalls.encode(backend, exchange.id, encoder);
      if (old == null) {
        throw misfit;
      }
      exchange.hold(old.call().length);
      lookUpFirst(
          exchange,
          List.of(exchange.id),
          found -> {
            if (!OldCalls.isRetry(found.reply(0))) {
              throw misfit;
            }
            submitCall(exchange, old.call());
          });
    }
  }

  private void submitCall(Exchange exchange, byte[] call) {
    submit(
        exchange,
        List.of(new Submission.Call(exchange.id, call)),
        call.length + exchange.id.length(),
        parcel -> {
          metrics.answered(parcel, exchange.arrivedNanos());
          return single(exchange.id, parcel);
        });
  }

  void lookUp(Exchange exchange, String id) {
    if (!RequestIds.isValid(id)) {
      throw RequestIds.INVALID;
    }
    exchange.id = id;
    submit(exchange, List.of(new Submission.Lookup(id)), id.length(), parcel -> single(id, parcel));
  }

  void batch(Exchange exchange) {
    exchange.id = null;
    if (!backend.hasRoom()) {
      throw turnAway(1); // Counting its entries would take the time that this saves.
    }
    List<BatchReader.Entry> entries = BatchReader.read(program().catalogue(), backend, exchange);
    List<String> oldIds =
        entries.stream().filter(BatchReader.Entry::isOld).map(BatchReader.Entry::id).toList();
    if (oldIds.isEmpty()) {
      submitBatch(exchange, entries);
    } else {
      lookUpFirst(exchange, oldIds, found -> submitBatch(exchange, settleOld(entries, found)));
    }
  }

  private static List<BatchReader.Entry> settleOld(List<BatchReader.Entry> entries, Parcel found) {
    List<BatchReader.Entry> settled = new ArrayList<>(entries.size());
    int index = 0;
    for (BatchReader.Entry entry : entries) {
      boolean isRefused = entry.isOld() && !OldCalls.isRetry(found.reply(index++));
      settled.add(isRefused ? new BatchReader.Entry(entry.id(), null, entry.refusal()) : entry);
    }
    return settled;
  }

  private void lookUpFirst(Exchange exchange, List<String> ids, Consumer<Parcel> next) {
    List<Submission> lookups = ids.stream().<Submission>map(Submission.Lookup::new).toList();
    long sizeBytes = ids.stream().mapToLong(String::length).sum();
    hand(
        exchange,
        new Parcel(lookups, sizeBytes, done -> exchange.continueLater(() -> next.accept(done))));
  }

  private void submitBatch(Exchange exchange, List<BatchReader.Entry> entries) {
    List<Submission> calls = new ArrayList<>(entries.size());
    long sizeBytes = 0;
    for (BatchReader.Entry entry : entries) {
      if (entry.call() != null) {
        calls.add(entry.call());
        sizeBytes += entry.call().call().length + entry.id().length();
      }
    }
    metrics.rejected(entries.size() - calls.size());
    if (calls.isEmpty()) {
      exchange.respond(array(entries, null));
      return;
    }
    submit(
        exchange,
        calls,
        sizeBytes,
        parcel -> {
          metrics.answered(parcel, exchange.arrivedNanos());
          return array(entries, parcel);
        });
  }

  /** The deployed application, or a 503. */
  Program program() {
    Program program = backend.program();
    if (program == null) {
      throw Refusal.unavailable("this worker is starting");
    }
    return program;
  }

  void submit(
      Exchange exchange,
      List<Submission> submissions,
      long sizeBytes,
      Function<Parcel, Response> responder) {
    hand(
        exchange,
        new Parcel(
            submissions, sizeBytes, done -> exchange.respondLater(() -> responder.apply(done))));
  }

  private void hand(Exchange exchange, Parcel parcel) {
    exchange.hold((long) OVERHEAD_BYTES * parcel.submissions().size());
    if (!backend.submit(parcel)) {
      throw turnAway(parcel.submissions().size());
    }
    exchange.onTimeout = parcel::retryRest;
  }

  private Refusal turnAway(int count) {
    metrics.turnedAway(count);
    return Refusal.unavailable(
        backend.isReady() ? "this worker is overloaded" : "this worker is not serving");
  }

  private static Response single(String id, Parcel parcel) {
    JsonWriter json = new JsonWriter(sizeOf(id, parcel.reply(0)), Integer.MAX_VALUE);
    return Response.json(ReplyJson.reply(id, parcel.reply(0), json), json);
  }

  private static Response array(List<BatchReader.Entry> entries, Parcel parcel) {
    long expectedBytes = 2;
    int index = 0;
    for (BatchReader.Entry entry : entries) {
      expectedBytes += entry.call() == null ? 0 : sizeOf(entry.id(), parcel.reply(index++));
    }
    JsonWriter json =
        new JsonWriter((int) Math.min(expectedBytes, MAX_RESPONSE_BYTES), Integer.MAX_VALUE);
    json.mark('[');
    index = 0;
    for (BatchReader.Entry entry : entries) {
      if (json.size() > 1) {
        json.mark(',');
      }
      if (entry.call() == null) {
        ReplyJson.refusal(entry.id(), entry.refusal(), json);
      } else {
        Reply reply = parcel.reply(index++);
        ReplyJson.reply(entry.id(), json.size() < MAX_RESPONSE_BYTES ? reply : null, json);
      }
    }
    return Response.json(200, json.mark(']'));
  }

  private static int sizeOf(String id, Reply reply) {
    return ReplyJson.ENVELOPE_BYTES + id.length() + (reply == null ? 0 : reply.body().length);
  }
}
