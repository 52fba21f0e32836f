package baton.engine.schedule;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Something for each of a prefix's transactions that comes to this worker. In a large cluster few
 * do, and an array for all of them would be most of a small worker's garbage. So it is a hash table
 * until it fills up.
 */
final class ByTransaction<T> {
  /** It becomes an array once it has one transaction in this many. */
  private static final int LEAST_SPARSENESS = 64;

  private final int transactionCount;

  // Exactly one of these is null.
  private Int2ObjectMap<T> few = new Int2ObjectOpenHashMap<>();
  private T[] all;

  ByTransaction(int transactionCount) {
    this.transactionCount = transactionCount;
  }

  /** Null if it has none. */
  T get(int transaction) {
    return all != null ? all[transaction] : few.get(transaction);
  }

  void put(int transaction, T value) {
    if (all == null && few.size() >= transactionCount / LEAST_SPARSENESS) {
      spread();
    }
    if (all != null) {
      all[transaction] = value;
    } else {
      few.put(transaction, value);
    }
  }

  void remove(int transaction) {
    if (all != null) {
      all[transaction] = null;
    } else {
      few.remove(transaction);
    }
  }

  /** Lowest first. The action may remove the transaction that it is given. */
  void forEach(IntConsumer action) {
    if (all == null) {
      Arrays.stream(few.keySet().toIntArray()).sorted().forEach(action);
      return;
    }
    for (int transaction = 0; transaction < all.length; transaction++) {
      if (all[transaction] != null) {
        action.accept(transaction);
      }
    }
  }

  @SuppressWarnings("unchecked") // The array never leaves this class.
  private void spread() {
    all = (T[]) new Object[transactionCount];
    few.int2ObjectEntrySet().forEach(entry -> all[entry.getIntKey()] = entry.getValue());
    few = null;
  }
}
