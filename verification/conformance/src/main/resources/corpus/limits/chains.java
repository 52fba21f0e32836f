/** Chains are counted, since the length at which one overflows the stack depends on the JIT. */
public class Main extends Boxes {
  // > exceeds
  @Workflow
  public static Object functions() {
    Function<Integer, Integer> chain = x -> x;
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.andThen(x -> x + 1);
    }
    return chain.apply(0);
  }

  // > exceeds
  @Workflow
  public static Object predicates() {
    Predicate<Integer> chain = x -> true;
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.negate();
    }
    return chain.test(0);
  }

  // > exceeds
  @Workflow
  public static Object comparators() {
    Comparator<Integer> chain = Comparator.naturalOrder();
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.thenComparing(x -> x);
    }
    return chain.compare(1, 1);
  }

  // > exceeds
  @Workflow
  public static Object operators() {
    IntUnaryOperator chain = x -> x;
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.compose(x -> x + 1);
    }
    return chain.applyAsInt(0);
  }

  // > exceeds
  @Workflow
  public static Object stages() {
    Stream<Integer> chain = Stream.of(1);
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.map(x -> x + (int) Stream.of(x).filter(y -> y > 0).count());
    }
    return chain.toList();
  }

  // > exceeds
  @Workflow
  public static Object sortedStages() {
    IntStream chain = IntStream.of(1);
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = chain.boxed().sorted().mapToInt(x -> x);
    }
    return chain.sum();
  }

  // > exceeds
  @Workflow
  public static Object concatenations() {
    Stream<Integer> chain = Stream.of(1);
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = Stream.concat(Stream.of(i).limit(1), chain);
    }
    return chain.toList();
  }

  // > exceeds
  @Workflow
  public static Object collectors() {
    Collector<Integer, ?, Long> chain = Collectors.counting();
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = Collectors.filtering(x -> true, chain);
    }
    return Stream.of(1).collect(chain);
  }

  // > exceeds
  @Workflow
  public static Object flattenings() {
    Stream<Integer> chain = Stream.of(1);
    for (int i = a().pass(1_500); i > 0; i--) {
      Stream<Integer> inner = chain;
      chain = i % 2 == 0 ? Stream.of(1).flatMap(x -> inner) : collected(inner);
    }
    return chain.toList();
  }

  static Stream<Integer> collected(Stream<Integer> inner) {
    return IntStream.of(1).flatMap(x -> inner.mapToInt(y -> y)).boxed();
  }

  // > exceeds
  @Workflow
  public static Object spliterators() {
    Stream<Integer> chain = Stream.of(1);
    for (int i = a().pass(600); i > 0; i--) {
      chain = StreamSupport.stream(Spliterators.spliteratorUnknownSize(chain.iterator(), 0), false);
    }
    return chain.toList();
  }

  /** Each level is within the limits, and so is their number, but not the two together. */
  // > exceeds
  @Workflow
  public static Object aLongChainAtEveryLevel() {
    return beneathAChain(a().pass(900), 300);
  }

  @Workflow
  public static Object aShortChainAtEveryLevel() {
    return beneathAChain(a().pass(5), 300);
  }

  static int beneathAChain(int links, int levels) {
    IntUnaryOperator[] chain = {null};
    chain[0] = level -> level == 0 ? b().tick() : chain[0].applyAsInt(level - 1) + 1;
    for (int i = 0; i < links; i++) {
      chain[0] = chain[0].andThen(x -> x);
    }
    return chain[0].applyAsInt(levels);
  }

  @Workflow
  public static Object manyShortFlattenings() {
    return IntStream.range(0, a().pass(3_000))
        .boxed()
        .collect(Collectors.flatMapping(x -> Stream.of(x, x).flatMap(Stream::of), Collectors.counting()));
  }

  @Workflow
  public static Object reversedAgainAndAgain() {
    LinkedHashMap<Integer, Integer> map = new LinkedHashMap<>();
    map.put(1, 2);
    map.put(3, a().tick());
    SequencedSet<Integer> set = new LinkedHashSet<>(List.of(5, 6));
    for (int i = 0; i < 1_001; i++) {
      set = set.reversed();
    }
    return "" + set + map.sequencedValues().reversed().reversed();
  }

  @Workflow
  public static Object shortFunctions() {
    Function<Integer, Integer> chain = x -> b().tick();
    for (int i = a().pass(900); i > 0; i--) {
      chain = chain.andThen(x -> x + 1);
    }
    return chain.apply(0) + chain.apply(0) + chain.apply(0);
  }

  @Workflow
  public static Object shortStages() {
    Stream<Integer> chain = Stream.of(1);
    for (int i = a().pass(900); i > 0; i--) {
      chain = chain.map(x -> x + 1);
    }
    return chain.toList();
  }

  @Workflow
  public static Object manyShortStreams() {
    long sum = 0;
    for (int i = a().pass(5_000); i > 0; i--) {
      sum += Stream.of(i).map(x -> x + 1).sorted().toList().size();
    }
    return sum;
  }

  // > exceeds
  @Workflow
  public static Object viewsOfViews() {
    List<Integer> chain = new ArrayList<>(List.of(1, 2));
    for (int i = a().pass(1_500); i > 0; i--) {
      chain = Collections.unmodifiableList(chain.reversed());
    }
    return chain.get(0);
  }

  @Workflow
  public static Object viewsThatTheJdkDoesNotNest() {
    List<Integer> whole = new ArrayList<>(Collections.nCopies(20_000, 1));
    List<Integer> first = whole.subList(1, whole.size());
    List<Integer> rest = first;
    Map<Integer, Integer> map = new HashMap<>(Map.of(1, 2));
    Set<Integer> set = new HashSet<>(Set.of(3));
    while (rest.size() > 2) {
      rest = rest.subList(1, rest.size());
      map = Collections.unmodifiableMap(map);
      set = Collections.unmodifiableSet(set);
    }
    rest.add(1, a().tick());
    return List.of("" + rest + map + set, first.size(), whole.size(), first.get(19_998));
  }
}
