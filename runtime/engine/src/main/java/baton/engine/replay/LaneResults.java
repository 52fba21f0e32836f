package baton.engine.replay;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.OutcomeDigest;
import baton.engine.replay.LaneInput.Copy;
import baton.engine.replay.ReplayLane.Mail;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.state.Placement;
import baton.steps.Outcome;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Encodes the last versions and the records that a lane has made, and sends them to their owners.
 */
final class LaneResults {
  /** They leave in pieces of about this size, so that the network works while the lane does. */
  private static final int PIECE_BYTES = 64 << 10;

  private record Encoded(int owner, int typeNumber, String key, byte[] stored) {}

  private final Placement owners;
  private final LaneHelpers helpers;
  private final ReplayedOutcomes outcomes;
  private final long roomBytes;
  private final Consumer<Mail> outbox;

  /** Each gives null if there is nothing to send after all. */
  private final List<Function<StepExecutor, Encoded>> unencoded = new ArrayList<>();

  private long unencodedBytes;

  // By owner: what has not been sent yet, and all that it will have to hold.
  private final ByteWriter[] pieces;
  private final long[] totalBytes;

  /** Each owner can hold {@code roomBytes} of this lane's results. */
  LaneResults(
      Placement owners,
      LaneHelpers helpers,
      long fingerprintKey,
      long roomBytes,
      Consumer<Mail> outbox) {
    this.owners = owners;
    this.helpers = helpers;
    this.roomBytes = roomBytes;
    this.outbox = outbox;
    outcomes = new ReplayedOutcomes(fingerprintKey);
    pieces = new ByteWriter[owners.workerCount()];
    totalBytes = new long[owners.workerCount()];
  }

  void addOutcome(Batch batch, BatchPart.LoggedCall logged, Outcome outcome) {
    outcomes.addToDigest(batch, logged, outcome);
    String id = logged.call().requestId();
    unencodedBytes += OutcomeDigest.bodyOf(outcome).length;
    unencoded.add(
        _ ->
            outcomes.recordOf(batch, logged, outcome) instanceof byte[] record
                ? new Encoded(owners.ownerOf(id), ReplayMessages.RECORD, id, record)
                : null);
  }

  /** The lane must not touch it again. */
  void addLastVersion(Copy copy) {
    unencodedBytes += copy.memoryBytes();
    unencoded.add(
        executor -> {
          byte[] stored = executor.encode(copy);
          boolean isUnchanged =
              copy.original != null && ValueSlot.isSameValue(stored, copy.original);
          copy.forget();
          return isUnchanged ? null : new Encoded(copy.owner, copy.type.number(), copy.key, stored);
        });
  }

  long heldBytes() {
    return unencodedBytes;
  }

  boolean isWorthEncoding() {
    return unencoded.size() >= LaneHelpers.ITEMS_AT_ONCE;
  }

  /** Returns false if some owner would have too much to hold. */
  boolean encodeAll() {
    Encoded[] all = new Encoded[unencoded.size()];
    helpers.forEach(all.length, (executor, i) -> all[i] = unencoded.get(i).apply(executor));
    unencoded.clear();
    unencodedBytes = 0;
    for (Encoded each : all) {
      if (each != null && !send(each)) {
        return false;
      }
    }
    return true;
  }

  /** Sends the lane's last messages. If it is complete, all its results must have been encoded. */
  void end(boolean isComplete) {
    ByteWriter digests = ReplayMessages.begin(ReplayMessages.DIGESTS);
    outcomes.take().forEach(calls -> calls.writeTo(digests));
    outbox.accept(new Mail(ReplayMember.COORDINATOR, digests.toByteArray()));
    for (int owner = 0; owner < pieces.length; owner++) {
      if (isComplete && pieces[owner] != null) {
        sendPiece(owner);
      }
      outbox.accept(
          new Mail(
              owner,
              ReplayMessages.begin(ReplayMessages.END_OF_LANE)
                  .writeBoolean(isComplete)
                  .toByteArray()));
    }
  }

  private boolean send(Encoded result) {
    int owner = result.owner;
    totalBytes[owner] += result.stored.length;
    if (totalBytes[owner] > roomBytes) {
      return false;
    } else if (pieces[owner] == null) {
      pieces[owner] = ReplayMessages.begin(ReplayMessages.RESULTS);
    }
    ReplayMessages.writeValue(pieces[owner], result.typeNumber, result.key, result.stored);
    if (pieces[owner].size() >= PIECE_BYTES) {
      sendPiece(owner);
    }
    return true;
  }

  private void sendPiece(int owner) {
    outbox.accept(new Mail(owner, pieces[owner].toByteArray()));
    pieces[owner] = null;
  }
}
