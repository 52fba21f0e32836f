/** A sorted collection in a field keeps its comparator, however that was made. */
public class Main extends Boxes {
  record Bid(long cents, String who) {}

  static final class ByLength implements Comparator<String> {
    public int compare(String x, String y) {
      return x.length() != y.length() ? x.length() - y.length() : x.compareTo(y);
    }
  }

  static class Book extends Entity {
    static final Comparator<Bid> BEST =
        Comparator.comparingLong(Bid::cents).reversed().thenComparing(Bid::who);
    final List<Collection<String>> words =
        List.of(
            new TreeSet<>(Comparator.<String>reverseOrder()),
            new TreeSet<>(String.CASE_INSENSITIVE_ORDER),
            new TreeSet<>(new ByLength()),
            new TreeSet<String>((x, y) -> y.compareTo(x)),
            new TreeSet<>(Comparator.nullsFirst(Comparator.<String>naturalOrder())),
            new TreeSet<>(Collections.reverseOrder(new ByLength())));
    final TreeMap<Bid, Integer> bids = new TreeMap<>(BEST);
    final PriorityQueue<Bid> heap =
        new PriorityQueue<>(Comparator.comparing(Bid::who).thenComparingLong(Bid::cents));

    Book(String key) {
      super(key);
    }

    @Workflow
    public String add(String who, long cents, boolean fails) {
      words.forEach(set -> set.add(who));
      bids.merge(new Bid(cents, who), 1, Integer::sum);
      heap.add(new Bid(cents, who));
      a().failIf(fails);
      return words + "" + bids + heap.peek();
    }
  }

  @Workflow
  public static void open() {
    new Book("b");
  }
  // > Book/b.add ["mo", 5, false]
  // > Book/b.add ["Zed", 9, false]
  // > aborts Book/b.add ["al", 7, true]
  // > Book/b.add ["MO", 9, false]
}
