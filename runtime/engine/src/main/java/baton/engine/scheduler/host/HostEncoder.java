package baton.engine.scheduler.host;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.Submission;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchInput;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Topology;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finishes a host's closed batches, so that its own thread need not. It sends the luggage home and
 * the results to their origins, and writes each batch's input for the log.
 */
public final class HostEncoder {
  /** The caller must send the envelopes in this order, since a barrier must follow the luggage. */
  public record Output(List<Envelope> envelopes, List<BatchReport> reports) {}

  private final KeyTypes types;
  private final Topology topology;
  private final long fingerprintKey;
  private final ActorOutbox outbox;
  final WorkLog work;
  private final EncoderPrefetcher prefetcher = new EncoderPrefetcher();
  private final ByteWriter inputBuffer = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private String lastKey;
  private int lastOwner;

  public HostEncoder(ActorContext context, int host) {
    types = context.types();
    topology = context.topology();
    fingerprintKey = context.fingerprintKey();
    outbox = new ActorOutbox(context.topology(), host);
    work = new WorkLog(context, host, new StepExecutor(context.program(), host));
  }

  public Output encode(BatchHost.Output output) {
    List<BatchReport> reports = new ArrayList<>();
    for (HostBatch batch : output.closed()) {
      reports.add(encode(batch));
    }
    List<Envelope> envelopes = outbox.take();
    envelopes.addAll(output.envelopes());
    return new Output(envelopes, reports);
  }

  private BatchReport encode(HostBatch batch) {
    long firstPosition = batch.batch.firstPosition();
    BatchInput input = new BatchInput(batch.batch, types, inputBuffer);
    for (int i = 0; i < batch.keys.size(); i++) {
      HostedSlot resident = batch.keys.get(i);
      input.addKey(resident.type, resident.key, batch.writtenKeys.get(i));
    }
    List<Parcel> finished = batch.finished;
    for (int i = 0; i < finished.size(); i++) {
      if (i % EncoderPrefetcher.REQUESTS_IN_A_GROUP == 0) {
        int end = Math.min(finished.size(), i + EncoderPrefetcher.REQUESTS_IN_A_GROUP);
        prefetcher.beforeEncoding(finished.subList(i, end));
      }
      Parcel parcel = finished.get(i);
      if (parcel.isLogged) {
        input.addCall((Submission.Call) parcel.join.submission(), parcel.reply, parcel.isImposed);
      }
      for (HostedSlot slot : parcel.luggage.inOrder()) {
        require(slot.access == HostedSlot.Access.LUGGAGE, "an encoder has no resident", slot);
        if (parcel.noteUseOf(slot)) {
          input.addKey(slot.type, slot.key, batch.mayHaveWritten(slot));
        }
        sendHome(slot, parcel);
      }
      long age = parcel.join.age();
      outbox.sendToOrigin(
          age,
          new ActorMessage.Result(
              age,
              firstPosition,
              parcel.reply,
              parcel.log,
              parcel.usefulClasses,
              outbox.self(),
              parcel.join.moves(),
              parcel.hostWait));
    }
    batch.writes.addTo(input);
    return input.close(batch.sources, batch.finished.size());
  }

  /** A request's record mostly goes home with what the request has made, under the same key. */
  private int ownerOf(String key) {
    if (!key.equals(lastKey)) {
      lastKey = key;
      lastOwner = topology.ownerOf(key);
    }
    return lastOwner;
  }

  private void sendHome(HostedSlot slot, Parcel parcel) {
    if (types.isRecord(slot.type) && slot.unsavedEpoch != HostedSlot.SAVED) {
      Submission.Call call = (Submission.Call) parcel.join.submission();
      slot.load(
          RequestRules.recordOf(
              call, parcel.join.fingerprint(), fingerprintKey, parcel.reply, scratch));
    }
    outbox.send(
        ownerOf(slot.key),
        new ActorMessage.Returned(slot.handle, false, slot.used, work.takeUnsaved(slot)));
    if (slot.residence != null) {
      slot.unload(); // It may stay some resident's successor, where nothing counts it.
    }
  }
}
