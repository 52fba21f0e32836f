package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.grid.Exchange;
import baton.engine.grid.Tally;
import baton.steps.EntityType;
import baton.steps.bytes.ByteWriter;

/** Writes one round's messages, which {@link Inbox} reads. */
final class Outbox {
  private final Exchange exchange;
  private final int self;
  private final SchedulerCounters counters;
  private final ByteWriter scratch = new ByteWriter();
  private long messageCount;
  private long asideCount;
  private int messagesUntilSending;
  private long continuationCount;

  Outbox(Exchange exchange, int self, SchedulerCounters counters) {
    this.exchange = exchange;
    this.self = self;
    messagesUntilSending = exchange.messagesPerSending();
    this.counters = counters;
  }

  /** Whether this round has a message so far that will make something run. */
  boolean hasWork() {
    return messageCount > asideCount;
  }

  void finishRound(int alarmBits, long foundTypeBits, long work, long digest) {
    counters.setContinuationsInFlight(continuationCount);
    exchange.finishRound(
        new Tally(
            messageCount - asideCount, alarmBits, foundTypeBits, work + messageCount, digest));
    messageCount = 0;
    asideCount = 0;
    messagesUntilSending = exchange.messagesPerSending();
    continuationCount = 0;
  }

  void hop(int worker, Hop hop) {
    countMessage();
    continuationCount++;
    hop.writeTo(exchange.to(worker));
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

  void wanderer(EntityType type) {
    toEveryone(Kind.WANDERER).writeUnsigned(type.number());
  }

  void replica(Timeline timeline, byte[] state) {
    counters.increment(Counter.REPLICAS);
    asideCount++;
    object(toEveryone(Kind.REPLICA), timeline, state);
  }

  /** Where to write this worker's one report for {@link HuddlePlanner}. */
  ByteWriter report() {
    countMessage();
    return exchange.toSummariser().writeUnsigned(self);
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

  void scout(int owner, int transaction, EntityType type, String key) {
    to(owner, Kind.SCOUT).writeUnsigned(transaction).writeUnsigned(type.number()).writeString(key);
  }

  void loan(int worker, Timeline timeline, byte[] state) {
    object(to(worker, Kind.LOAN), timeline, state).writeBoolean(timeline.isCopied);
  }

  void homecoming(int owner, Timeline timeline, byte[] state) {
    object(aside(owner, Kind.HOMECOMING), timeline, state);
  }

  /** Lends an object for one transaction alone. {@code ticket} names it in what comes back. */
  void belonging(int host, int transaction, int ticket, Timeline timeline, byte[] state) {
    scratch.clear().writeUnsigned(timeline.type.number());
    scratch.writeString(timeline.key).writeBytes(state);
    ByteWriter out = to(host, Kind.BELONGING).writeUnsigned(transaction).writeUnsigned(self);
    out.writeUnsigned(ticket).writeUnsigned(scratch.size());
    out.writeRaw(scratch.array(), 0, scratch.size());
  }

  void giveBack(int lender, int ticket, byte[] state) {
    aside(lender, Kind.GIVE_BACK).writeUnsigned(ticket).writeBytes(state);
  }

  void recall(int lender, int ticket) {
    aside(lender, Kind.RECALL).writeUnsigned(ticket);
  }

  void outcome(ReplyRoute route, int transaction, Reply reply) {
    ByteWriter record = aside(route.recordKeeper(), Kind.RECORD);
    RequestRecord.writeReply(record.writeUnsigned(transaction), reply);
    RequestRecord.writeReply(aside(route.origin(), Kind.OUTCOME).writeUnsigned(transaction), reply);
  }

  void reply(int origin, int transaction, Reply reply) {
    RequestRecord.writeReply(to(origin, Kind.REPLY).writeUnsigned(transaction), reply);
  }

  private ByteWriter question(int worker, Kind kind, int transaction, String key) {
    return to(worker, kind).writeUnsigned(transaction).writeUnsigned(self).writeString(key);
  }

  private static ByteWriter object(ByteWriter out, Timeline timeline, byte[] state) {
    return out.writeUnsigned(timeline.type.number()).writeString(timeline.key).writeBytes(state);
  }

  private ByteWriter to(int worker, Kind kind) {
    countMessage();
    return exchange.to(worker).writeByte(kind.ordinal());
  }

  /** A message that makes nothing run, so the prefix need not wait a round for it. */
  private ByteWriter aside(int worker, Kind kind) {
    asideCount++;
    return to(worker, kind);
  }

  /** Comes before a message is written, since only whole messages may be sent. */
  private void countMessage() {
    messageCount++;
    if (--messagesUntilSending == 0) {
      messagesUntilSending = exchange.messagesPerSending();
      exchange.sendEarly();
    }
  }

  private ByteWriter toEveryone(Kind kind) {
    countMessage();
    return exchange.toEveryone().writeByte(kind.ordinal());
  }
}
