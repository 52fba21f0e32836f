import java.util.regex.Pattern;

/** An array or other bare object equals its own copy, also where the JDK calls equals. */
public class Main extends Boxes {
  record Holder(List<Object> parts, Optional<Object> extra) {}

  static final Pattern WORD = Pattern.compile("[a-z]+");

  /** Makes each kind of bare object, and asks about it, its copy and another like it. */
  static String ask(BiFunction<Object, Object, Object> question) {
    List<Supplier<Object>> makers =
        List.of(() -> new int[] {1}, () -> Pattern.compile("a"), Object::new, IllegalStateException::new);
    String answers = "";
    for (Supplier<Object> maker : makers) {
      Object own = maker.get();
      answers += question.apply(own, a().echo(own)) + "," + question.apply(own, b().echo(maker.get())) + " ";
    }
    return answers;
  }

  @Workflow
  public static String containersCompared() {
    return ask((x, y) -> List.of(
        List.of(x).equals(List.of(y)),
        Optional.of(x).equals(Optional.of(y)),
        Stream.of(x, null).toList().equals(Arrays.asList(y, null)),
        Collections.nCopies(2, x).equals(List.of(y, y)),
        Collections.singletonList(x).equals(List.of(y, y)),
        Collections.singleton(x).equals(Set.of(y)),
        Collections.singletonMap("k", x).equals(Map.of("k", y)),
        Map.entry("k", x).equals(Map.entry("k", y)),
        Map.of("k", x).equals(Map.of("k", y)),
        new HashSet<>(Set.of(List.of(x))).contains(List.of(y)),
        new Holder(List.of(x), Optional.of(x)).equals(new Holder(List.of(y), Optional.of(y)))));
  }

  @Workflow
  public static String utilities() {
    return ask((x, y) -> List.of(
        Collections.frequency(List.of(x, x), y),
        Collections.replaceAll(Arrays.asList(x, null), y, "z"),
        Collections.indexOfSubList(List.of(0, x, x), List.of(y)),
        Collections.lastIndexOfSubList(List.of(0, x, x), List.of(y)),
        Arrays.equals(new Object[] {x, null}, new Object[] {y, null}),
        Arrays.equals(new Object[] {0, x}, 1, 2, new Object[] {y}, 0, 1),
        Arrays.deepEquals(new Object[][] {{x}, null}, new Object[][] {{y}, null}),
        Objects.deepEquals(x, y),
        Map.of("k", x).values().contains(y),
        new HashMap<>(Map.of("k", x)).values().remove(y)));
  }

  @Workflow
  public static String distinct() {
    return ask((x, y) -> List.of(
        Stream.of(x, "s", y, null, x, "s").distinct().count(),
        Stream.of(List.of(x), List.of(y), Optional.of(y), Optional.of(x)).distinct().count()));
  }

  @Workflow
  public static String searchesThatNoCopyCanChange() {
    int[] own = {1};
    int[] passed = a().echo(new int[] {1});
    return "" + List.of(own).contains(own) + List.of(own).contains(passed)
        + List.of(WORD).contains(a().echo(WORD)) + List.of(own, own).containsAll(List.of(own, passed))
        + Collections.disjoint(Arrays.asList(passed), Arrays.asList(b().echo(passed)));
  }

  // > shares
  @Workflow
  public static String contains() {
    return ask((x, y) -> List.of(x).contains(y));
  }

  // > shares
  @Workflow
  public static String indexOfNested() {
    return ask((x, y) -> List.of(0, Arrays.asList(x)).indexOf(List.of(y)));
  }

  // > shares
  @Workflow
  public static String containsAll() {
    return ask((x, y) -> List.of(x).containsAll(Arrays.asList(y)));
  }

  // > shares
  @Workflow
  public static String removeAll() {
    return ask((x, y) -> new ArrayList<>(List.of(x)).removeAll(List.of(y)));
  }

  // > shares
  @Workflow
  public static String disjoint() {
    return ask((x, y) -> Collections.disjoint(List.of(x), List.of(y)));
  }

  // > shares
  @Workflow
  public static String singleton() {
    return ask((x, y) -> Collections.singleton(x).contains(y));
  }

  // > shares
  @Workflow
  public static String singletonMapThroughAView() {
    return ask((x, y) -> Collections.unmodifiableMap(Collections.singletonMap(x, 1)).get(y));
  }

  // > shares
  @Workflow
  public static String throughAView() {
    return ask((x, y) -> Collections.unmodifiableCollection(List.of(x)).contains(y));
  }
}
