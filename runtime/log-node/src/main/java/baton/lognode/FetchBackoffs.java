package baton.lognode;

import baton.server.kafka.MonotonicTime;
import kafka.server.AbstractFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.PartitionStates;
import org.apache.kafka.server.PartitionFetchState;

/**
 * A follower's pause after a failed fetch is the one timer that Kafka reads from the system's date,
 * and not from {@link MonotonicTime}. If the date is set back meanwhile, the pause lasts until it
 * has caught up, and the stream is not copied.
 */
final class FetchBackoffs {
  private final AbstractFetcherThread fetcher;
  private final PartitionStates<PartitionFetchState> states;

  @SuppressWarnings("unchecked")
  FetchBackoffs(AbstractFetcherThread fetcher) {
    this.fetcher = fetcher;
    try {
      states =
          (PartitionStates<PartitionFetchState>)
              RunningKafka.opened(AbstractFetcherThread.class, "partitionStates").get(fetcher);
    } catch (ReflectiveOperationException changed) {
      throw new IllegalStateException(changed);
    }
  }

  void endThoseFromTheFuture() {
    fetcher.partitionMapLock().lock();
    try {
      endThoseBegunAfter(System.currentTimeMillis(), states);
    } finally {
      fetcher.partitionMapLock().unlock();
    }
  }

  static void endThoseBegunAfter(long nowMillis, PartitionStates<PartitionFetchState> states) {
    for (TopicPartition partition : states.partitionSet()) {
      PartitionFetchState state = states.stateValue(partition);
      if (state.dueMs().orElse(0L) - state.delay().orElse(0L) > nowMillis) {
        states.update(
            partition,
            new PartitionFetchState(
                state.topicId(),
                state.fetchOffset(),
                state.lag(),
                state.currentLeaderEpoch(),
                state.state(),
                state.lastFetchedEpoch()));
      }
    }
  }
}
