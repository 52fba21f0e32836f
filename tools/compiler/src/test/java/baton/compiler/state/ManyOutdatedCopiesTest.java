package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ManyOutdatedCopiesTest {
  @Test
  void aJobMayReadAndThenEmptyEachOfAThousandCarts() {
    String source =
        """
        public class Main {
          @Workflow public static int settle() {
            int total = 0;
            for (int i = 0; i < 1_000; i++) {
              Cart cart = new Cart("c" + i);
              for (Line line : cart.lines()) total += line.cents;
              cart.empty();
            }
            return total;
          }
        }
        class Line { int cents = 2; }
        class Cart extends Entity {
          private final List<Line> lines = new ArrayList<>(List.of(new Line()));
          Cart(String key) { super(key); }
          List<Line> lines() { return lines; }
          void empty() { lines.clear(); }
        }
        """;
    assertThat(new OneWorker(OneWorker.compile(source), Map.of()).run("settle", "[]"))
        .isEqualTo("2000");
  }
}
