package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.ConflictReport;
import baton.engine.schedule.plan.Plan;
import baton.engine.schedule.plan.Strike;
import baton.engine.schedule.rehearsal.RehearsalResult;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The requests that one worker, their origin, contributes to a batch. It starts them, logs those
 * that the plan lets run, sends those with conflicts to their hosts, and collects each one's reply
 * or the reason why it was struck.
 */
final class SubBatch {
  /** {@code found} is a {@link Footprint}. */
  record Struck(Attempt attempt, Strike strike, byte[] found) {}

  /** An ordinary transaction takes about as long as this many loop turns. */
  private static final int TURNS_IN_A_TRANSACTION = 2_000;

  private static final int OBJECTS_IN_A_TRANSACTION = 4;

  private static final int NOT_LOGGED = -1;

  private final List<Attempt> attempts;
  private final int requestCount;
  private final SubBatchHeader header;
  private final SubmissionReply[] replies;
  private final Struck[] strikes;

  /** The group in which each call was logged, if it was. */
  private final int[] loggedGroups;

  SubBatch(List<Attempt> attempts, int requestCount, SubBatchHeader header) {
    this.requestCount = requestCount;
    this.attempts = attempts;
    this.header = header;
    replies = new SubmissionReply[attempts.size()];
    strikes = new Struck[attempts.size()];
    loggedGroups = new int[attempts.size()];
    Arrays.fill(loggedGroups, NOT_LOGGED);
  }

  int size() {
    return attempts.size();
  }

  /** More than its size if reads share a run. */
  int requestCount() {
    return requestCount;
  }

  SubBatchHeader header() {
    return header;
  }

  Submission submissionAt(int index) {
    return attempts.get(index).request().submission();
  }

  /**
   * Sends each request's ID to its deduplicator and its known keys to their owners, and sets it
   * going.
   */
  void start(RoundOutbox outbox, Reconnaissance reconnaissance, long fingerprintKey) {
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      int tag = BatchOrder.tagOf(outbox.self(), index, outbox.workerCount());
      Submission submission = attempt.request().submission();
      int deduplicator =
          submission.isRead()
              ? RequestDeduplicator.NONE
              : RequestDeduplicator.sendQuestion(outbox, tag, submission, fingerprintKey);
      if (attempt.rehearsed() != null) {
        for (RehearsalResult.Access access : attempt.rehearsed().accesses()) {
          Lender.sendClaim(
              outbox, tag, access.type().number(), access.key(), access.after() != null);
        }
      } else if (submission instanceof Submission.Call call) {
        Footprint.claim(attempt.footprint(), tag, outbox);
        reconnaissance.start(tag, deduplicator, call, Footprint.isChain(attempt.footprint()));
      }
    }
  }

  /**
   * Tells the planner how much work each rehearsed request is, so that a long one is not given to a
   * host that is busy already.
   */
  void reportWeights(ConflictReport report, BatchOrder order, int self) {
    for (int index = 0;
        index < attempts.size() && attempts.get(index).rehearsed() != null;
        index++) {
      RehearsalResult result = attempts.get(index).rehearsed();
      long weight =
          1
              + result.turns() / TURNS_IN_A_TRANSACTION
              + result.accesses().size() / OBJECTS_IN_A_TRANSACTION;
      report.weighs(order.numberOf(self, index), (int) Math.min(weight, Integer.MAX_VALUE));
    }
  }

  /** Logs the calls that are to take effect, and sends those that huddle to their hosts. */
  void followPlan(RoundOutbox outbox, BatchOrder order, Plan plan, BatchPart.Writer log) {
    for (int index = 0; index < attempts.size(); index++) {
      int transaction = order.numberOf(outbox.self(), index);
      boolean isHuddled = plan.isHuddled(transaction);
      if (!isHuddled && !plan.stands(transaction)) {
        continue;
      }
      Attempt attempt = attempts.get(index);
      Submission.Call call = attempt.call();
      int group = isHuddled ? plan.hostOf(transaction) : outbox.self();
      if (isHuddled) {
        Huddle.sendCall(outbox, group, transaction, call, attempt.rehearsed());
      }
      if (!call.isRead()) {
        log.addCall(group, transaction, call.requestId(), call.call(), attempt.imposedError());
        loggedGroups[index] = group;
      }
    }
  }

  static void sendResult(
      RoundOutbox outbox, BatchOrder order, int transaction, boolean hasCommitted, byte[] body) {
    ByteWriter out = outbox.to(order.originOf(transaction), MessageKind.RESULT);
    out.writeUnsigned(transaction).writeBoolean(hasCommitted).writeBytes(body);
  }

  void receiveResult(ByteReader in, BatchOrder order, Batch batch) {
    int transaction = (int) in.readUnsigned();
    replies[order.indexOf(transaction)] = Outcomes.readReply(in, batch, transaction);
  }

  static void sendAnswer(
      RoundOutbox outbox, BatchOrder order, int transaction, SubmissionReply reply) {
    ByteWriter out = outbox.to(order.originOf(transaction), MessageKind.ANSWER);
    RequestRecord.writeReply(out.writeUnsigned(order.indexOf(transaction)), reply);
  }

  void receiveAnswer(ByteReader in) {
    replies[(int) in.readUnsigned()] = RequestRecord.readReply(in);
  }

  static void sendStrike(
      RoundOutbox outbox, BatchOrder order, int transaction, Strike strike, byte[] found) {
    ByteWriter out = outbox.to(order.originOf(transaction), MessageKind.STRIKE);
    out.writeUnsigned(order.indexOf(transaction)).writeByte(strike.ordinal()).writeBytes(found);
  }

  /** A strike overrides any result that arrived earlier for that request. */
  void receiveStrike(ByteReader in) {
    int index = (int) in.readUnsigned();
    strikes[index] =
        new Struck(attempts.get(index), Strike.withOrdinal(in.readByte()), in.readBytes());
  }

  /** Sorts the sub-batch into the answered and the struck, and logs the strikes of logged calls. */
  void finish(
      int self,
      BatchOrder order,
      Plan plan,
      BatchPart.Writer log,
      BiConsumer<Attempt, SubmissionReply> answered,
      Consumer<Struck> struck) {
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      int transaction = order.numberOf(self, index);
      boolean isStruck = strikes[index] != null || plan.strikeOf(transaction) != null;
      if (isStruck && loggedGroups[index] != NOT_LOGGED) {
        log.addStrike(loggedGroups[index], transaction);
      }
      if (strikes[index] != null) {
        struck.accept(strikes[index]);
      } else if (plan.strikeOf(transaction) instanceof Strike strike) {
        struck.accept(new Struck(attempt, strike, Footprint.EMPTY));
      } else if (replies[index] == null) {
        throw new IllegalStateException(
            "transaction " + transaction + " " + plan.describe(transaction) + ", but has no reply");
      } else if (attempt.request().submission().isRead()) {
        answered.accept(attempt, replies[index].asRead());
      } else {
        answered.accept(attempt, replies[index]);
      }
    }
  }
}
