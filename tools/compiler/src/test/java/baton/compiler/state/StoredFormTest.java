package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredFormTest {
  private static final String BOX =
      """
      public class Main {
        @Workflow public static Object open() { return new Box("b").show(); }
        @Workflow public static Object show() { return Entity.get(Box.class, "b").show(); }
      }
      enum Tier { BASIC, GOLD }
      record Line(Tier tier, long cents) {}
      class Box extends Entity {
        FIELDS
        Box(String key) { super(key); }
        Object show() { return SHOWN; }
      }
      """;

  /** Checks that the object shows the same once decoded, and then encodes to the same bytes. */
  private static byte[] storedFormOf(String fields, String shown) {
    Program program = OneWorker.compile(BOX.replace("FIELDS", fields).replace("SHOWN", shown));
    OneWorker first = new OneWorker(program, Map.of());
    String expected = first.run("open", "[]");
    byte[] stored = first.store().get("Box/b");

    OneWorker second = new OneWorker(program, Map.of("Box/b", stored));
    assertThat(second.run("show", "[]")).isEqualTo(expected).startsWith("[");
    assertThat(second.store().get("Box/b")).isEqualTo(stored);
    return stored;
  }

  @Test
  void itNamesNoClassFieldOrConstant() {
    String fields =
        "Line[] lines = {new Line(Tier.GOLD, 5)}; Map<Tier, Long> spent = new EnumMap<>(Map.of(Tier.BASIC, 1L));";

    assertThat(storedFormOf(fields, "List.of(List.of(lines), Map.copyOf(spent))"))
        .hasSizeLessThan(24);
  }

  @Test
  void runsOfNumbersAreStoredOnce() {
    String fields =
        """
        int[] none = {};
        int[] edges = {Integer.MIN_VALUE, Integer.MIN_VALUE, -1, Integer.MAX_VALUE, 0, 0, 0, -7, -7, 1};
        int[] free = new int[100_000];
        { Arrays.fill(free, 40_000, 100_000, 500); free[40_000] = 3; }
        """;

    assertThat(storedFormOf(fields, "List.of(none.clone(), edges.clone(), Arrays.hashCode(free))"))
        .hasSizeLessThan(64);
  }

  /** The strings agree at both ends, so each pushes the one before it out of the quick cache. */
  @Test
  void repeatedStringsThatAreHardToTellApartAddABoundedNumberOfBytes() {
    String fields =
        """
        String[] names = new String[100_000];
        { for (int i = 0; i < names.length; i++) names[i] = "n" + i % 3 + "-".repeat(60); }
        """;

    assertThat(storedFormOf(fields, "List.of(Arrays.hashCode(names))")).hasSizeLessThan(400_000);
  }
}
