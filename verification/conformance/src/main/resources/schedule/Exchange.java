package exchange;

import baton.Entity;
import baton.Workflow;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stored collections whose compare, equals and hashCode call entities, so that a transaction waits
 * for another worker in the middle of a collection's method while others come to change it.
 */
public final class Exchange {
  public static final class Bid extends Entity {
    private final int price;

    Bid(String key, int price) {
      super(key);
      this.price = price;
    }

    int price() {
      return price;
    }
  }

  record Quote(Bid bid) implements Comparable<Quote> {
    @Override
    public boolean equals(Object other) {
      return other instanceof Quote quote && quote.bid.price() == bid.price();
    }

    @Override
    public int hashCode() {
      return bid.price() % 5;
    }

    @Override
    public int compareTo(Quote other) {
      return Integer.compare(bid.price(), other.bid.price());
    }

    @Override
    public String toString() {
      return bid.key();
    }
  }

  /** The application's own collection, sorted by insertion, which the JDK's code also works on. */
  static final class Ladder extends AbstractList<Quote> {
    private Quote[] rungs = new Quote[1];
    private int count;

    void climb(Quote quote) {
      rungs = count == rungs.length ? Arrays.copyOf(rungs, 2 * count) : rungs;
      int hole = count++;
      for (; hole > 0 && rungs[hole - 1].compareTo(quote) > 0; hole--) {
        rungs[hole] = rungs[hole - 1];
      }
      rungs[hole] = quote;
    }

    @Override
    public Quote remove(int index) {
      Quote removed = rungs[index];
      System.arraycopy(rungs, index + 1, rungs, index, --count - index);
      rungs[count] = null;
      return removed;
    }

    @Override
    public Quote get(int index) {
      return rungs[index];
    }

    @Override
    public int size() {
      return count;
    }
  }

  public static final class Book extends Entity {
    private final Queue<Bid> queue = new PriorityQueue<>(Comparator.comparingInt(Bid::price));
    private final TreeSet<Quote> sorted = new TreeSet<>();
    private final TreeMap<Quote, Integer> depth = new TreeMap<>();
    private final Map<Quote, Integer> hashed = new HashMap<>();
    private final Set<Quote> linked = new LinkedHashSet<>();
    private final Map<Integer, Quote> recent = new LinkedHashMap<>(4, 0.75f, true);
    private final List<Quote> list = new ArrayList<>();
    private final LinkedList<Quote> chain = new LinkedList<>();
    private final ArrayDeque<Quote> deque = new ArrayDeque<>();
    private final Ladder ladder = new Ladder();

    Book(String key) {
      super(key);
    }

    @Workflow
    public Object queue(int move, Bid bid) {
      return switch (move) {
        case 0, 1, 2 -> queue.add(bid);
        case 3, 4 -> String.valueOf(queue.poll() instanceof Bid best ? best.key() : null);
        default -> queue.remove(bid);
      };
    }

    @Workflow
    public Object sorted(int move, Bid bid) {
      return switch (move) {
        case 0, 1, 2 -> sorted.add(new Quote(bid));
        case 3 -> String.valueOf(sorted.pollFirst());
        case 4 -> sorted.headSet(new Quote(bid)).size();
        default -> sorted.remove(new Quote(bid));
      };
    }

    @Workflow
    public Object depth(int move, Bid bid) {
      return switch (move) {
        case 0, 1, 2 -> depth.merge(new Quote(bid), 1, Integer::sum);
        case 3 -> String.valueOf(depth.pollLastEntry());
        default -> depth.remove(new Quote(bid));
      };
    }

    @Workflow
    public Object hashed(int move, Bid bid) {
      return switch (move) {
        case 0, 1 -> hashed.merge(new Quote(bid), 1, Integer::sum);
        case 2 -> linked.add(new Quote(bid));
        case 3 -> hashed.remove(new Quote(bid));
        case 4 -> linked.isEmpty() || linked.remove(linked.iterator().next());
        default -> hashed.values().removeIf(count -> count > 1);
      };
    }

    @Workflow
    public Object recent(int move, Bid bid) {
      int user = bid.key().length() % 2;
      return switch (move) {
        case 0, 1 -> String.valueOf(recent.put(user, new Quote(bid)));
        case 2 -> String.valueOf(recent.remove(user));
        default -> recent.replace(user, new Quote(recent.get(user).bid()), new Quote(bid));
      };
    }

    @Workflow
    public Object lists(int move, Bid bid) {
      Quote quote = new Quote(bid);
      switch (move) {
        case 0, 1 -> List.of(list, chain, deque).forEach(each -> each.add(quote));
        case 2 -> list.sort(null);
        case 3 -> list.remove(quote);
        case 4 -> chain.removeLastOccurrence(quote);
        default -> deque.removeIf(quote::equals);
      }
      return list + " " + chain + " " + deque;
    }

    @Workflow
    public Object ladder(int move, Bid bid) {
      switch (move) {
        case 0, 1, 2 -> ladder.climb(new Quote(bid));
        case 3 -> ladder.removeFirst();
        default -> ladder.remove(new Quote(bid));
      }
      return ladder.toString();
    }
  }

  @Workflow
  public static void open(int books, int bids) {
    for (int number = 0; number < books; number++) {
      new Book("book" + number);
    }
    for (int number = 0; number < bids; number++) {
      new Bid("b" + number, number * 7 % 11);
    }
  }
}
