package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.state.Partitioner;
import baton.steps.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Leaders commit batches in a random order, take snapshots, trim the log and die. After every step,
 * a new reader of the log must find exactly the batches that were acknowledged.
 */
class OutOfOrderCommitTest {
  private static final List<Payload> INPUT = List.of(Samples.BLOB_REF);

  private record Cut(long position, long offset) {}

  private final TreeMap<Long, Long> acknowledgedDigests = new TreeMap<>();
  private final TreeMap<Long, long[]> sourcesByBatch = new TreeMap<>();
  private final List<Long> running = new ArrayList<>();
  private MemoryLog log;
  private CommitQueue queue;
  private long generation;
  private long lastCommitted;
  private long timeMillis;
  private long namedEnd;
  private Cut cut;
  private int voidCount;
  private int snapshotsBelowCommittedBatches;

  @Test
  void recoveryFindsEveryAcknowledgedBatchInOrderAndVoidsTheRest() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      begin();
      for (int step = 0; step < 150; step++) {
        switch (random.nextInt(16)) {
          case 0 -> lead();
          case 1, 2 -> cut = cut == null ? new Cut(queue.nextPosition(), lastCommitted) : cut;
          case 3, 4, 5, 6 -> place(random);
          case 7, 8, 9, 10, 11 -> report(random);
          default -> commit();
        }
        check();
      }
    }
    assertThat(voidCount).isGreaterThan(200);
    assertThat(snapshotsBelowCommittedBatches).isGreaterThan(200);
  }

  @Test
  void aBatchThatWasTrimmedAwayIsNotTakenForAVoid() {
    begin();
    queue.placed(at(0), 10);
    queue.placed(at(10), 20);
    for (long position : new long[] {10, 0}) {
      queue.reported(position, new long[0], INPUT, 1, 0);
      append(List.of(queue.nextManifest().orElseThrow()));
      queue.committed();
    }
    long mark = lastCommitted;
    append(List.of(Samples.roster(generation, 1), snapshotAt(0)));

    log.trim(Streams.CONTROL, mark);

    assertThatThrownBy(() -> ControlLogState.read(log)).isInstanceOf(LogUnavailable.class);
  }

  private void begin() {
    log = new MemoryLog();
    acknowledgedDigests.clear();
    sourcesByBatch.clear();
    generation = ControlLogState.NO_GENERATION;
    namedEnd = 0;
    lead();
    append(List.of(snapshotAt(0)));
  }

  private void lead() {
    generation = new ControlRecord.Claim(generation, Samples.member(0)).appendTo(log);
    lastCommitted = generation;
    ControlLogState logState = ControlLogState.read(log);
    List<ControlEntry> entries = new ArrayList<>(List.of(Samples.roster(generation, 1)));
    entries.addAll(logState.closeGaps(() -> generation));
    voidCount += entries.getLast() instanceof Manifest closing ? closing.batches().size() : 0;
    append(entries);
    assertThat(logState.unsettledBatches()).isEmpty();
    assertThat(logState.batches()).isEqualTo(ControlLogState.read(log).batches());
    sourcesByBatch.tailMap(namedEnd).clear();
    sourcesByBatch.keySet().retainAll(acknowledgedDigests.keySet());
    running.clear();
    cut = null;
    queue = new CommitQueue(at(namedEnd), digestBelow(namedEnd));
  }

  private void place(Random random) {
    long first = queue.nextPosition();
    timeMillis += random.nextInt(3);
    queue.placed(at(first), first + 1 + random.nextInt(5));
    sourcesByBatch.put(
        first,
        sourcesByBatch.keySet().stream()
            .filter(_ -> random.nextInt(4) == 0)
            .mapToLong(Long::longValue)
            .toArray());
    running.add(first);
  }

  private void report(Random random) {
    if (!running.isEmpty()) {
      long first = running.remove(random.nextInt(running.size()));
      queue.reported(first, sourcesByBatch.get(first), INPUT, random.nextLong(), 0);
    }
  }

  private void commit() {
    if (queue.nextManifest().orElse(null) instanceof Manifest manifest) {
      append(List.of(manifest));
      queue.committed();
      namedEnd = manifest.next().firstPosition();
      for (Manifest.Listed listed : manifest.batches()) {
        for (long source : sourcesByBatch.get(listed.firstPosition())) {
          assertThat(acknowledgedDigests).containsKey(source);
        }
        acknowledgedDigests.put(listed.firstPosition(), listed.digest());
      }
    }
    if (cut != null && cut.position <= queue.settledPosition()) {
      append(List.of(Samples.roster(generation, 1), snapshotAt(cut.position)));
      log.trim(Streams.CONTROL, cut.offset);
      snapshotsBelowCommittedBatches += acknowledgedDigests.tailMap(cut.position).isEmpty() ? 0 : 1;
      cut = null;
    }
  }

  private void check() {
    ControlLogState logState = ControlLogState.read(log);
    long start = logState.snapshot().orElseThrow().position();
    long position = start;
    long lastTimeMillis = 0;
    List<Long> withInput = new ArrayList<>();
    for (LoggedBatch logged :
        Stream.concat(logState.batches().stream(), logState.unsettledBatches().stream()).toList()) {
      assertThat(logged.batch().firstPosition()).isEqualTo(position);
      assertThat(logged.batch().timeMillis()).isGreaterThanOrEqualTo(lastTimeMillis);
      assertThat(logged.digest()).isEqualTo(digestBelow(logged.endPosition()));
      if (!logged.parts().isEmpty()) {
        withInput.add(position);
      }
      position = logged.endPosition();
      lastTimeMillis = logged.batch().timeMillis();
    }
    assertThat(position).isEqualTo(namedEnd);
    assertThat(withInput).isEqualTo(List.copyOf(acknowledgedDigests.tailMap(start).keySet()));
    assertThat(logState.isAllInSnapshot()).isEqualTo(start == namedEnd);
    assertThat(logState.batches().stream().mapToLong(LoggedBatch::endPosition).max().orElse(start))
        .isEqualTo(queue.settledPosition());
  }

  private long digestBelow(long position) {
    return acknowledgedDigests.headMap(position).values().stream().reduce(0L, Long::sum);
  }

  private Batch at(long position) {
    return new Batch(position, timeMillis, generation, 0, Limits.DEFAULT, IdRules.NONE);
  }

  private Snapshot snapshotAt(long position) {
    Snapshot first = Snapshot.first(9, generation, Partitioner.UNKEYED);
    return new Snapshot(
        9,
        9,
        1,
        generation,
        position,
        0,
        0,
        digestBelow(position),
        List.of(),
        first.streamOffsets(),
        first.base(),
        first.spare(),
        0,
        first.storedKinds(),
        List.of(),
        0,
        Partitioner.UNKEYED);
  }

  private void append(List<ControlEntry> entries) {
    lastCommitted =
        new ControlRecord.LeaderAppend(generation, lastCommitted, entries).appendTo(log);
  }
}
