package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Base64;
import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list of a dense set's bits takes up to eighty times the memory of the set. */
class PrintedBitsTest {
  private static final int MANY = 4_000_000;
  private static final Program FILTERS =
      OneWorker.compile(
          """
          public class Main extends Entity {
            static class Own extends BitSet {}
            final BitSet bits;
            Main(String key, int count, boolean isOwn) {
              super(key);
              bits = isOwn ? new Own() : new BitSet();
              bits.set(0, count);
            }
            @Workflow public static void open(int count, boolean isOwn) { new Main("filter", count, isOwn); }
          }
          """);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDenseSetIsCutForPeopleAndPackedForPrograms(boolean isOwn) {
    byte[] state = stateOf(MANY, isOwn);
    BitSet expected = new BitSet();
    expected.set(0, MANY);
    String packed = "\"base64:" + Base64.getEncoder().encodeToString(expected.toByteArray()) + '"';

    assertThat(forPeople(state).length()).isLessThan(100);
    assertThat(forPeople(state)).contains("…");
    assertThat(forPrograms(state).contains(packed)).as("all of its bytes").isTrue();
  }

  @Test
  void anOrdinaryOneIsListed() {
    assertThat(forPeople(stateOf(3, false))).contains("\"{0, 1, 2}\"");
    assertThat(forPrograms(stateOf(3, true))).contains("\"{0, 1, 2}\"");
  }

  private static byte[] stateOf(int count, boolean isOwn) {
    OneWorker worker = new OneWorker(FILTERS, Map.of());
    assertThat(worker.run("open", "[%d, %b]".formatted(count, isOwn))).isEqualTo("null");
    return worker.store().values().iterator().next();
  }

  private static String forPeople(byte[] state) {
    return FILTERS.stateJson(FILTERS.entityTypes().getFirst(), "filter", state);
  }

  private static String forPrograms(byte[] state) {
    return FILTERS.newStateWriter().json(FILTERS.entityTypes().getFirst(), "filter", state);
  }
}
