/** Bridges, erased signatures, and entities that implement the JDK's interfaces. */
public class Main extends Boxes {
  interface Source<T> {
    T take(T hint);
  }

  abstract static class Slot<T extends Comparable<T>> extends Entity implements Source<T> {
    T best;

    Slot(String key) {
      super(key);
    }

    T offer(T candidate) {
      if (best == null || take(candidate).compareTo(best) > 0) {
        best = candidate;
      }
      return best;
    }

    Object covariant() {
      return "slot";
    }
  }

  static class Words extends Slot<String> {
    Words(String key) {
      super(key);
    }

    public String take(String hint) {
      return hint + a().name();
    }

    @Override
    String covariant() {
      return b().name();
    }
  }

  static class Numbers extends Slot<Long> {
    Numbers(String key) {
      super(key);
    }

    public Long take(Long hint) {
      return hint + a().tick();
    }
  }

  static class Rank extends Entity
      implements Comparable<Rank>, Supplier<String>, IntUnaryOperator, Iterable<Integer> {
    int rank;

    Rank(String key, int rank) {
      super(key);
      this.rank = rank;
    }

    public int compareTo(Rank other) {
      return Integer.compare(rank, other.rank);
    }

    public String get() {
      return key() + rank++;
    }

    public int applyAsInt(int operand) {
      return operand * rank;
    }

    public Iterator<Integer> iterator() {
      return List.of(rank, rank + 1).iterator();
    }
  }

  static <T, S extends Entity & Source<T>> T twice(S source, T hint) {
    return source.take(source.take(hint));
  }

  static <E extends Entity> E obtain(Class<E> type, String key, Function<String, E> create) {
    return Entity.find(type, key).orElseGet(() -> create.apply(key));
  }

  static List<Rank> ranks() {
    return Stream.of(5, 2, 9)
        .map(n -> obtain(Rank.class, "r" + n, key -> new Rank(key, n)))
        .toList();
  }

  @Workflow
  public static String bridges() {
    Slot<String> words = obtain(Words.class, "w", Words::new);
    Slot<Long> numbers = obtain(Numbers.class, "n", Numbers::new);
    return words.offer("m")
        + words.offer("z")
        + numbers.offer(4L)
        + numbers.offer(1L)
        + twice(words, "h")
        + twice(numbers, 1L)
        + words.covariant()
        + numbers.covariant();
  }

  @SuppressWarnings({"rawtypes", "unchecked"})
  @Workflow
  public static String bridgeRejectsTheWrongType() {
    Source raw = obtain(Numbers.class, "n", Numbers::new);
    try {
      return "" + raw.take("text");
    } catch (ClassCastException e) {
      return "cast";
    }
  }

  @Workflow
  public static String jdkCallsAnEntity() {
    List<Rank> ranks = new ArrayList<>(ranks());
    Collections.sort(ranks);
    return ranks
        + " "
        + new TreeSet<>(ranks()).last()
        + Collections.min(ranks)
        + Optional.<String>empty().orElseGet(ranks.get(0))
        + IntStream.of(1, 2).map(ranks.get(1).andThen(ranks.get(2))).sum();
  }

  @Workflow
  public static String throughAJdkInterface() {
    Supplier<String> supplier = ranks().get(0);
    Comparable<Rank> comparable = ranks().get(1);
    return supplier.get() + comparable.compareTo(ranks().get(2));
  }
}
