package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import org.junit.jupiter.api.Test;

class StoredMapsTest {
  @Test
  void aCopyOfAnEntryThawsIfNobodyElseHoldsIt() {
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

    assertThat(reply.json()).isEqualTo("1");
  }

  @Test
  void stateShowsAConcurrentMapWhoseKeysCallEntitiesForTheirHash() {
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
              Set<Line> seen = java.util.concurrent.ConcurrentHashMap.newKeySet();
              Shop(String key) {
                super(key);
                stock.put(new Line(new Item("tea")), 3L);
                seen.addAll(stock.keySet());
              }
              @baton.Workflow public static void open() { new Shop("s"); }
            }
            """);
    testkit.run(Call.of("Shop", "open")).result();

    assertThat(testkit.state().get("Shop/s"))
        .isEqualTo(
            "{stock=map[Shop$Line{item=&Item/tea}: 3:Long], seen=set[Shop$Line{item=&Item/tea}]}");
  }

  private static Testkit compiled(String source) {
    return new CompiledTestkit(Testkit.compile(ApplicationReader.fromSources(source)), Mode.LOCAL);
  }
}
