package baton.server.worker;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Change;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fits the jobs' writes and scans into the times when the engine thread waits for other workers.
 * Two busy threads often share one core, and then every worker's round is slower.
 */
record CourteousDisk(Disk disk, BooleanSupplier isEngineBusy) implements Disk {
  private static final int CHANGES_IN_A_TURN = 512;
  private static final long NAP_NANOS = 500_000;

  /** So an engine that is never idle leaves the work a third of its speed. */
  private static final int WAITING_FOR_EACH_WORKING = 2;

  @Override
  public byte[] read(byte[] key) {
    return disk.read(key);
  }

  @Override
  public List<byte[]> readAll(List<byte[]> keys) {
    return disk.readAll(keys);
  }

  @Override
  public void write(List<Change> changes) {
    Turns turns = new Turns();
    for (int from = 0; from < changes.size(); from += CHANGES_IN_A_TURN) {
      disk.write(changes.subList(from, Math.min(changes.size(), from + CHANGES_IN_A_TURN)));
      turns.end();
    }
  }

  @Override
  public void scan(int partition, Consumer<Change> visitor) {
    Turns turns = new Turns();
    disk.scan(partition, visitor.andThen(_ -> turns.count()));
  }

  @Override
  public void erase(int fromPartition, int toPartition) {
    disk.erase(fromPartition, toPartition);
  }

  private final class Turns {
    /** Time that a slow disk took must not earn still more waiting. */
    private static final long LONGEST_WAIT_NANOS = 4_000_000;

    private long startNanos = System.nanoTime();
    private int changeCount;

    void count() {
      if (++changeCount % CHANGES_IN_A_TURN == 0) {
        end();
      }
    }

    void end() {
      long nanos = System.nanoTime();
      long dueNanos =
          nanos + Math.min(LONGEST_WAIT_NANOS, WAITING_FOR_EACH_WORKING * (nanos - startNanos));
      for (; isEngineBusy.getAsBoolean() && nanos - dueNanos < 0; nanos = System.nanoTime()) {
        LockSupport.parkNanos(NAP_NANOS);
      }
      startNanos = nanos;
    }
  }
}
