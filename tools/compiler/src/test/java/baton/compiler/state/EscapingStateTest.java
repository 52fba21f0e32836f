package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entity that stays in memory must not keep the state of one that has left. */
class EscapingStateTest {
  private static final String SOURCE =
      """
      public class Main {
        record Link(Meter meter, int number) {}
        interface Member { default void enrol() { grid().add(this); } }
        static Grid grid() { return Entity.find(Grid.class, "g").orElseGet(() -> new Grid("g")); }
        static class Grid extends Entity {
          final List<Object> members = new ArrayList<>();
          Grid(String key) { super(key); }
          void add(Object member) { members.add(member); }
          void addMeter(Meter meter) { members.add(meter); }
          void ask(String key) { members.add(get(Meter.class, key).self()); }
          int count() { return members.size(); }
        }
        static class Meter extends Entity implements Member {
          final List<Integer> readings = List.of(1, 2, 3);
          int uses;
          class Dial { Meter meter() { return Meter.this; } }
          Meter(String key) { super(key); /* escape */; }
          Meter self() { return this; }
          int join() { /* escape */; return ++uses; }
        }
        @Workflow public static int join() { new Meter("m").join(); return grid().count(); }
        @Workflow public static int count() { return grid().count(); }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "grid().add(this)",
        "grid().addMeter(this)",
        "grid().ask(key())",
        "grid().add(new Link(this, uses++))",
        "grid().add(List.of(this))",
        "grid().add(List.of(new Object[] {this, 1, 2}))",
        "grid().add(Optional.of(this))",
        "grid().add(uses < 9 ? this : null)",
        "Meter alias = this; alias.uses++; grid().add(alias)",
        "Meter some = this; if (uses > 9) some = null; grid().add(some)",
        "Runnable later = () -> grid().add(this); later.run()",
        "grid().add(new Dial().meter())",
        "enrol()",
        "Member.super.enrol()",
        "grid().add(readings.subList(0, 1))"
      })
  void noValueThatLeavesAnEntityHoldsItsState(String escape) throws ReflectiveOperationException {
    OneWorker worker =
        new OneWorker(OneWorker.compile(SOURCE.replace("/* escape */", escape)), Map.of());
    assertThat(worker.run("join", "[]")).isEqualTo("2");

    WeakReference<Object> readings = readingsOf(worker.evict("Meter/m"));
    assertThat(worker.run("count", "[]")).isEqualTo("2");
    System.gc();

    assertThat(readings.get()).isNull();
    assertThat(worker.run("count", "[]")).isEqualTo("2");
  }

  private static WeakReference<Object> readingsOf(Object meter)
      throws ReflectiveOperationException {
    Field field = meter.getClass().getDeclaredField("readings");
    field.setAccessible(true);
    return new WeakReference<>(field.get(meter));
  }
}
