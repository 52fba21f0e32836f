package baton.engine.schedule;

import baton.steps.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Holds the messages of a round, still encoded in their packets, and sorts them by transaction.
 * Each is decoded only when its transaction runs. A large round does not fit in the processor's
 * cache, so objects that were built on arrival would each cost a cache miss when used.
 */
final class Inbox {
  /** About as many cache misses as a processor can wait for at once, several times over. */
  private static final int MESSAGES_IN_A_PREFETCH = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** A counting sort has a counter for each transaction, which pays only for many messages. */
  private static final int MAX_COUNTERS_FOR_A_MESSAGE = 16;

  private final List<byte[]> packets = new ArrayList<>();
  private final IntArrayList arrivedTransactions = new IntArrayList();

  /** Where each message is: its packet's number in the high 32 bits, and its offset in the low. */
  private final LongArrayList arrivedPlaces = new LongArrayList();

  /** The messages' arrival numbers, sorted by transaction. */
  private int[] arrivals = {};

  private int prefetchedCount;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private int prefetched;

  /** Notes the message at the reader's position, which the caller must then skip. */
  void add(int transaction, ByteReader in) {
    if (packets.isEmpty() || packets.getLast() != in.array()) {
      packets.add(in.array());
    }
    arrivedTransactions.add(transaction);
    arrivedPlaces.add((long) (packets.size() - 1) << Integer.SIZE | in.position());
  }

  boolean isEmpty() {
    return arrivedPlaces.isEmpty();
  }

  /** Sorts the messages by transaction number, which must be below {@code transactionCount}. */
  void sort(int transactionCount) {
    int count = arrivedPlaces.size();
    arrivals = new int[count];
    if (count < transactionCount / MAX_COUNTERS_FOR_A_MESSAGE) {
      Arrays.setAll(arrivals, arrival -> arrival);
      IntArrays.mergeSort(
          arrivals,
          (first, second) ->
              Integer.compare(transactionOfArrival(first), transactionOfArrival(second)));
      return;
    }
    int[] starts = new int[transactionCount + 1];
    for (int i = 0; i < count; i++) {
      starts[arrivedTransactions.getInt(i) + 1]++;
    }
    for (int transaction = 1; transaction < starts.length; transaction++) {
      starts[transaction] += starts[transaction - 1];
    }
    for (int i = 0; i < count; i++) {
      arrivals[starts[arrivedTransactions.getInt(i)]++] = i;
    }
  }

  /** The number of messages. Valid after {@link #sort}. */
  int size() {
    return arrivals.length;
  }

  int transactionOf(int number) {
    return transactionOfArrival(arrivals[number]);
  }

  /** Turns a message's place in sorted order into its place in order of arrival. */
  int arrivalOf(int number) {
    return arrivals[number];
  }

  int transactionOfArrival(int arrival) {
    return arrivedTransactions.getInt(arrival);
  }

  /**
   * A reader at the start of that message. It extends to the end of the packet, not of the message.
   */
  ByteReader open(int number) {
    byte[] packet = packetOf(number);
    int offset = (int) placeOf(number);
    return new ByteReader(packet, offset, packet.length - offset);
  }

  /** Like {@link #open}, but quicker for a caller that goes on to the following messages. */
  ByteReader openInTurn(int number) {
    if (number >= prefetchedCount) {
      prefetchedCount = Math.min(arrivals.length, number + MESSAGES_IN_A_PREFETCH);
      int sum = 0;
      for (int i = number; i < prefetchedCount; i++) {
        byte[] packet = packetOf(i);
        int offset = (int) placeOf(i);
        sum += packet[offset] + packet[Math.min(packet.length - 1, offset + CACHE_LINE_BYTES)];
      }
      prefetched = sum;
    }
    return open(number);
  }

  private long placeOf(int number) {
    return arrivedPlaces.getLong(arrivals[number]);
  }

  private byte[] packetOf(int number) {
    return packets.get((int) (placeOf(number) >>> Integer.SIZE));
  }
}
