package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** One request may fill caches and pass on entries through as many copies as it may fetch. */
class ManyNotesTest {
  private static final String SOURCE =
      """
      public class Main extends Entity {
        static class Order {
          int price = 1;
          private transient Integer total;
          Integer total() { if (total == null) total = price; return total; }
        }
        final Order order = new Order();
        final Map<Integer, Integer> prices = new HashMap<>();
        Main(String key) { super(key); }
        static Main shop(int number) { return Entity.get(Main.class, "s" + number); }
        void raise() { order.price++; }
        void stock(int count) { while (count > 0) prices.put(count--, 1); }
        int read(Map.Entry<Integer, Integer> entry) { return entry.getValue(); }
        @Workflow public static void open(int count) { while (count > 0) new Main("s" + count--); }
        @Workflow public static void raiseAll(int count) { while (count > 0) shop(count--).raise(); }
        @Workflow public static int sum(int count) {
          int sum = 0;
          while (count > 0) sum += shop(count--).order.total();
          return sum;
        }
        @Workflow public static int pass(int count) {
          shop(1).stock(count);
          int sum = 0;
          for (var entry : shop(1).prices.entrySet()) sum += shop(2).read(entry);
          return sum;
        }
      }
      """;

  private final OneWorker worker = new OneWorker(OneWorker.compile(SOURCE), Map.of());

  @Test
  void everyOwnerKeepsWhatItsCopyHasCached() {
    worker.run("open", "[90000]");

    assertThat(worker.run("sum", "[90000]")).isEqualTo("90000");
    assertThat(worker.run("raiseAll", "[90000]")).isEqualTo("null");
    assertThat(worker.run("sum", "[90000]")).isEqualTo("90000");
  }

  @Test
  void everyEntryOfACopyMayBePassedOn() {
    worker.run("open", "[2]");

    assertThat(worker.run("pass", "[90000]")).isEqualTo("90000");
  }
}
