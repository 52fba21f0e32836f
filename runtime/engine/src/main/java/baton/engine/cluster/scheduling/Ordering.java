package baton.engine.cluster.scheduling;

import baton.engine.cluster.control.LargestWorker;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Timeline;
import java.util.List;
import java.util.function.Consumer;

/** The leader's side of a {@link Scheduler}, which gives out positions and records manifests. */
public interface Ordering {
  /**
   * The state that a snapshot holds, which is that of all requests before the position.
   *
   * @param digest the sum of the hashes of those requests' outcomes
   */
  record CutPoint(long position, long timeMillis, long horizonMillis, long digest) {}

  /** The earliest time that a new request may get. */
  long firstTimeMillis();

  /** Lets new requests run once the replay is over. Call it when every member has been started. */
  void serve();

  /** Gives out no more positions, so that a snapshot can hold everything. */
  void drain();

  /**
   * Cuts a snapshot at a position of the scheduler's choice. Every member gets a {@link Ready.Cut}.
   * The callback comes once the requests before that position have run, which may be at once.
   */
  void cut(long number, Consumer<CutPoint> reached);

  /** Says that the snapshot at that position is committed. */
  void snapshotted(long position);

  OrderProgress progress();

  /** Whether the replay has met a request that no member can hold, and so will never end. */
  boolean needsLargerWorker();

  /** The last that has been recorded. */
  LargestWorker largestKnownWorker();

  /** Whether no member is as large as that one. */
  boolean lacksLargestWorker();

  /** Records that no worker is awaited, and calls back if and when that is committed. */
  void forgetLargestWorker(Runnable committed);

  /** It covers every manifest that has been recorded. */
  Timeline timeline();

  /** The settled batches that have any position from the latest snapshot's up to that one. */
  List<LoggedBatch> batchesUpTo(long position);
}
