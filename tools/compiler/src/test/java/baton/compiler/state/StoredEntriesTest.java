package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredEntriesTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void ship(boolean more) {
          new Depot("to").takeFrom(new Depot("from"));
          if (more) new Depot("third").keepMapOf(new Depot("fourth"));
        }
        @Workflow public static int scan() { return Entity.get(Depot.class, "to").scan(); }
      }
      class Parcel { int scans; }
      class Depot extends Entity {
        private Map<String, Parcel> byName = new HashMap<>(Map.of("x", new Parcel()));
        private Map.Entry<String, Parcel> entry;
        Depot(String key) { super(key); }
        Map<String, Parcel> all() { return byName; }
        Map.Entry<String, Parcel> first() { return byName.entrySet().iterator().next(); }
        void keepMapOf(Depot other) { byName = other.all(); }
        void drop() { byName = null; }
        void takeFrom(Depot other) {
          if (!other.all().isEmpty()) entry = other.first();
          other.drop();
        }
        int scan() { return ++entry.getValue().scans; }
      }
      """;

  private static final Program PROGRAM = OneWorker.compile(SOURCE);

  private final OneWorker worker = new OneWorker(PROGRAM, Map.of());

  @Test
  void anEntryThawsForItsOnlyHolderAlthoughItsMapHasPassedToo() {
    assertThat(worker.run("ship", "[false]")).isEqualTo("null");

    assertThat(worker.run("scan", "[]")).isEqualTo("1");
  }

  @Test
  void soItDoesIfTheCopyOfAnotherMapIsStoredToo() {
    assertThat(worker.run("ship", "[true]")).isEqualTo("null");

    assertThat(worker.run("scan", "[]")).isEqualTo("1");
  }
}
