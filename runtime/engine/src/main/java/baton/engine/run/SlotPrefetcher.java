package baton.engine.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings what some look-ups in a {@link SlotTable} will read into the processor's cache. Each
 * follows five pointers, so this follows one at a time for all of them, and the misses overlap.
 */
public final class SlotPrefetcher<S extends ValueSlot> {
  private final SlotTable<S> table;
  private final IntArrayList hashes = new IntArrayList();

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  public SlotPrefetcher(SlotTable<S> table) {
    this.table = table;
  }

  /** Takes a name's {@link SlotTable#hashOf}. */
  public void add(int hash) {
    hashes.add(hash);
  }

  /** Returns the slots that seem to have the names which were added since the last call. */
  public List<S> run() {
    long sum = 0;
    for (int i = 0; i < hashes.size(); i++) {
      sum += table.prefetch(hashes.getInt(i));
    }
    List<S> found = new ArrayList<>(hashes.size());
    for (int i = 0; i < hashes.size(); i++) {
      S slot = table.anyWith(hashes.getInt(i));
      if (slot != null) {
        found.add(slot);
      }
    }
    for (int i = 0; i < found.size(); i++) {
      sum += found.get(i).sizeBytes() + found.get(i).type.number();
    }
    for (int i = 0; i < found.size(); i++) {
      sum += found.get(i).key.length();
    }
    prefetched = sum;
    hashes.clear();
    return found;
  }
}
