package baton.server.history;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.storage.Chunk;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.server.archive.OrderedWork;
import baton.server.archive.Past;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Follows some entities through the base and the deltas. Decoding takes most of the time, so chunks
 * are searched side by side, and applied in order.
 */
final class FollowedState {
  /** A chunk is held compressed, plain, and as a list of changes. */
  private static final int HEAP_BYTES_FOR_A_PLAIN_BYTE = 3;

  /** One entity, as the changes so far leave it. Null stands for one that is absent. */
  private static final class Cell {
    byte[] stored;
  }

  private record Update(Cell cell, byte[] stored) {}

  private final Partitioner partitioner;
  private final Allowance allowance;
  private final Allowance.Share memory;
  private final Map<StateKey, Cell> cells = new ConcurrentHashMap<>();
  private final BitSet partitions = new BitSet();

  FollowedState(Partitioner partitioner, Allowance allowance) {
    this.partitioner = partitioner;
    this.allowance = allowance;
    memory = allowance.new Share();
  }

  /**
   * Follows those entities up to the snapshot of that number. At each cut it tells the listener,
   * which may then ask for their stored forms.
   */
  void follow(Past past, List<Set<StateKey>> keys, long lastNumber, Consumer<Snapshot> atACut)
      throws IOException {
    try (OrderedWork work = allowance.newWork("history-state")) {
      keys.forEach(each -> work.submit(() -> addCells(each), partitions::or));
      work.finish();
      past.visit(
          new Past.Visitor() {
            private boolean isOver;

            @Override
            public void cut(Snapshot snapshot) {
              allowance.pace();
              if (!isOver) {
                work.then(() -> atACut.accept(snapshot));
              }
              isOver = snapshot.number() >= lastNumber;
            }

            @Override
            public void changes(BitSet itsPartitions, int plainBytes, Supplier<byte[]> chunk) {
              if (!isOver && itsPartitions.intersects(partitions)) {
                work.submit(() -> updatesIn(plainBytes, chunk), FollowedState.this::apply);
              }
            }
          });
      work.finish();
    }
  }

  /** Null if it is absent. */
  byte[] storedFormOf(StateKey key) {
    return cells.get(key).stored;
  }

  /** Of those that exist. */
  Map<StateKey, byte[]> storedFormsOf(Collection<StateKey> keys) {
    Map<StateKey, byte[]> found = HashMap.newHashMap(keys.size());
    for (StateKey key : keys) {
      if (storedFormOf(key) instanceof byte[] stored) {
        found.put(key, stored);
      }
    }
    return found;
  }

  private BitSet addCells(Set<StateKey> keys) {
    BitSet theirs = new BitSet();
    for (StateKey key : keys) {
      cells.putIfAbsent(key, new Cell());
      theirs.set(key.partition(partitioner));
    }
    return theirs;
  }

  private List<Update> updatesIn(int plainBytes, Supplier<byte[]> chunk) {
    allowance.pace();
    List<Update> updates = new ArrayList<>();
    try (Allowance.Share reading = allowance.new Share()) {
      reading.add((long) HEAP_BYTES_FOR_A_PLAIN_BYTE * plainBytes);
      for (Change change : Chunk.decode(chunk.get())) {
        if (!change.isRequest()
            && partitions.get(change.partition())
            && cells.get(StateKey.decode(change.key())) instanceof Cell cell) {
          updates.add(new Update(cell, change.value()));
        }
      }
    }
    return updates;
  }

  private void apply(List<Update> updates) {
    long addedBytes = 0;
    for (Update update : updates) {
      addedBytes += lengthOf(update.stored()) - lengthOf(update.cell().stored);
      update.cell().stored = update.stored();
    }
    memory.add(addedBytes);
  }

  private static int lengthOf(byte[] stored) {
    return stored == null ? 0 : stored.length;
  }
}
