package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cache may take a third of the heap by this estimate, so it must not be far too low. */
class HeapEstimateTest {
  private static final int COUNT = 1_000;
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          public class Main {
            @Workflow public static void open(String shape, int count) { new Shelf("s", shape, count); }
            @Workflow public static int size() { return Entity.get(Shelf.class, "s").size(); }
          }
          class Shelf extends Entity {
            final Map<Object, Object> map = new HashMap<>();
            final Set<Object> set = new HashSet<>();
            final List<Object> list = new ArrayList<>();
            int size() { return list.size(); }
            Shelf(String key, String shape, int count) {
              super(key);
              for (int i = 1000; i < 1000 + count; i++) {
                switch (shape) {
                  case "map of numbers" -> map.put(i, i + 1);
                  case "map of strings" -> map.put("k" + i, "v" + i);
                  case "set of numbers" -> set.add(i);
                  case "set of strings" -> set.add("k" + i);
                  case "small sets" -> list.add(new HashSet<>(List.of(i)));
                  case "empty maps" -> list.add(new HashMap<>());
                  case "empty trees" -> list.add(new TreeMap<>());
                  case "empty lists" -> list.add(new ArrayList<>());
                  default -> list.add(new IllegalStateException("no stock"));
                }
              }
            }
          }
          """);

  /** The sizes were measured with compact object headers. An exception's depends on the stack. */
  @ParameterizedTest
  @CsvSource({
    "map of numbers, 89",
    "map of strings, 150",
    "set of numbers, 74",
    "set of strings, 105",
    "small sets, 247",
    "empty maps, 155",
    "empty trees, 110",
    "empty lists, 72",
    "exceptions, 750"
  })
  void itIsNearWhatTheObjectsTake(String shape, long bytesEach) {
    OneWorker worker = new OneWorker(PROGRAM, Map.of());
    worker.run("open", "[\"%s\", %d]".formatted(shape, COUNT));
    worker.store();
    long encoded = worker.lastHeapBytes() / COUNT;
    worker.run("size", "[]");

    for (long estimate : new long[] {encoded, worker.lastHeapBytes() / COUNT}) {
      assertThat(estimate).isBetween(bytesEach * 85 / 100, bytesEach * 125 / 100);
    }
  }
}
