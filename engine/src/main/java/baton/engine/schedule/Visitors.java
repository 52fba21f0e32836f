package baton.engine.schedule;

import java.util.Arrays;

/** A set of transaction numbers that is cheapest when they come in order, as most do. */
final class Visitors {
  private int[] transactions = new int[2];
  private int size;
  private boolean isSorted = true;

  void add(int transaction) {
    if (size > 0 && transactions[size - 1] == transaction) {
      return;
    }
    if (size == transactions.length && count() > transactions.length / 2) {
      transactions = Arrays.copyOf(transactions, 4 * transactions.length);
    }
    isSorted &= size == 0 || transactions[size - 1] < transaction;
    transactions[size++] = transaction;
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
      isSorted = true;
    }
    return size;
  }

  /** In ascending order, for indexes below {@link #count}. */
  int get(int index) {
    return transactions[index];
  }

  void clear() {
    size = 0;
    isSorted = true;
  }
}
