package baton.engine.cluster.pending;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.state.DatedIds;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.SipHash;
import baton.steps.calls.Catalogue;
import baton.steps.calls.InternalCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Submits the calls that the cluster makes itself: the wake of a timer, and the answer to an
 * effect. It gives them request IDs, and queues them beside the clients' calls.
 */
final class InternalCallSubmitter {
  /** Those that are admitted together are answered together, so one slow call delays only a few. */
  private static final int MAX_TOGETHER = 64;

  private static final long STABLE_BITS = (1L << (4 * InternalCall.STABLE_ID_CHARS)) - 1;

  private record Group(
      String kind, List<Submission> calls, List<Consumer<SubmissionReply>> callbacks) {}

  private final DeferredEvents deferred;
  private final AdmissionQueue admission;
  private final Catalogue catalogue;
  private final long secretKey;

  /** By the classes of entity and effect, so that one whose calls are all slow delays no other. */
  private final SequencedMap<String, Group> gathering = new LinkedHashMap<>();

  private boolean isClosed;

  /** Secret, so that no client can take one of these IDs first. */
  private final SplittableRandom random;

  InternalCallSubmitter(
      DeferredEvents deferred,
      Platform platform,
      AdmissionQueue admission,
      Catalogue catalogue,
      long secretKey) {
    this.catalogue = catalogue;
    this.secretKey = secretKey;
    this.deferred = deferred;
    this.admission = admission;
    random = new SplittableRandom(platform.secretRandom());
  }

  /** The ID is dated, so its record expires like a client's. The reply may be null. */
  void submit(InternalCall call, long nowMillis, Consumer<SubmissionReply> callback) {
    long high = random.nextLong();
    long low = (random.nextLong() >>> 2 | Long.MIN_VALUE) & ~STABLE_BITS;
    String id = DatedIds.of(nowMillis, new UUID(high, low | (hashOfSubject(call) & STABLE_BITS)));
    String kind =
        call instanceof InternalCall.Answer answer
            ? call.typeName() + "/" + answer.effectName()
            : call.typeName();
    Group group =
        gathering.computeIfAbsent(kind, _ -> new Group(kind, new ArrayList<>(), new ArrayList<>()));
    group.calls.add(new Submission.Call(id, catalogue.encode(call)));
    group.callbacks.add(callback);
    if (group.calls.size() == MAX_TOGETHER) {
      admit(gathering.remove(kind));
    }
  }

  void flush() {
    while (!gathering.isEmpty()) {
      admit(gathering.pollFirstEntry().getValue());
    }
  }

  /** What has been admitted may still run, but nobody hears of it. */
  void close() {
    isClosed = true;
  }

  private void admit(Group group) {
    admission.admit(
        AdmissionQueue.internalClient(group.kind),
        group.calls,
        catalogue,
        replies -> deferred.add(() -> answer(group.callbacks, replies)));
  }

  /** The same for every try of one entity's wake, or of the answer to one effect. */
  private long hashOfSubject(InternalCall call) {
    String effectId = call instanceof InternalCall.Answer answer ? answer.effectId() : "";
    byte[] subject =
        new ByteWriter().writeString(call.entity()).writeString(effectId).toByteArray();
    return SipHash.of(~secretKey, secretKey, subject);
  }

  private void answer(List<Consumer<SubmissionReply>> waiting, SubmissionReply[] replies) {
    for (int i = 0; i < replies.length && !isClosed; i++) {
      waiting.get(i).accept(replies[i]);
    }
  }
}
