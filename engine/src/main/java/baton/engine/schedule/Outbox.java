package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.grid.Exchange;
import baton.engine.grid.Tally;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;

/** Writes one round's messages, which {@link Inbox} reads. */
final class Outbox {
  private final Exchange exchange;
  private final int self;
  private final SchedulerCounters counters;
  private long messageCount;
  private long continuationCount;

  Outbox(Exchange exchange, int self, SchedulerCounters counters) {
    this.exchange = exchange;
    this.self = self;
    this.counters = counters;
  }

  void finishRound(int alarmBits, long work, long digest) {
    counters.add(Counter.CONTINUATIONS_SENT, continuationCount);
    counters.setContinuationsInFlight(continuationCount);
    exchange.finishRound(new Tally(messageCount, alarmBits, work + messageCount, digest));
    messageCount = 0;
    continuationCount = 0;
  }

  void start(int worker, int transaction, ReplyRoute route, Submission.Call call) {
    hop(worker, Kind.START, transaction, 0, route)
        .writeString(call.requestId())
        .writeBytes(call.call());
  }

  void call(int worker, Stay stay, int hop, Outcome.Call call) {
    counters.add(Counter.CONTINUATION_BYTES_SENT, call.message().length);
    hop(worker, Kind.CALL, stay.transaction, hop, stay.route)
        .writeUnsigned(call.type().number())
        .writeString(call.key())
        .writeBytes(call.message());
  }

  void answer(Stay stay, int hop, Outcome.Return answer) {
    counters.add(Counter.CONTINUATION_BYTES_SENT, answer.message().length);
    hop(answer.worker(), Kind.RETURN, stay.transaction, hop, stay.route)
        .writeBytes(answer.message());
  }

  /** Withdraws the transaction's visits from that hop on, wherever they have got to. */
  void retraction(int transaction, int hop) {
    toEveryone(Kind.RETRACTION).writeUnsigned(transaction).writeUnsigned(hop);
  }

  void abort(int transaction, int hop) {
    toEveryone(Kind.ABORT).writeUnsigned(transaction).writeUnsigned(hop);
  }

  /** The request ID is taken, so the transaction must not run. */
  void duplicate(int transaction) {
    toEveryone(Kind.DUPLICATE).writeUnsigned(transaction);
  }

  void report(byte[] report) {
    toEveryone(Kind.REPORT).writeUnsigned(self).writeBytes(report);
  }

  void claim(int recordKeeper, int transaction, String requestId, long fingerprint) {
    question(recordKeeper, Kind.CLAIM, transaction, requestId).writeLong(fingerprint);
  }

  void lookup(int recordKeeper, int transaction, String requestId) {
    question(recordKeeper, Kind.LOOKUP, transaction, requestId);
  }

  void inspect(int owner, int transaction, Submission.Inspect inspect) {
    question(owner, Kind.INSPECT, transaction, inspect.key()).writeString(inspect.typeName());
  }

  void loan(int worker, Timeline timeline, byte[] state) {
    object(worker, Kind.LOAN, timeline, state).writeBoolean(timeline.isCopied);
  }

  void homecoming(int owner, Timeline timeline, byte[] state) {
    object(owner, Kind.HOMECOMING, timeline, state);
  }

  void record(int recordKeeper, int transaction, Reply reply) {
    RequestRecord.writeReply(to(recordKeeper, Kind.RECORD).writeUnsigned(transaction), reply);
  }

  void reply(int origin, int transaction, Reply reply) {
    RequestRecord.writeReply(to(origin, Kind.REPLY).writeUnsigned(transaction), reply);
  }

  private ByteWriter hop(int worker, Kind kind, int transaction, int hop, ReplyRoute route) {
    continuationCount++;
    ByteWriter out = to(worker, kind).writeUnsigned(transaction).writeUnsigned(hop);
    return out.writeUnsigned(route.origin()).writeUnsigned(route.recordKeeper());
  }

  private ByteWriter question(int worker, Kind kind, int transaction, String key) {
    return to(worker, kind).writeUnsigned(transaction).writeUnsigned(self).writeString(key);
  }

  private ByteWriter object(int worker, Kind kind, Timeline timeline, byte[] state) {
    ByteWriter out = to(worker, kind).writeUnsigned(timeline.type.number());
    return out.writeString(timeline.key).writeBytes(state);
  }

  private ByteWriter to(int worker, Kind kind) {
    messageCount++;
    return exchange.to(worker).writeByte(kind.ordinal());
  }

  private ByteWriter toEveryone(Kind kind) {
    messageCount++;
    return exchange.toEveryone().writeByte(kind.ordinal());
  }
}
