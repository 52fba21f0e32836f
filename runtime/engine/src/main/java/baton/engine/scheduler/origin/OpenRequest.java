package baton.engine.scheduler.origin;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.Submission;
import baton.engine.scheduler.common.SlotList;
import baton.engine.waits.HostWait;
import java.util.List;

/** A request that its origin has admitted, and that has not run yet as far as the origin knows. */
final class OpenRequest {
  final ClientRequest client;
  final long age;
  final long fingerprint;

  // What the origin's window measures it by.
  long admittedNanos;
  int underWayCount;

  /** Null unless its host has reported one. */
  HostWait hostWait;

  boolean isHeavy;

  /** Null unless a host has referred it to a slow one. */
  HeavyQueue heavyQueue;

  /** Null for a look-up or an inspection. */
  final StandingPolicy.Score score;

  /** Null unless it has, or is about to get, a position at which it may stand. */
  StandingBatch batch;

  /** Null except while it is scouted. */
  SlotList<ScoutedKey> keys;

  /** Null unless that is to learn from the keys that the scout finds. */
  KeyPredictor learner;

  /** Empty if its keys must be found by trials. */
  List<KeyPredictor.Prediction> predictions = List.of();

  /** Whether it was sent where its workflow gathers. */
  boolean isGathered;

  /**
   * A workflow that gathers skips the moves in which weights decide, since those have failed it.
   */
  int firstMoves;

  /** The log's time when it was sent to a host. */
  long sentMillis;

  /** Whether its traveller has come back. */
  boolean hasArrived;

  /** Null unless some of its luggage has come, and not all. */
  Deposits deposits;

  /** How far its traveller may go. */
  int maxHops;

  // When and where its traveller set out.
  long departedNanos;
  int firstShard;

  /** What it counts as in its workflow's {@link WorkflowRoom}. */
  long reservedBytes;

  /** Whether a trial has ended for lack of room, and so says nothing of its workflow. */
  boolean hasLackedRoom;

  /** Whether that is why it stopped. */
  boolean wasCutShort;

  /** The trials that have found further keys. */
  int fruitfulTrialCount;

  int awaitedCount;
  int trialCount;

  /** The keys that trials have found beyond those that any request may have. */
  int countedKeyCount;

  /** Whether a trial could find more keys than the last one did. */
  boolean hasNews;

  /** How further trials of requests like it have fared. Null before its first. */
  RetrialPolicy.Streak streak;

  /** Likewise their guesses. Null until a trial first guesses. */
  GuessPolicy.History guesses;

  // Sets of classes.
  long skippedClasses;
  long guessedClasses;
  long usefulClasses;

  OpenRequest(ClientRequest client, long age, long fingerprint, StandingPolicy.Score score) {
    this.client = client;
    this.age = age;
    this.fingerprint = fingerprint;
    this.score = score;
  }

  boolean isPredicted() {
    return !predictions.isEmpty();
  }

  Submission submission() {
    return client.submission();
  }
}
