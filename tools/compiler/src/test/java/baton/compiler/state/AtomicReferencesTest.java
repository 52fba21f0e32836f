package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AtomicReferencesTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          import java.math.BigDecimal;
          import java.util.concurrent.atomic.AtomicReference;
          public class Main {
            AtomicReference<BigDecimal> total = new AtomicReference<>(new BigDecimal("41"));
            static BigDecimal next(BigDecimal old) { return old.add(BigDecimal.ONE); }
            void replace() { total.set(new BigDecimal("41")); }

            @Workflow public static long local() {
              var total = new AtomicReference<>(new BigDecimal("41"));
              BigDecimal old;
              do {
                old = total.get();
              } while (!total.compareAndSet(old, old.add(BigDecimal.ONE)));
              return total.get().longValue();
            }
            @Workflow public static long field() {
              Main main = new Main();
              while (true) {
                BigDecimal old = main.total.get();
                if (main.total.compareAndSet(old, next(old))) return main.total.get().longValue();
              }
            }
            @Workflow public static long twoGets() {
              Main main = new Main();
              BigDecimal old = main.total.get();
              while (!main.total.compareAndSet(old, next(old))) old = main.total.get();
              return main.total.get().longValue();
            }

            static class Reassigned {
              AtomicReference<String> name = new AtomicReference<>("a");
              final boolean isSet;
              Reassigned() {
                String old = name.get();
                name = new AtomicReference<>("b");
                isSet = name.compareAndSet(old, "c");
              }
            }
            @Workflow public static boolean reassigned() { return new Reassigned().isSet; }
            @Workflow public static boolean replaced() {
              Main main = new Main();
              BigDecimal old = main.total.get();
              main.replace();
              return main.total.compareAndSet(old, next(old));
            }
            @Workflow public static boolean another() {
              return new Main().total.compareAndSet(new Main().total.get(), BigDecimal.ONE);
            }
            @Workflow public static boolean earlier() {
              Main main = new Main();
              BigDecimal latest = main.total.get();
              boolean isSet = true;
              for (BigDecimal old = latest; isSet; ) {
                isSet = main.total.compareAndSet(old, new BigDecimal("41"));
                old = latest;
                latest = main.total.get();
              }
              return isSet;
            }
            @Workflow public static boolean twice() {
              Main main = new Main();
              BigDecimal old = main.total.get();
              boolean isSet = true;
              for (int i = 0; i < 2; i++) isSet = main.total.compareAndSet(old, new BigDecimal("41"));
              return isSet;
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(strings = {"local", "field", "twoGets"})
  void aCompareAndSetLoopWorksOnABigDecimal(String workflow) {
    assertThat(new OneWorker(PROGRAM, Map.of()).run(workflow, "[]")).isEqualTo("42");
  }

  @Test
  void aConstructorMayPutAnotherReferenceInTheField() {
    assertThat(new OneWorker(PROGRAM, Map.of()).run("reassigned", "[]")).isEqualTo("false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"names.forEach(sets)", "boxed.hashCode()"})
  void aChangeThatTheJdkCallsBackIsNoticed(String change) {
    String source =
        """
        import java.util.concurrent.atomic.AtomicReference;
        public class Main {
          static class Names extends java.util.AbstractList<String> {
            public String get(int index) { return "b"; }
            public int size() { return 1; }
          }
          record Boxed(Object inside) {}
          record Renames(AtomicReference<String> name) {
            public int hashCode() { name.set("b"); return 0; }
          }
          @Workflow public static boolean run() {
            AtomicReference<String> name = new AtomicReference<>("a");
            Names names = new Names();
            Boxed boxed = new Boxed(new Renames(name));
            java.util.function.Consumer<String> sets = name::set;
            String old = name.get();
            %s;
            return name.compareAndSet(old, "c");
          }
        }
        """;
    assertThat(
            new OneWorker(OneWorker.compile(source.formatted(change)), Map.of()).run("run", "[]"))
        .isEqualTo("false");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced", "another", "twice", "earlier"})
  void aValueThatIsOnlyEqualIsNotTakenForTheSame(String workflow) {
    assertThat(new OneWorker(PROGRAM, Map.of()).run(workflow, "[]")).contains("baton.Unsupported");
  }
}
