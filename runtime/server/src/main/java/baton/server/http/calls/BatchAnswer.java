package baton.server.http.calls;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.ReplyJson;
import baton.server.http.exchange.Response;
import baton.steps.calls.JsonWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;

/**
 * The answer to a batch: an array of its replies, or for a client that accepts them, a line for
 * each reply as it becomes known.
 *
 * <p>Lines that cannot leave at once stay in the call group, as an array's replies do, and go with
 * a later part or with the response. So a slow reader holds no more than it would for an array.
 */
final class BatchAnswer implements CallsAnswer {
  /** Replies past this size are left for a retry, so that a batch's response has a bound. */
  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  /** A part takes no further reply once it has this size. */
  private static final int MAX_PART_BYTES = 256 << 10;

  private static final int LINE_OVERHEAD_BYTES = "{\"entry\":9999,\"reply\":}\n".length();

  private final HttpExchange exchange;
  private final CallEntry[] entries;
  private final PartPace pace;
  private volatile long nextPartNanos = System.nanoTime();
  private final BitSet sentEntries = new BitSet();

  // Null if the request has no call to run.
  private CallGroup calls;
  private BiPredicate<CallEntry, SubmissionReply> isFinal;
  private ObjIntConsumer<SubmissionReply> onSent;

  BatchAnswer(HttpExchange exchange, CallEntry[] entries, PartPace pace) {
    this.pace = pace;
    this.exchange = exchange;
    this.entries = entries;
  }

  @Override
  public void sendAhead(
      CallGroup calls,
      BiPredicate<CallEntry, SubmissionReply> isFinal,
      ObjIntConsumer<SubmissionReply> onSent) {
    this.calls = calls;
    this.isFinal = isFinal;
    this.onSent = onSent;
    if (exchange.acceptsLines()) {
      calls.onNextPart(calls.unansweredCount(), this::sendPartSoon);
    }
  }

  /** The last reply waits for no turn, since it goes with the response. */
  private void sendPartSoon() {
    long nowNanos = System.nanoTime();
    exchange.continueAfter(
        Math.max(pace.takeTurn(nowNanos), nextPartNanos - nowNanos), this::sendPart);
  }

  private void sendPart() {
    int unansweredCount = calls.unansweredCount();
    if (unansweredCount == 0) {
      return; // The response is on its way.
    }
    BitSet ready = new BitSet(entries.length);
    long bytes = 0;
    for (int i = 0, call = 0; i < entries.length && bytes < MAX_PART_BYTES; i++) {
      if (entries[i].call() != null) {
        if (!sentEntries.get(i)
            && calls.isAnswered(call)
            && isFinal.test(entries[i], calls.reply(call))) {
          ready.set(i);
          bytes += LINE_OVERHEAD_BYTES + ReplyJson.sizeOf(entries[i].id(), calls.reply(call));
        }
        call++;
      }
    }
    int partBytes = (int) bytes;
    if (!ready.isEmpty() && !exchange.sendsPart(partBytes, () -> part(ready, partBytes))) {
      // A client that does not read is tried ever more rarely, and takes no turns from the others.
      long ageNanos = System.nanoTime() - exchange.arrivedNanos();
      exchange.continueAfter(Math.min(ageNanos / 4, PartPace.MAX_PAUSE_NANOS), this::sendPart);
    } else if (bytes >= MAX_PART_BYTES) {
      sendPartSoon();
    } else {
      if (!ready.isEmpty()) {
        long nowNanos = System.nanoTime();
        nextPartNanos = nowNanos + PartPace.gapNanosAt(nowNanos - exchange.arrivedNanos());
      }
      calls.onNextPart(unansweredCount, this::sendPartSoon);
    }
  }

  private Response part(BitSet ready, int expectedBytes) {
    JsonWriter json = new JsonWriter(expectedBytes, Integer.MAX_VALUE);
    for (int i = 0, call = 0; i < ready.length(); i++) {
      if (ready.get(i)) {
        writeLine(i, calls.reply(call), json);
        onSent.accept(calls.reply(call), call);
      }
      call += entries[i].call() == null ? 0 : 1;
    }
    sentEntries.or(ready);
    return Response.lines(json.array(), json.size());
  }

  @Override
  public List<byte[]> unsentBodies(CallGroup answered) {
    List<byte[]> bodies = new ArrayList<>(entries.length - sentEntries.cardinality());
    for (int i = 0, call = 0; i < entries.length; i++) {
      if (entries[i].call() != null
          && answered.reply(call++) instanceof SubmissionReply reply
          && !sentEntries.get(i)) {
        bodies.add(reply.body());
      }
    }
    return bodies;
  }

  @Override
  public Response response(SubmissionReply[] replies) {
    long expectedBytes = 2;
    for (int i = sentEntries.nextClearBit(0);
        i < entries.length;
        i = sentEntries.nextClearBit(i + 1)) {
      expectedBytes +=
          entries[i].call() == null
              ? 0
              : LINE_OVERHEAD_BYTES + ReplyJson.sizeOf(entries[i].id(), replies[i]);
    }
    JsonWriter json =
        new JsonWriter((int) Math.min(expectedBytes, MAX_RESPONSE_BYTES), Integer.MAX_VALUE);
    if (exchange.acceptsLines()) {
      for (int i = sentEntries.nextClearBit(0);
          i < entries.length;
          i = sentEntries.nextClearBit(i + 1)) {
        writeLine(i, json.size() < MAX_RESPONSE_BYTES ? replies[i] : null, json);
      }
      return Response.lines(json.array(), json.size());
    }
    json.mark('[');
    for (int i = 0; i < entries.length; i++) {
      if (i > 0) {
        json.mark(',');
      }
      write(entries[i], json.size() < MAX_RESPONSE_BYTES ? replies[i] : null, json);
    }
    return Response.json(200, json.mark(']'));
  }

  private void writeLine(int index, SubmissionReply reply, JsonWriter json) {
    json.ascii("{\"entry\":").number(index).ascii(",\"reply\":");
    write(entries[index], reply, json);
    json.mark('}').mark('\n');
  }

  private static void write(CallEntry entry, SubmissionReply reply, JsonWriter json) {
    if (entry.call() == null) {
      ReplyJson.refusal(entry.id(), entry.refusal(), json);
    } else {
      ReplyJson.reply(entry.id(), reply, json);
    }
  }
}
