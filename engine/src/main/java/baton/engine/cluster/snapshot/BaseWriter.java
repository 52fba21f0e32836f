package baton.engine.cluster.snapshot;

import static baton.engine.cluster.support.Environment.NEVER;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.Part;
import baton.engine.cluster.storage.Shelf;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Report;
import baton.engine.cluster.wire.Message.Task;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Copies this worker's partitions from its disk to the log, a few megabytes at a time. */
public final class BaseWriter {
  private static final int CHUNKS_IN_A_STEP = 4;

  /** A step copies whole partitions, and those grow without end. */
  private static final int MOST_CHUNKS_IN_MEMORY = 2 * CHUNKS_IN_A_STEP;

  /** {@code nextPartition} is negative after the last. */
  private record Step(List<Part> parts, int nextPartition) {}

  private final Environment environment;
  private final Jobs jobs;
  private final Shelf shelf;
  private final Reports reports;
  private final int self;
  private final int workerCount;
  private final BitSet owned;
  private final List<Part> parts = new ArrayList<>();
  private long number;
  private int nextPartition;
  private long nextStepAt = NEVER;

  public BaseWriter(
      Environment environment, Jobs jobs, Channel channel, Shelf shelf, Reports reports) {
    this.environment = environment;
    this.jobs = jobs;
    this.shelf = shelf;
    this.reports = reports;
    self = channel.self();
    workerCount = channel.roster().size();
    owned = channel.roster().shares().get(self).owned();
  }

  /** The workers take their first steps one after another. */
  public void write(long snapshotNumber) {
    number = snapshotNumber;
    nextPartition = owned.nextSetBit(0);
    long stepBytes = (long) CHUNKS_IN_A_STEP * Log.MAX_RECORD_BYTES;
    nextStepAt = environment.now() + millisFor(self * stepBytes);
  }

  public void tick() {
    if (environment.now() < nextStepAt || shelf.lowestStamp(owned) < number) {
      return;
    }
    nextStepAt = NEVER;
    long startedAt = environment.now();
    int partition = nextPartition;
    jobs.insist(
        failures -> copy(partition, Streams.state(self + failures)),
        step -> {
          parts.addAll(step.parts());
          nextPartition = step.nextPartition();
          if (nextPartition < 0) {
            reports.add(self, new Report(Task.BASE, number, List.copyOf(parts)));
            parts.clear();
          } else {
            long bytes = step.parts().stream().mapToLong(Part::plainBytes).sum();
            nextStepAt = startedAt + millisFor(workerCount * bytes);
          }
        });
  }

  private long millisFor(long bytes) {
    return 1_000 * bytes / environment.settings.baseBytesPerSecond;
  }

  /** Runs in a job. */
  private Step copy(int firstPartition, int stream) {
    Chunk.Packer packer = new Chunk.Packer();
    List<Part> written = new ArrayList<>();
    Runnable append = () -> written.addAll(Chunk.appendAll(environment.log, stream, packer.take()));
    int partition = firstPartition;
    while (partition >= 0 && written.size() + packer.fullChunks() < CHUNKS_IN_A_STEP) {
      environment.disk.scan(
          partition,
          change -> {
            packer.add(change);
            if (packer.fullChunks() == MOST_CHUNKS_IN_MEMORY) {
              append.run();
            }
          });
      partition = owned.nextSetBit(partition + 1);
    }
    append.run();
    return new Step(written, partition);
  }
}
