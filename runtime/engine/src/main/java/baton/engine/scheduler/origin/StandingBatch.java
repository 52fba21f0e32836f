package baton.engine.scheduler.origin;

import baton.engine.batch.Batch;
import baton.engine.scheduler.common.BatchInput;
import baton.engine.scheduler.common.BatchSources;
import baton.engine.scheduler.wire.ActorMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Requests that get consecutive positions, and then travel. It closes when each has stood or been
 * struck.
 */
final class StandingBatch {
  final List<OpenRequest> members = new ArrayList<>();

  /** Whether its travellers are those of one workflow whose journeys are long. */
  final boolean isLong;

  /** Those of a long batch that will stand when it closes. */
  final List<ActorMessage.Arrived> ended = new ArrayList<>(0);

  // Set once it is placed.
  Batch batch;
  int epoch;
  long deadlineNanos;
  int undecidedCount;
  int answerCount;
  BatchInput input;
  BatchSources sources;

  /** How many owners have yet to tell it the digest of what they have kept. */
  int awaitedDigestCount;

  StandingBatch(boolean isLong) {
    this.isLong = isLong;
  }
}
