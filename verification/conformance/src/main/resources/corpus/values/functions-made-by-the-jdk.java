/** A comparator or function that the JDK built from lambdas is a value too. */
public class Main extends Boxes {
  record Row(String name, int score) {}

  static class Table extends Entity {
    final List<Row> rows =
        new ArrayList<>(List.of(new Row("b", 2), new Row("a", 2), new Row("c", 1)));

    Table(String key) {
      super(key);
    }

    List<Row> sorted(Comparator<? super Row> order) {
      return rows.stream().sorted(order).toList();
    }

    <T> List<T> select(Predicate<Row> filter, Function<Row, T> column) {
      return rows.stream().filter(filter).map(column).toList();
    }

    Comparator<Row> favourite() {
      return Comparator.comparingInt(Row::score)
          .thenComparing(Row::name, Comparator.reverseOrder());
    }

    int total(int... extras) {
      return IntStream.of(extras).sum() + rows.size();
    }

    boolean has(Class<? extends Entity> type, String key) {
      return Entity.find(type, key).isPresent();
    }
  }

  static Table table() {
    return Entity.find(Table.class, "t").orElseGet(() -> new Table("t"));
  }

  @Workflow
  public static List<Row> comparator() {
    return table().sorted(Comparator.comparing(Row::score).reversed().thenComparing(Row::name));
  }

  @Workflow
  public static List<Row> returnedComparator() {
    return table().sorted(table().favourite());
  }

  @Workflow
  public static List<Row> identity() {
    return table().select(Predicate.not(row -> row.score() == 1), Function.identity());
  }

  @Workflow
  public static List<Integer> composed() {
    Function<Row, String> name = Row::name;
    Predicate<Row> high = row -> row.score() > a().pass(1);
    return table().select(high.negate().or(high), name.andThen(String::length));
  }

  @Workflow
  public static String varargsAndClasses() {
    return table().total(1, a().tick()) + " " + table().total() + table().has(Box.class, "a");
  }

  @Workflow
  public static String nullsNeverReachTheNextComparator() {
    Comparator<String> byLength = Comparator.comparing(String::length);
    List<String> words = new ArrayList<>(Arrays.asList("bb", null, "a", null, "ab"));
    words.sort(Comparator.nullsFirst(byLength).thenComparing(Comparator.naturalOrder()));
    TreeSet<String> set =
        new TreeSet<>(Comparator.nullsLast(byLength).reversed().thenComparing(w -> w.charAt(0)));
    set.addAll(words);
    List<String> again = new ArrayList<>(words);
    again.sort(Comparator.<String>nullsLast(null).thenComparingInt(String::length));
    return "" + words + b().echo(a().echo(set)) + again;
  }
}
