package baton.engine.schedule;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A set of transaction numbers that is cheapest with one member, or when they come in order. */
final class Visitors {
  private int last;
  private int size;

  /** Null until there are two. */
  private int[] transactions;

  private boolean isSorted = true;

  void add(int transaction) {
    if (size == 0) {
      size = 1;
    } else if (last != transaction) {
      append(transaction);
    }
    last = transaction;
  }

  int count() {
    if (!isSorted) {
      Arrays.sort(transactions, 0, size);
      int distinct = 1;
      for (int i = 1; i < size; i++) {
        if (transactions[i] != transactions[distinct - 1]) {
          transactions[distinct++] = transactions[i];
        }
      }
      size = distinct;
      last = transactions[size - 1];
      isSorted = true;
    }
    return size;
  }

  boolean isShared() {
    return size > 1;
  }

  /** In ascending order, for indexes below {@link #count}. */
  int get(int index) {
    return transactions == null ? last : transactions[index];
  }

  int[] toArray() {
    return IntStream.range(0, count()).map(this::get).toArray();
  }

  void clear() {
    size = 0;
    transactions = null;
    isSorted = true;
  }

  private void append(int transaction) {
    if (transactions == null) {
      transactions = new int[8];
      transactions[0] = last;
    } else if (size == transactions.length && count() > transactions.length / 2) {
      transactions = Arrays.copyOf(transactions, 4 * transactions.length);
    }
    isSorted &= last < transaction;
    transactions[size++] = transaction;
  }
}
