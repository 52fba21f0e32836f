package baton.abi.util;

import static com.google.common.collect.testing.features.CollectionFeature.ALLOWS_NULL_VALUES;
import static com.google.common.collect.testing.features.CollectionFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION;
import static com.google.common.collect.testing.features.CollectionFeature.GENERAL_PURPOSE;
import static com.google.common.collect.testing.features.CollectionFeature.KNOWN_ORDER;
import static com.google.common.collect.testing.features.CollectionFeature.RESTRICTS_ELEMENTS;
import static com.google.common.collect.testing.features.CollectionFeature.SUPPORTS_ITERATOR_REMOVE;
import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.jdk.Factories;
import baton.abi.values.Context;
import baton.steps.Limits;
import com.google.common.collect.testing.AnEnum;
import com.google.common.collect.testing.FeatureSpecificTestSuiteBuilder;
import com.google.common.collect.testing.ListTestSuiteBuilder;
import com.google.common.collect.testing.MapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableMapTestSuiteBuilder;
import com.google.common.collect.testing.NavigableSetTestSuiteBuilder;
import com.google.common.collect.testing.QueueTestSuiteBuilder;
import com.google.common.collect.testing.SetTestSuiteBuilder;
import com.google.common.collect.testing.TestEnumMapGenerator;
import com.google.common.collect.testing.TestEnumSetGenerator;
import com.google.common.collect.testing.TestStringListGenerator;
import com.google.common.collect.testing.TestStringMapGenerator;
import com.google.common.collect.testing.TestStringQueueGenerator;
import com.google.common.collect.testing.TestStringSetGenerator;
import com.google.common.collect.testing.TestStringSortedMapGenerator;
import com.google.common.collect.testing.TestStringSortedSetGenerator;
import com.google.common.collect.testing.features.CollectionSize;
import com.google.common.collect.testing.features.Feature;
import com.google.common.collect.testing.features.ListFeature;
import com.google.common.collect.testing.features.MapFeature;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.stream.Stream;
import junit.framework.TestFailure;
import junit.framework.TestResult;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs guava-testlib's suites for the collection interfaces on the stand-ins. Those for sorted
 * collections go through every view of every view, so the default run takes only their first level.
 */
@Tag("campaign")
@SuppressWarnings("unchecked")
class ContractSuitesTest {
  private static final boolean IS_LONG = Boolean.getBoolean("baton.long");
  private static final Feature<?> FAILS_FAST = FAILS_FAST_ON_CONCURRENT_MODIFICATION;
  private static final Feature<?>[] LIST = {
    ListFeature.GENERAL_PURPOSE, ALLOWS_NULL_VALUES, FAILS_FAST
  };
  private static final Feature<?>[] SET = {
    GENERAL_PURPOSE, ALLOWS_NULL_VALUES, FAILS_FAST, KNOWN_ORDER
  };
  private static final Feature<?>[] MAP = {
    MapFeature.GENERAL_PURPOSE, MapFeature.ALLOWS_NULL_VALUES, SUPPORTS_ITERATOR_REMOVE, KNOWN_ORDER
  };
  private static final Feature<?>[] HASH_MAP = {
    MapFeature.ALLOWS_NULL_KEYS,
    MapFeature.ALLOWS_ANY_NULL_QUERIES,
    MapFeature.FAILS_FAST_ON_CONCURRENT_MODIFICATION
  };

  @TestFactory
  Stream<DynamicTest> lists() {
    return Stream.of(
        suite("ArrayList", list(ArrayList::new), LIST),
        suite("LinkedList", list(LinkedList::new), LIST),
        suite("Vector", list(Vector::new), LIST),
        suite("Stack", list(all -> filled(new Stack<>(), all)), LIST),
        suite("subList", list(ContractSuitesTest::middle), LIST),
        suite(
            "reversed ArrayList",
            list(all -> Factories.reversed(new ArrayList<>(all.reversed()))),
            LIST),
        suite(
            "reversed LinkedList", list(all -> new LinkedList<>(all.reversed()).reversed()), LIST),
        suite(
            "asList",
            list(all -> (List<String>) (List<?>) Factories.asList(all.toArray())),
            ListFeature.SUPPORTS_SET,
            ALLOWS_NULL_VALUES),
        suite(
            "unmodifiableList",
            list(all -> Factories.unmodifiableList(new ArrayList<>(all))),
            ALLOWS_NULL_VALUES));
  }

  @TestFactory
  Stream<DynamicTest> queues() {
    return Stream.of(
        suite("ArrayDeque", queue(ArrayDeque::new), GENERAL_PURPOSE, KNOWN_ORDER),
        suite(
            "reversed ArrayDeque",
            queue(all -> new ArrayDeque<>(all.reversed()).reversed()),
            GENERAL_PURPOSE,
            KNOWN_ORDER),
        suite(
            "LinkedList", queue(LinkedList::new), GENERAL_PURPOSE, ALLOWS_NULL_VALUES, KNOWN_ORDER),
        suite("PriorityQueue", queue(all -> filled(new PriorityQueue<>(), all)), GENERAL_PURPOSE),
        suite(
            "asLifoQueue",
            queue(all -> Factories.asLifoQueue(new ArrayDeque<>(all))),
            GENERAL_PURPOSE));
  }

  @TestFactory
  Stream<DynamicTest> sets() {
    var enums =
        new TestEnumSetGenerator() {
          @Override
          protected Set<AnEnum> create(AnEnum[] all) {
            return filled(EnumSet.noneOf(AnEnum.class), Arrays.asList(all));
          }
        };
    var sorted =
        new TestStringSortedSetGenerator() {
          @Override
          protected SortedSet<String> create(String[] all) {
            return filled(new TreeSet<>(), Arrays.asList(all));
          }
        };
    return Stream.of(
        suite("HashSet", set(HashSet::new), SET),
        suite("LinkedHashSet", set(LinkedHashSet::new), SET),
        suite(
            "reversed LinkedHashSet",
            set(all -> new LinkedHashSet<>(all.reversed()).reversed()),
            GENERAL_PURPOSE,
            ALLOWS_NULL_VALUES,
            FAILS_FAST),
        suite(
            "newSetFromMap",
            set(all -> filled(Factories.newSetFromMap(new HashMap<>()), all)),
            SET),
        suite(
            "unmodifiableSet",
            set(all -> Factories.unmodifiableSet(new HashSet<>(all))),
            ALLOWS_NULL_VALUES),
        suite("Set.copyOf", set(all -> (Set<String>) (Set<?>) Factories.copyOf(all))),
        suite(
            "EnumSet",
            SetTestSuiteBuilder.using(enums),
            GENERAL_PURPOSE,
            KNOWN_ORDER,
            RESTRICTS_ELEMENTS),
        suite(
            "TreeSet",
            IS_LONG
                ? NavigableSetTestSuiteBuilder.using(sorted)
                : SetTestSuiteBuilder.using(sorted),
            GENERAL_PURPOSE,
            KNOWN_ORDER,
            FAILS_FAST));
  }

  @TestFactory
  Stream<DynamicTest> maps() {
    var enums =
        new TestEnumMapGenerator() {
          @Override
          protected Map<AnEnum, String> create(Map.Entry<AnEnum, String>[] all) {
            return filled(new EnumMap<AnEnum, String>(AnEnum.class), all);
          }
        };
    var sorted =
        new TestStringSortedMapGenerator() {
          @Override
          protected SortedMap<String, String> create(Map.Entry<String, String>[] all) {
            return filled(new TreeMap<String, String>(), all);
          }
        };
    return Stream.of(
        suite(
            "HashMap",
            map(all -> filled(new HashMap<String, String>(), all)).withFeatures(HASH_MAP),
            MAP),
        suite(
            "LinkedHashMap",
            map(all -> filled(new LinkedHashMap<String, String>(), all)).withFeatures(HASH_MAP),
            MAP),
        suite(
            "unmodifiableMap",
            map(all -> Factories.unmodifiableMap(filled(new HashMap<String, String>(), all))),
            MapFeature.ALLOWS_NULL_KEYS,
            MapFeature.ALLOWS_NULL_VALUES),
        suite(
            "EnumMap",
            MapTestSuiteBuilder.using(enums).withFeatures(MapFeature.RESTRICTS_KEYS),
            MAP),
        suite(
            "TreeMap",
            IS_LONG
                ? NavigableMapTestSuiteBuilder.using(sorted)
                : MapTestSuiteBuilder.using(sorted),
            MAP));
  }

  private static DynamicTest suite(
      String name, FeatureSpecificTestSuiteBuilder<?, ?> builder, Feature<?>... features) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          TestResult result = new TestResult();
          try (Scratch _ = new Scratch()) {
            Context.current()
                .meter
                .begin(new Limits(1, 1_000, Long.MAX_VALUE, Long.MAX_VALUE, 1 << 20));
            builder
                .named(name)
                .withFeatures(features)
                .withFeatures(CollectionSize.ANY)
                .createTestSuite()
                .run(result);
          }
          assertThat(result.runCount()).isGreaterThan(100);
          assertThat(
                  Stream.of(result.errors(), result.failures())
                      .flatMap(found -> Collections.list(found).stream())
                      .map(TestFailure::toString))
              // Compiled code hashes an enum by its name, but these testers are not compiled.
              .filteredOn(
                  failure -> !name.startsWith("Enum") || !failure.startsWith("testHashCode"))
              // The JDK's reversed lists also let an iterator remove what it has just added.
              .filteredOn(
                  failure -> !name.startsWith("reversed") || !failure.endsWith("add, remove]"))
              .isEmpty();
        });
  }

  private static List<String> middle(List<String> elements) {
    List<String> whole = filled(new ArrayList<>(List.of("before")), elements);
    whole.add("after");
    return whole.subList(1, 1 + elements.size());
  }

  private static <E, C extends Collection<E>> C filled(C collection, List<E> elements) {
    elements.forEach(collection::add);
    return collection;
  }

  private static <K, M extends Map<K, String>> M filled(M map, Map.Entry<K, String>[] entries) {
    Arrays.stream(entries).forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }

  private static ListTestSuiteBuilder<String> list(Function<List<String>, List<String>> make) {
    return ListTestSuiteBuilder.using(
        new TestStringListGenerator() {
          @Override
          protected List<String> create(String[] elements) {
            return make.apply(Arrays.asList(elements));
          }
        });
  }

  private static QueueTestSuiteBuilder<String> queue(Function<List<String>, Queue<String>> make) {
    return QueueTestSuiteBuilder.using(
        new TestStringQueueGenerator() {
          @Override
          protected Queue<String> create(String[] elements) {
            return make.apply(Arrays.asList(elements));
          }
        });
  }

  private static SetTestSuiteBuilder<String> set(Function<List<String>, Set<String>> make) {
    return SetTestSuiteBuilder.using(
        new TestStringSetGenerator() {
          @Override
          protected Set<String> create(String[] elements) {
            return make.apply(Arrays.asList(elements));
          }
        });
  }

  private static MapTestSuiteBuilder<String, String> map(
      Function<Map.Entry<String, String>[], Map<String, String>> make) {
    return MapTestSuiteBuilder.using(
        new TestStringMapGenerator() {
          @Override
          protected Map<String, String> create(Map.Entry<String, String>[] entries) {
            return make.apply(entries);
          }
        });
  }
}
