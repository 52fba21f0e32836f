package baton.simulator.scheduler;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.pending.PendingIndex;
import baton.engine.run.EntityChange;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.Outcome;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Runs logged batches on a map of stored forms, with the compiled code and no scheduler. A crashed
 * generation is recovered that way, and each snapshot is compared with it in {@link
 * SchedulerHistory}.
 */
final class InOrderReplay implements StepExecutor.Scope<ValueSlot> {
  private final Map<StateKey, byte[]> state;
  private final long fingerprintKey;
  private final ReportedSources sources;
  private final StepExecutor executor;
  private final Runner hasher;
  private final Overlay overlay;
  private final PendingIndex pending;
  private final SlotTable<ValueSlot> slots = new SlotTable<>();
  private final Set<BatchPart.LoggedKey> loggedKeys = new HashSet<>();
  private final Map<StateKey, Long> lastWrites = new HashMap<>();
  private final Set<BatchPart.UndigestedKey> undigested = new HashSet<>();
  private long digest;

  InOrderReplay(
      Program program, Map<StateKey, byte[]> state, long fingerprintKey, ReportedSources sources) {
    this.sources = sources;
    this.state = state;
    this.fingerprintKey = fingerprintKey;
    executor = new StepExecutor(program, 0);
    hasher = program.newRunner(null);
    overlay = new Overlay(key -> state.get(StateKey.decode(key)), Partitioner.UNKEYED);
    pending = new PendingIndex(overlay);
  }

  static void apply(List<Change> changes, Map<StateKey, byte[]> state) {
    changes.forEach(
        change -> state.compute(StateKey.decode(change.key()), (_, _) -> change.value()));
  }

  /** The listener gets each call's ID and reply. */
  void run(
      Collection<SchedulerSimulator.Logged> batches, BiConsumer<String, SubmissionReply> listener) {
    for (SchedulerSimulator.Logged logged : batches) {
      loggedKeys.clear();
      logged.parts().forEach(part -> loggedKeys.addAll(part.keys()));
      undigested.clear();
      logged.parts().forEach(part -> undigested.addAll(part.undigested()));
      digest = 0;
      for (BatchPart.LoggedCall call : logged.callsInOrder()) {
        Outcome outcome = run(call, logged.batch());
        digest += OutcomeDigest.of(call.position(), outcome);
        SubmissionReply reply =
            RequestRules.replyOf(call.call(), outcome, logged.batch(), call.position());
        record(call.call(), reply);
        listener.accept(call.call().requestId(), reply);
      }
      if (digest != logged.digest()) {
        throw new AssertionError(
            "a replay gave other replies or writes in the batch at "
                + logged.batch().firstPosition());
      }
    }
    pending.flush();
    apply(overlay.cut(), state);
  }

  @Override
  public ValueSlot enter(EntityType type, String key, boolean creates) {
    if (!isLogged(0, type, key) && !isLogged(BatchPart.ONLY_READ, type, key)) {
      throw new AssertionError(
          "a replay needed " + type.name() + "/" + key + ", which was not logged");
    }
    return slots.findOrAdd(
        type,
        key,
        (_, _) ->
            new ValueSlot(
                type,
                key,
                Objects.requireNonNullElse(
                    overlay.read(new StateKey(type.name(), key)), ValueSlot.ABSENT)));
  }

  @Override
  public void wrote(ValueSlot slot, int fromSavepoint, int toSavepoint) {
    slot.setChanged(true);
  }

  private boolean isLogged(int group, EntityType type, String key) {
    return loggedKeys.contains(new BatchPart.LoggedKey(group, type.number(), key));
  }

  private Outcome run(BatchPart.LoggedCall call, Batch batch) {
    if (call.imposedError() != null) {
      return new Outcome.Aborted(call.imposedError());
    }
    Outcome outcome = executor.runWhole(this, batch.factsAt(call.position()), call.call());
    for (ValueSlot slot : slots.inOrder()) {
      if (lastWrites.get(slot.name()) instanceof Long written) {
        sources.requireNamed(batch.firstPosition(), written);
      }
    }
    if (outcome instanceof Outcome.Committed) {
      slots.inOrder().stream()
          .filter(ValueSlot::isChanged)
          .forEach(slot -> write(slot, batch, call.position()));
    }
    executor.undo().clear();
    slots.clear();
    return outcome;
  }

  private void write(ValueSlot slot, Batch batch, long position) {
    byte[] before = overlay.read(slot.name());
    slot.keepWrites();
    byte[] after = executor.encode(slot);
    if (!Arrays.equals(before, after == ValueSlot.ABSENT ? null : after)) {
      if (!isLogged(0, slot.type, slot.key)) {
        throw new AssertionError(
            "a replay changed " + slot.name() + ", which was logged as only read");
      }
      lastWrites.put(slot.name(), position);
      var name = new BatchPart.UndigestedKey(batch.firstPosition(), slot.type.number(), slot.key);
      if (batch.digestsWrites() && !undigested.contains(name)) {
        digest += hashOf(batch, slot, after) - hashOf(batch, slot, before);
      }
    }
    if (after == ValueSlot.ABSENT) {
      overlay.delete(slot.name());
    } else {
      overlay.write(slot.name(), after);
    }
    if (slot.type.hasPending()) {
      pending.update(slot.name(), PendingSummary.in(before), PendingSummary.in(after));
    }
  }

  private long hashOf(Batch batch, ValueSlot name, byte[] stored) {
    return EntityChange.hashOf(hasher, batch.writeDigest(), name.type, name.key, stored);
  }

  private void record(Submission.Call call, SubmissionReply reply) {
    if (RequestRules.leavesRecord(call, reply)) {
      long fingerprint = RequestRules.fingerprintOf(call, fingerprintKey);
      overlay.write(
          StateKey.ofRequest(call.requestId()),
          RequestRules.recordOf(call, fingerprint, fingerprintKey, reply, new ByteWriter()));
    }
  }
}
