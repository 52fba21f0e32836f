package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredEntriesTest {
  /** This is in the README's known issues. */
  @Test
  void knownIssueAnEntryStaysFrozenForItsOnlyHolderIfItsMapHasPassedToo() {
    String source =
        """
        public class Main {
          @Workflow public static void ship() { new Depot("to").takeFrom(new Depot("from")); }
          @Workflow public static int scan() { return Entity.get(Depot.class, "to").scan(); }
        }
        class Parcel { int scans; }
        class Depot extends Entity {
          private Map<String, Parcel> byName = new HashMap<>(Map.of("x", new Parcel()));
          private Map.Entry<String, Parcel> entry;
          Depot(String key) { super(key); }
          Map<String, Parcel> all() { return byName; }
          Map.Entry<String, Parcel> first() { return byName.entrySet().iterator().next(); }
          void drop() { byName = null; }
          void takeFrom(Depot other) {
            if (!other.all().isEmpty()) entry = other.first();
            other.drop();
          }
          int scan() { return ++entry.getValue().scans; }
        }
        """;
    OneWorker worker = new OneWorker(OneWorker.compile(source), Map.of());
    assertThat(worker.run("ship", "[]")).isEqualTo("null");

    String reply = worker.run("scan", "[]");

    assertThatThrownBy(() -> assertThat(reply).isEqualTo("1")).isInstanceOf(AssertionError.class);
    assertThat(reply).contains("baton.Unsupported");
  }
}
