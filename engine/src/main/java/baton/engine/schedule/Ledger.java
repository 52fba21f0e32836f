package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.engine.batch.Reply.Status;
import baton.engine.batch.Submission;
import baton.engine.state.StateKey;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.CallBytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps each request ID to one effect. A transaction sets off at once, while its claim goes to the
 * keeper of that ID's record. The lowest position wins, and the others are cancelled everywhere.
 */
final class Ledger {
  record Asker(int transaction, int origin) {}

  private record Question(Asker asker, StateKey name, Kind kind, long fingerprint) {}

  private static final byte[] NO_BODY = {};

  private final Worksite site;
  private final Window window;
  private final Outbox outbox;
  private final ByteWriter scratch = new ByteWriter();
  private final List<Question> unjudged = new ArrayList<>();
  private final Int2ObjectMap<Question> winners = new Int2ObjectOpenHashMap<>();

  /** Their answers depend on how this prefix ends. */
  private final List<Question> waiting = new ArrayList<>();

  Ledger(Worksite site, Window window, Outbox outbox) {
    this.site = site;
    this.window = window;
    this.outbox = outbox;
  }

  /** Sends one of this worker's own submissions to whoever must rule on it. */
  void submit(Submission submission, int transaction) {
    switch (submission) {
      case Submission.Call(String id, byte[] call) ->
          outbox.claim(site.placement().ownerOf(id), transaction, id, fingerprintOf(call));
      case Submission.Lookup(String id) ->
          outbox.lookup(site.placement().ownerOf(id), transaction, id);
      case Submission.Inspect inspect ->
          outbox.inspect(site.placement().ownerOf(inspect.key()), transaction, inspect);
    }
  }

  void claim(Asker asker, String requestId, long fingerprint) {
    unjudged.add(new Question(asker, StateKey.ofRequest(requestId), Kind.CLAIM, fingerprint));
  }

  void lookup(Asker asker, String requestId) {
    unjudged.add(new Question(asker, StateKey.ofRequest(requestId), Kind.LOOKUP, 0));
  }

  void inspect(Asker asker, StateKey name) {
    waiting.add(new Question(asker, name, Kind.INSPECT, 0));
  }

  /** All of a prefix's questions arrive in the same round, so one call decides them. */
  void judge() {
    if (unjudged.isEmpty()) {
      return;
    }
    unjudged.sort(Comparator.comparingInt(question -> question.asker.transaction));
    byte[][] records = site.overlay().readAll(unjudged.stream().map(Question::name).toList());
    Map<StateKey, Question> claimed = HashMap.newHashMap(records.length);
    for (int i = 0; i < records.length; i++) {
      judge(unjudged.get(i), records[i], claimed);
    }
    unjudged.clear();
  }

  void record(int transaction, Reply reply) {
    Question claim = winners.remove(transaction);
    if (claim == null) {
      throw new IllegalStateException("position " + reply.position() + " ended without a claim");
    }
    site.counters().increment(Counter.TRANSACTIONS);
    site.overlay().write(claim.name, new RequestRecord(claim.fingerprint, reply).encode(scratch));
  }

  void reply(int transaction, Reply reply) {
    window.setReply(transaction, reply);
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Once every outcome is recorded and every lent object is home. */
  void answerWaiting() {
    if (!winners.isEmpty()) {
      throw new IllegalStateException("a settled transaction has no outcome: " + winners.values());
    }
    for (Question question : waiting) {
      boolean isInspection = question.kind == Kind.INSPECT;
      answer(
          question,
          isInspection
              ? site.timelines().inspect(question.name)
              : site.overlay().read(question.name));
    }
    waiting.clear();
  }

  private void judge(Question question, byte[] record, Map<StateKey, Question> claimed) {
    boolean isClaim = question.kind == Kind.CLAIM;
    if (record == null && isClaim && claimed.putIfAbsent(question.name, question) == null) {
      winners.put(question.asker.transaction, question);
      return;
    }
    if (isClaim) {
      site.counters().increment(Counter.DUPLICATE_REQUESTS);
      outbox.duplicate(question.asker.transaction);
    }
    if (record == null && claimed.containsKey(question.name)) {
      waiting.add(question);
    } else {
      answer(question, record);
    }
  }

  private void answer(Question question, byte[] stored) {
    outbox.reply(question.asker.origin, question.asker.transaction, replyTo(question, stored));
  }

  private Reply replyTo(Question question, byte[] stored) {
    int transaction = question.asker.transaction;
    if (stored == null) {
      return window.replyOf(transaction, Status.UNKNOWN, NO_BODY);
    }
    if (question.kind == Kind.INSPECT) {
      return window.replyOf(transaction, Status.INSPECTED, stored);
    }
    RequestRecord record = RequestRecord.decode(stored);
    boolean isMisuse = question.kind == Kind.CLAIM && record.fingerprint() != question.fingerprint;
    return isMisuse ? window.replyOf(transaction, Status.CONFLICT, NO_BODY) : record.reply();
  }

  private static long fingerprintOf(byte[] call) {
    return Fingerprint.of(0, CallBytes.identity(call));
  }
}
