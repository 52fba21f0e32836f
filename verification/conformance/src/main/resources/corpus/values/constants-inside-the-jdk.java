/** What a constant holds is frozen even where one of the JDK's objects or a view hides it. */
public class Main extends Boxes {
  static final IntUnaryOperator NEXT = counter().andThen(n -> n);
  static final Collector<Integer, ?, Integer> SUM = summing(new int[1]);
  static final List<SortedMap<Integer, Integer>> LOW =
      List.of(new TreeMap<>(Map.of(1, 1)).headMap(5));
  static final Collector<CharSequence, ?, String> JOINED = Collectors.joining("+");

  static IntUnaryOperator counter() {
    int[] count = {0};
    return n -> count[0] += n;
  }

  static Collector<Integer, ?, Integer> summing(int[] total) {
    return Collectors.summingInt(n -> total[0] += n);
  }

  @Workflow
  public static String harmless() {
    return Stream.of("a", a().note("b")).collect(JOINED) + LOW;
  }

  // > forbidden Main.function [[]]
  // > forbidden Main.collector [[]]
  // > forbidden Main.view [[]]

  @Workflow
  public static int function(int... none) {
    return NEXT.applyAsInt(1);
  }

  @Workflow
  public static int collector(int... none) {
    return Stream.of(1).collect(SUM);
  }

  @Workflow
  public static void view(int... none) {
    LOW.stream().forEach(map -> map.put(2, 2));
  }
}
