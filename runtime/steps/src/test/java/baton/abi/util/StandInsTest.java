package baton.abi.util;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DayOfWeek;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StandInsTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 400);

  record Pair(Class<?> api, Supplier<Object> jdk, Supplier<Object> standIn) {
    boolean usesEnums() {
      return jdk.get().getClass().getName().contains("Enum");
    }

    @Override
    public String toString() {
      return standIn.get().getClass().getSimpleName() + " as " + api.getSimpleName();
    }
  }

  private final Scratch scratch = new Scratch();

  @AfterEach
  void close() {
    scratch.close();
  }

  /** The hash tables are held to the JDK's linked ones, since they keep the same order. */
  static List<Pair> pairs() {
    return List.of(
        new Pair(List.class, java.util.ArrayList::new, ArrayList::new),
        new Pair(List.class, java.util.LinkedList::new, LinkedList::new),
        new Pair(Deque.class, java.util.LinkedList::new, LinkedList::new),
        new Pair(Deque.class, java.util.ArrayDeque::new, ArrayDeque::new),
        new Pair(Queue.class, java.util.PriorityQueue::new, PriorityQueue::new),
        new Pair(Map.class, java.util.LinkedHashMap::new, HashMap::new),
        new Pair(SequencedMap.class, java.util.LinkedHashMap::new, LinkedHashMap::new),
        new Pair(
            Map.class,
            () -> new java.util.LinkedHashMap<>(8, 1, true),
            () -> new LinkedHashMap<>(8, 1, true)),
        new Pair(NavigableMap.class, java.util.TreeMap::new, TreeMap::new),
        new Pair(
            NavigableMap.class,
            () -> new java.util.TreeMap<Integer, Object>(Comparator.reverseOrder()),
            () -> new TreeMap<Integer, Object>(Comparator.reverseOrder())),
        new Pair(
            Map.class,
            () -> new java.util.EnumMap<>(DayOfWeek.class),
            () -> new EnumMap<>(DayOfWeek.class)),
        new Pair(Set.class, java.util.LinkedHashSet::new, HashSet::new),
        new Pair(SequencedSet.class, java.util.LinkedHashSet::new, LinkedHashSet::new),
        new Pair(NavigableSet.class, java.util.TreeSet::new, TreeSet::new),
        new Pair(
            Set.class,
            () -> java.util.EnumSet.noneOf(DayOfWeek.class),
            () -> EnumSet.noneOf(DayOfWeek.class)),
        new Pair(java.util.BitSet.class, java.util.BitSet::new, BitSet::new));
  }

  /** Between the calls that both get, the stand-in is also changed and rewound, and decoded. */
  @ParameterizedTest
  @MethodSource("pairs")
  void answersAsTheJdkDoesThroughRewindsAndDecoding(Pair pair) {
    Random random = new Random(1);
    Object expected = pair.jdk.get();
    Object actual = pair.standIn.get();
    for (int round = 0; round < ROUNDS; round++) {
      byte[] before = scratch.encode(actual);
      scratch.journal.clear();
      for (int visit = random.nextInt(3); visit > 0; visit--) {
        int count = random.nextInt(20) == 0 ? 600 : 4;
        RandomCalls.transcript(actual, pair.api, random.nextLong(), count, pair.usesEnums());
        scratch.journal.beginEpoch();
      }
      scratch.journal.revert(0, scratch.journal.savepoint());
      assertThat(scratch.encode(actual)).isEqualTo(before);
      actual = random.nextInt(4) == 0 ? scratch.copy(actual) : actual;

      long seed = random.nextLong();
      String was = expected.toString();
      assertThat(RandomCalls.transcript(actual, pair.api, seed, 6, pair.usesEnums()) + actual)
          .as("round %d, from %s", round, was)
          .isEqualTo(
              RandomCalls.transcript(expected, pair.api, seed, 6, pair.usesEnums()) + expected);
    }
  }

  /** A call of anything missing would fail to link, long after the application was compiled. */
  @ParameterizedTest
  @org.junit.jupiter.params.provider.ValueSource(
      strings = {
        "ArrayList",
        "LinkedList",
        "Vector",
        "Stack",
        "ArrayDeque",
        "PriorityQueue",
        "HashMap",
        "LinkedHashMap",
        "TreeMap",
        "EnumMap",
        "HashSet",
        "LinkedHashSet",
        "TreeSet",
        "EnumSet"
      })
  void hasEveryMemberThatTheJdkClassHas(String name) throws ClassNotFoundException {
    assertThat(membersOf(Class.forName("baton.abi.util." + name)))
        .containsAll(membersOf(Class.forName("java.util." + name)));
  }

  private static List<String> membersOf(Class<?> type) {
    return java.util.stream.Stream.concat(
            java.util.Arrays.stream(type.getMethods())
                .filter(method -> !method.isBridge() || type.getName().startsWith("baton"))
                .map(
                    method ->
                        method.getName()
                            + describe(method.getReturnType(), method.getParameterTypes())),
            java.util.Arrays.stream(type.getConstructors())
                .map(made -> "new" + describe(void.class, made.getParameterTypes())))
        .toList();
  }

  private static String describe(Class<?> result, Class<?>[] parameters) {
    return java.lang.invoke.MethodType.methodType(result, parameters).toString();
  }

  @Test
  void aParkedIteratorSurvivesALaterTransactionThatIsRewound() {
    List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
    Map<Integer, Integer> map = new HashMap<>();
    list.forEach(each -> map.put(each, each));
    Iterator<Integer> elements = list.iterator();
    Iterator<Integer> keys = map.keySet().iterator();
    assertThat(elements.next()).isEqualTo(keys.next());

    scratch.journal.clear();
    list.removeFirst();
    map.remove(2);
    map.put(2, 5);
    assertThatThrownBy(elements::next).isInstanceOf(ConcurrentModificationException.class);
    assertThatThrownBy(keys::next).isInstanceOf(ConcurrentModificationException.class);
    scratch.journal.revert(0, scratch.journal.savepoint());

    assertThat(elements).toIterable().containsExactly(2, 3);
    assertThat(keys).toIterable().containsExactly(2, 3);
  }

  @Test
  void entriesFollowWhatChangedAndNotTheSizeOrTheNumberOfWrites() {
    List<Integer> list = new ArrayList<>();
    Map<Integer, Integer> map = new HashMap<>();
    for (int i = 0; i < 100_000; i++) {
      list.add(i);
      map.put(i, i);
    }
    assertThat(scratch.journal.savepoint()).as("entries for newborn collections").isZero();

    scratch.journal.clear();
    list.set(7, -1);
    map.remove(7);
    assertThat(scratch.journal.savepoint()).isEqualTo(2);

    for (int i = 0; i < 1_000_000; i++) {
      list.set(7, i);
      map.put(8, i);
    }
    assertThat(scratch.journal.savepoint()).isLessThan(101_000);
    scratch.journal.revert(0, scratch.journal.savepoint());
    assertThat(List.of(list.get(7), map.get(7), map.get(8))).containsExactly(7, 7, 8);
  }
}
