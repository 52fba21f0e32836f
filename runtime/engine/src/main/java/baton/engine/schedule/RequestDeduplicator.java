package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.RequestRecord;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.schedule.metrics.SchedulerCounter;
import baton.engine.schedule.metrics.SchedulerCounters;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.plan.BatchOrder;
import baton.engine.schedule.plan.ConflictReport;
import baton.engine.schedule.plan.Plan;
import baton.engine.schedule.plan.Strike;
import baton.engine.state.DatedIds;
import baton.engine.state.HashedKey;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.InternalCall;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Makes each request ID take effect at most once. A transaction starts at once, and in the same
 * round its ID is sent to the worker that owns that ID's record. If there is a record, the request
 * is a retry and gets the stored reply. If several requests in a batch have the same new ID, the
 * first may run and the others are deferred, since the first may still be struck.
 *
 * <p>Look-ups of an ID and inspections of an entity are answered here too, as they are also reads
 * by key at the start of a batch.
 */
final class RequestDeduplicator {
  /** In place of the worker that keeps its ID, for a read, which has none. */
  static final int NONE = Integer.MAX_VALUE;

  private enum Kind {
    CALL,
    LOOKUP,
    INSPECTION,
    /** Only in a message: a call whose record is to keep its bytes. */
    INTERNAL_CALL
  }

  private record IdCheck(
      int transaction,
      Kind kind,
      StateKey name,
      HashedKey storedKey,
      long fingerprint,
      byte[] internalCall) {}

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final byte[] NO_BODY = {};

  /**
   * A reply of this size is always sent, so that retries of large ones cannot crowd out the rest.
   */
  private static final int SMALL_REPLY_BYTES = 1024;

  /**
   * The most that stored replies may add to one batch. The time budget does not cover copying them,
   * so their size is limited even where memory is ample.
   */
  private static final int MAX_ANSWER_BYTES = 8 << 20;

  private final RoundOutbox outbox;
  private final BatchOrder order;
  private final Batch batch;
  private final Overlay overlay;
  private final Budget budget;
  private final SchedulerCounters counters;
  private final List<IdCheck> checks = new ArrayList<>();
  private final Int2ObjectMap<IdCheck> allowed = new Int2ObjectOpenHashMap<>();
  private final IntArrayList answered = new IntArrayList();
  private final IntArrayList duplicates = new IntArrayList();
  private final Map<String, Integer> duplicateCounts = new HashMap<>();
  private final IntArrayList unreached = new IntArrayList();
  private final List<IdCheck> ended = new ArrayList<>();
  private final List<byte[]> records = new ArrayList<>();
  private final ByteWriter scratch = new ByteWriter();
  private long answerBytes;

  RequestDeduplicator(
      RoundOutbox outbox,
      BatchOrder order,
      Batch batch,
      Overlay overlay,
      Budget budget,
      SchedulerCounters counters) {
    this.outbox = outbox;
    this.order = order;
    this.batch = batch;
    this.overlay = overlay;
    this.budget = budget;
    this.counters = counters;
  }

  /** Returns the worker that it went to. */
  static int sendQuestion(RoundOutbox outbox, int tag, Submission submission, long fingerprintKey) {
    return switch (submission) {
      case Submission.Call(String id, byte[] call) when InternalCall.isInternal(call) ->
          send(
              outbox,
              tag,
              Kind.INTERNAL_CALL,
              id,
              out ->
                  out.writeLong(RequestRecord.fingerprintOf(call, fingerprintKey))
                      .writeBytes(call));
      case Submission.Call(String id, byte[] call) ->
          send(
              outbox,
              tag,
              Kind.CALL,
              id,
              out -> out.writeLong(RequestRecord.fingerprintOf(call, fingerprintKey)));
      case Submission.Lookup(String id) -> send(outbox, tag, Kind.LOOKUP, id, _ -> {});
      case Submission.Inspect(String typeName, String key) ->
          send(outbox, tag, Kind.INSPECTION, key, out -> out.writeString(typeName));
    };
  }

  private static int send(
      RoundOutbox outbox, int tag, Kind kind, String key, Consumer<ByteWriter> rest) {
    int owner = outbox.ownerOf(key);
    rest.accept(
        outbox
            .to(owner, MessageKind.QUESTION)
            .writeUnsigned(tag)
            .writeByte(kind.ordinal())
            .writeString(key));
    return owner;
  }

  void receiveQuestion(ByteReader in) {
    int transaction = order.numberOf((int) in.readUnsigned());
    Kind kind = KINDS.get(in.readByte());
    String key = in.readString();
    StateKey name =
        kind == Kind.INSPECTION ? new StateKey(in.readString(), key) : StateKey.ofRequest(key);
    HashedKey storedKey = overlay.hash(name);
    if (kind == Kind.INTERNAL_CALL) {
      checks.add(
          new IdCheck(transaction, Kind.CALL, name, storedKey, in.readLong(), in.readBytes()));
    } else {
      checks.add(
          new IdCheck(
              transaction, kind, name, storedKey, kind == Kind.CALL ? in.readLong() : 0, null));
    }
  }

  /**
   * Decides every check. They all arrive in one round, and are answered as of the start of the
   * batch.
   *
   * @param inspector gives an entity's stored form, or null if there is no such entity
   */
  void judge(Function<StateKey, byte[]> inspector) {
    // Retries of one request share one read of its record, however large that is.
    Map<String, IdCheck> firsts = HashMap.newHashMap(checks.size());
    Map<String, List<IdCheck>> repeats = new HashMap<>();
    List<IdCheck> distinct = new ArrayList<>(checks.size());
    for (IdCheck check : checks) {
      if (check.kind == Kind.INSPECTION) {
        inspect(check, inspector);
      } else if (hasExpired(check)) {
        expire(check);
      } else if (firsts.putIfAbsent(check.name.key(), check) == null) {
        distinct.add(check);
      } else {
        repeats.computeIfAbsent(check.name.key(), _ -> new ArrayList<>()).add(check);
      }
    }
    for (int from = 0; from < distinct.size(); from += OwnedObjects.KEYS_IN_A_READ) {
      List<IdCheck> some =
          distinct.subList(from, Math.min(distinct.size(), from + OwnedObjects.KEYS_IN_A_READ));
      List<HashedKey> names = new ArrayList<>(some.size());
      some.forEach(check -> names.add(check.storedKey));
      byte[][] stored = overlay.readAll(names);
      for (int i = 0; i < stored.length; i++) {
        judge(
            some.get(i), repeats.isEmpty() ? null : repeats.get(some.get(i).name.key()), stored[i]);
      }
    }
    checks.clear();
  }

  void report(ConflictReport report) {
    answered.forEach(report::answered);
    duplicates.forEach((int transaction) -> report.struck(transaction, Strike.DUPLICATE));
    unreached.forEach((int transaction) -> report.struck(transaction, Strike.NO_ROOM));
  }

  static void sendOutcome(
      RoundOutbox outbox, int deduplicator, int transaction, boolean hasCommitted, byte[] body) {
    outbox
        .to(deduplicator, MessageKind.OUTCOME)
        .writeUnsigned(transaction)
        .writeBoolean(hasCommitted)
        .writeBytes(body);
  }

  void receiveOutcome(ByteReader in) {
    int transaction = (int) in.readUnsigned();
    IdCheck check = allowed.get(transaction);
    if (check == null) {
      throw new IllegalStateException(
          "transaction " + transaction + " ran without the right to its ID");
    }
    SubmissionReply reply = Outcomes.readReply(in, batch, transaction);
    if (!reply.isGap()) {
      ended.add(check);
      records.add(new RequestRecord(check.fingerprint, reply, check.internalCall).encode(scratch));
    }
  }

  /**
   * Stores the new request records, except for transactions that were struck after their outcome
   * arrived.
   */
  void commit(Plan plan) {
    for (int i = 0; i < records.size(); i++) {
      if (plan.strikeOf(ended.get(i).transaction) == null) {
        overlay.write(ended.get(i).storedKey, records.get(i));
        counters.increment(SchedulerCounter.TRANSACTIONS);
      }
    }
    if (!duplicateCounts.isEmpty()) {
      ended.stream()
          .filter(first -> plan.strikeOf(first.transaction) == null)
          .forEach(first -> duplicateCounts.remove(first.name.key()));
      duplicateCounts
          .values()
          .forEach(count -> counters.add(SchedulerCounter.DUPLICATES_OF_DEFERRED_IDS, count));
    }
  }

  /** {@code others} have the same ID, and may be null. */
  private void judge(IdCheck first, List<IdCheck> others, byte[] stored) {
    boolean needsDate = stored == null && lacksRequiredDate(first);
    if (stored == null && others == null && first.kind == Kind.CALL && !needsDate) {
      allowed.put(first.transaction, first);
      return;
    }
    List<IdCheck> all = others == null ? new ArrayList<>() : others;
    all.add(first);
    all.sort(Comparator.comparingInt(IdCheck::transaction));
    RequestRecord record = stored == null ? null : RequestRecord.decode(stored);
    boolean isTaken = false;
    for (IdCheck check : all) {
      if (record != null) {
        boolean isMisuse = check.kind == Kind.CALL && record.fingerprint() != check.fingerprint;
        counters.add(SchedulerCounter.DUPLICATE_REQUESTS, check.kind == Kind.CALL ? 1 : 0);
        answer(
            check,
            isMisuse ? replyOf(check, SubmissionReply.Status.CONFLICT, NO_BODY) : record.reply());
      } else if (needsDate && check.kind == Kind.CALL) {
        answer(check, replyOf(check, SubmissionReply.Status.UNDATED, NO_BODY));
      } else if (isTaken) {
        duplicates.add(check.transaction);
        duplicateCounts.merge(check.name.key(), 1, Integer::sum);
      } else if (check.kind == Kind.CALL) {
        allowed.put(check.transaction, check);
        isTaken = true;
      } else {
        answer(check, replyOf(check, SubmissionReply.Status.UNKNOWN, NO_BODY));
      }
    }
  }

  /**
   * Goes by the ID's date alone, so the answer does not depend on whether this disk has dropped the
   * record yet.
   */
  private boolean hasExpired(IdCheck check) {
    long horizonMillis = batch.idRules().horizonMillis();
    return horizonMillis > 0 && DatedIds.millisOf(check.name.key()) < horizonMillis;
  }

  private void expire(IdCheck check) {
    long position = batch.firstPosition() + check.transaction;
    answer(
        check,
        new SubmissionReply(
            SubmissionReply.Status.EXPIRED, position, batch.idRules().horizonMillis(), NO_BODY));
  }

  private boolean lacksRequiredDate(IdCheck check) {
    return batch.idRules().requiresDates()
        && DatedIds.millisOf(check.name.key()) == DatedIds.UNDATED;
  }

  private void inspect(IdCheck check, Function<StateKey, byte[]> inspector) {
    byte[] stored = inspector.apply(check.name);
    answer(
        check,
        stored == null
            ? replyOf(check, SubmissionReply.Status.UNKNOWN, NO_BODY)
            : replyOf(check, SubmissionReply.Status.INSPECTED, stored));
  }

  private void answer(IdCheck check, SubmissionReply reply) {
    int origin = order.originOf(check.transaction);
    if (reply.body().length <= SMALL_REPLY_BYTES
        || order.isExemptFromBudgets(check.transaction)
        || (answerBytes < MAX_ANSWER_BYTES && budget.hasMemory() && budget.canSendTo(origin))) {
      answerBytes += reply.body().length;
      budget.send(origin, reply.body().length);
      SubBatch.sendAnswer(outbox, order, check.transaction, reply);
      answered.add(check.transaction);
    } else {
      unreached.add(check.transaction);
    }
  }

  private SubmissionReply replyOf(IdCheck check, SubmissionReply.Status status, byte[] body) {
    return new SubmissionReply(
        status, batch.firstPosition() + check.transaction, batch.timeMillis(), body);
  }
}
