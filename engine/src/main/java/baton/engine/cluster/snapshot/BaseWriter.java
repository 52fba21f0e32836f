package baton.engine.cluster.snapshot;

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

/** Copies this worker's partitions from its disk to the log, a few megabytes in each job. */
public final class BaseWriter {
  private static final int CHUNKS_IN_A_STEP = 4;

  /** {@code nextPartition} is negative after the last. */
  private record Step(List<Part> parts, int nextPartition) {}

  private final Environment environment;
  private final Jobs jobs;
  private final Shelf shelf;
  private final Reports reports;
  private final int self;
  private final BitSet owned;
  private final List<Part> parts = new ArrayList<>();
  private long number;
  private boolean waiting;

  public BaseWriter(
      Environment environment, Jobs jobs, Channel channel, Shelf shelf, Reports reports) {
    this.environment = environment;
    this.jobs = jobs;
    this.shelf = shelf;
    this.reports = reports;
    self = channel.self();
    owned = channel.roster().shares().get(self).owned();
  }

  public void write(long snapshotNumber) {
    number = snapshotNumber;
    waiting = true;
    diskProgressed();
  }

  public void diskProgressed() {
    if (waiting && shelf.lowestStamp(owned) >= number) {
      waiting = false;
      goOnFrom(owned.nextSetBit(0));
    }
  }

  private void goOnFrom(int partition) {
    if (partition < 0) {
      reports.add(self, new Report(Task.BASE, number, List.copyOf(parts)));
      parts.clear();
      return;
    }
    jobs.insist(
        failures -> copy(partition, Streams.state(self + failures)),
        step -> {
          parts.addAll(step.parts());
          goOnFrom(step.nextPartition());
        });
  }

  /** Runs in a job. */
  private Step copy(int firstPartition, int stream) {
    Chunk.Packer packer = new Chunk.Packer();
    int partition = firstPartition;
    for (;
        partition >= 0 && packer.fullChunks() < CHUNKS_IN_A_STEP;
        partition = owned.nextSetBit(partition + 1)) {
      environment.disk.scan(partition, packer::add);
    }
    return new Step(Chunk.appendAll(environment.log, stream, packer.take()), partition);
  }
}
