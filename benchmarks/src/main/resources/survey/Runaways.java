import baton.*;
import java.time.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * The slowest requests that we know for what they are charged. Each public workflow but "open" runs
 * until a limit stops it. REPEAT(n, code) stands for that many copies of the code.
 */
public class Runaways {
  static final class Store extends Entity {
    final List<Long> numbers = new ArrayList<>();
    final long[][] cells = new long[4_096][1];
    Object kept;

    Store(String key, int size) {
      super(key);
      for (long i = 0; i < size; i++) numbers.add(i);
    }

    int take(Object value) { return 1; }
    List<Long> numbers() { return numbers; }
    long[] cells(int row) { return cells[row]; }
    long[][] grid() { return new long[20][1]; }
    void keep(Object value) { kept = value; }
  }

  @Workflow public static void open() {
    new Store("small", 0);
    new Store("large", 500_000);
  }

  static Store small() { return Entity.get(Store.class, "small"); }
  static Store large() { return Entity.get(Store.class, "large"); }

  @Workflow public static void emptyLoop() { while (true) {} }

  @Workflow public static void longBody() {
    for (long x = 1; x != 0; x |= 1) { REPEAT(500, x = x * 31 + (x >>> 7);) }
  }

  @Workflow public static void divisions() {
    for (long x = 1, y = Request.id().length(); x != 0; x |= 1) { REPEAT(500, x = ~x / y - 77777777777L;) }
  }

  @Workflow public static void remainders() {
    for (double x = Request.id().length(); x != -1; ) { REPEAT(100, x = 1e300 % (x + 1.1);) }
  }

  @Workflow public static void lookUps() {
    Map<String, String> map = new HashMap<>(Map.of("a", "b", "b", "a"));
    for (String key = "a"; ; ) { REPEAT(200, key = map.get(key);) }
  }

  static long leaf(long x) { REPEAT(500, x = x * 31 + (x >>> 7);) return x; }
  static long shortLeaf(long x) { REPEAT(5, x = x * 31 + (x >>> 7);) return x; }

  @Workflow public static void longMethod() { for (long x = 1; x != 0; ) x = leaf(x) | 1; }

  @Workflow public static void shortMethods() {
    for (long x = 1; x != 0; x |= 1) { REPEAT(200, x = shortLeaf(x);) }
  }

  @Workflow public static void negations() {
    Predicate<String> test = String::isEmpty;
    for (int i = 0; i < 900; i++) test = test.negate();
    while (!test.test("x")) {}
  }

  @Workflow public static void primitiveNegations() {
    IntPredicate test = x -> x == 0;
    for (int i = 0; i < 900; i++) test = test.negate();
    while (!test.test(1)) {}
  }

  @Workflow public static void doublings() {
    IntUnaryOperator same = IntUnaryOperator.identity();
    for (int i = 0; i < 13; i++) same = same.andThen(same);
    while (same.applyAsInt(1) == 1) {}
  }

  @Workflow public static long stages() {
    LongStream numbers = LongStream.range(0, Long.MAX_VALUE);
    for (int i = 0; i < 900; i++) numbers = numbers.limit(Long.MAX_VALUE);
    return numbers.sum();
  }

  @Workflow public static void views() {
    List<Integer> list = new ArrayList<>(List.of(1));
    for (int i = 0; i < 99; i++) list = Collections.unmodifiableList(list.reversed());
    while (list.get(0) == 1) {}
  }

  @Workflow public static void tokens() {
    StringTokenizer tokens = new StringTokenizer("x".repeat(20_000));
    while (tokens.countTokens() == 1) {}
  }

  static void beneath(int levels, Runnable action) {
    if (levels == 0) action.run(); else beneath(levels - 1, action);
  }

  @Workflow public static void catchingDeep() {
    beneath(900, () -> {
      while (true) try { Integer.parseInt(""); } catch (RuntimeException e) {}
    });
  }

  @Workflow public static void exceptionsMadeDeep() {
    beneath(900, () -> { while (true) new IllegalStateException(); });
  }

  @Workflow public static void unwinding() {
    while (true) try { beneath(900, () -> Integer.parseInt("")); } catch (RuntimeException e) {}
  }

  @Workflow public static void nullPointers() {
    String[] none = {null};
    while (true) try { none[0].length(); } catch (RuntimeException e) {}
  }

  @Workflow public static void nestedLists() {
    List<Object> first = new ArrayList<>(Collections.nCopies(1_000, IntStream.range(0, 2_000).boxed().toList()));
    first.add(IntStream.range(0, 2_000).map(i -> i == 1_999 ? -1 : i).boxed().toList());
    List<Object> second = List.of(first.getLast());
    while (first.containsAll(second)) {}
  }

  @Workflow public static void parsingDates() {
    while (true) ZonedDateTime.parse("2027-01-04T10:15:30+01:00[Europe/Paris]");
  }

  @Workflow public static void passingAList() {
    List<Integer> list = IntStream.range(0, 20_000).boxed().collect(Collectors.toList());
    while (true) small().take(list);
  }

  @Workflow public static void passingAnImmutableList() {
    List<Integer> list = IntStream.range(0, 20_000).boxed().toList();
    while (true) small().take(list);
  }

  @Workflow public static void passingDates() {
    List<Object> list = new ArrayList<>(Collections.nCopies(1_000, Instant.EPOCH.atZone(ZoneId.of("Europe/Paris"))));
    while (true) small().take(list);
  }

  @Workflow public static void returningStoredState() { while (true) large().numbers(); }

  @Workflow public static void returningStoredArrays() { for (int row = 0; ; row++) large().cells(row); }

  @Workflow public static void returningNewArrays() { while (true) large().grid(); }

  @Workflow public static void storingInALargeEntity() {
    List<Integer> list = IntStream.range(0, 20_000).boxed().toList();
    while (true) large().keep(list);
  }
}
