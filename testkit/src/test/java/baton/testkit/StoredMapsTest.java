package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import org.junit.jupiter.api.Test;

/** Both are expected to fail, and are in the README's known issues. */
class StoredMapsTest {
  @Test
  void knownIssueACopyOfAnEntryStaysFrozenThoughNobodyElseHoldsIt() {
    Testkit testkit =
        compiled(
            """
            import java.util.*;
            public class Depot extends baton.Entity {
              static class Parcel { int scans; }
              Map<String, Parcel> byName = new TreeMap<>(Map.of("x", new Parcel()));
              Map.Entry<String, Parcel> entry;
              Depot(String key) { super(key); }
              Map.Entry<String, Parcel> release() {
                var first = byName.entrySet().iterator().next();
                byName = null;
                return first;
              }
              void takeFrom(Depot other) { entry = other.release(); }
              @baton.Workflow public static void open() { new Depot("from"); new Depot("to"); }
              @baton.Workflow public static void ship(Depot from, Depot to) { to.takeFrom(from); }
              @baton.Workflow public int scan() { return ++entry.getValue().scans; }
            }
            """);
    testkit.run(Call.of("Depot", "open")).result();
    testkit.run(Call.of("Depot", "ship", "from", "to")).result();

    Reply reply = testkit.run(Call.on("Depot", "to", "scan"));

    assertThatThrownBy(() -> assertThat(reply.json()).isEqualTo("1"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("a change to a shared Parcel");
  }

  @Test
  void knownIssueStateThrowsOnAConcurrentMapWhoseKeysCallEntitiesForTheirHash() {
    Testkit testkit =
        compiled(
            """
            import java.util.*;
            public class Shop extends baton.Entity {
              static class Item extends baton.Entity {
                int code = 7;
                Item(String key) { super(key); }
                int code() { return code; }
              }
              record Line(Item item) { @Override public int hashCode() { return item.code(); } }
              Map<Line, Long> stock = new java.util.concurrent.ConcurrentHashMap<>();
              Shop(String key) { super(key); stock.put(new Line(new Item("tea")), 3L); }
              @baton.Workflow public static void open() { new Shop("s"); }
            }
            """);
    testkit.run(Call.of("Shop", "open")).result();

    assertThatThrownBy(() -> assertThatCode(testkit::state).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class);
  }

  private static Testkit compiled(String source) {
    return new CompiledTestkit(Testkit.compile(ApplicationReader.fromSources(source)), Mode.LOCAL);
  }
}
