package baton.compiler.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a run may not do. The suite of constructs has what it may. */
class WaitRulesTest {
  private static final String SOURCE =
      """
      import baton.*; import java.time.*; import java.util.*; import java.util.function.*;
      record Ask() implements Effect<Integer> {}
      class Shop extends Entity { boolean isOpen; Shop(String key) { super(key); } boolean isOpen() { return isOpen; } }
      class Draft extends Entity implements Deletable { Draft(String key) { super(key); } }
      class Job extends Run<Integer> {
        static final Duration NOW = Duration.ZERO;
        int count; Shop shop; Job peer; Answer<Integer> answer; List<Integer> list = new ArrayList<>();
        Job(String key) { super(key); }
        protected Integer run() {
          %s
          return 0;
        }
        %s
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          list.forEach(n -> sleep("a", NOW));                                  ¦ in a lambda
          BiConsumer<String, Duration> f = this::sleep;                        ¦ in a lambda
          try { count++; } finally { sleep("a", NOW); }                        ¦ finally block
          try { count++; } finally { sleep("a", NOW); if (count > 0) return 1; } ¦ finally block
          sleep("a", NOW); sleep("a", NOW);                                    ¦ two waits are named "a"
          sleep("a" + count, NOW);                                             ¦ not a literal
          String name = "a"; sleep(name, NOW);                                 ¦ not a literal
          sleep(count > 0 ? "a" : "b", NOW);                                   ¦ not a literal
          BooleanSupplier ready = () -> count > 0; await("a", ready);          ¦ written in place
          await("a", count > 0 ? () -> true : () -> false);                    ¦ written in place
          await("a", answer::isReady);                                         ¦ on a variable
          await("a", ask(new Ask())::isReady);                                 ¦ on a variable
          await("a", () -> ++count > 3);                                       ¦ assigns Job.count
          await("a", () -> ask(new Ask()).isReady());                          ¦ calls ask()
          await("a", () -> shop.isOpen());                                     ¦ calls another entity
          await("a", () -> shop.isOpen);                                       ¦ reads another entity
          Shop other = shop; await("a", other::isOpen);                        ¦ calls another entity
          await("a", () -> Entity.find(Shop.class, "s").isPresent());          ¦ looks up an entity
          await("a", () -> Request.time().getEpochSecond() > 5);               ¦ uses Request.time()
          await("a", () -> waitingAt() == null);                               ¦ uses waitingAt()
          for (int n : list) sleep("a", NOW);                                  ¦ no name
          for (int n : new int[] {1, 2}) sleep("a", NOW);                      ¦ no name
          count += await("a", answer);                                         ¦ no name
          list.add(await("a", answer));                                        ¦ no name
          count = shop.hashCode() + await("a", answer);                        ¦ no name
          int i = 0; count = i++ + await("a", answer) + i;                     ¦ no name
          for (var it = list.iterator(); it.hasNext(); it.next()) sleep("a", NOW); ¦ variable it lives across this wait, but could not be a field (B012)
          Draft draft = new Draft("d"); sleep("a", NOW); draft.delete();       ¦ variable draft lives across this wait, but could not be a field (B020)
          peer.sleep("a", NOW);                                                ¦ another run
          """)
  void theseStatementsAreRefusedAtTheirLine(String statements, String reason) {
    CompileFailed failed = refusal(SOURCE.formatted(statements, ""));

    assertThat(failed).hasMessageContaining(reason);
    assertThat(failed.errors()).allMatch(e -> e.rule() == Rule.WAIT && e.location().line() == 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          step();                          ¦ void step() { sleep("a", NOW); }                  ¦ neither run() nor a private method
          step(this);                      ¦ private static void step(Job j) { j.sleep("a", NOW); } ¦ neither run() nor a private method
          step(); step();                  ¦ private void step() { sleep("a", NOW); }          ¦ several places
          step();                          ¦ private void step() { sleep("a", NOW); step(); }  ¦ several places
          try { count++; } finally { step(); } ¦ private void step() { sleep("a", NOW); }      ¦ finally block
          count++;                         ¦ private void step() { sleep("a", NOW); }          ¦ does not call it
          count++;                         ¦ private void step() { sleep("a", NOW); step(); }  ¦ does not call it
          count++;                         ¦ private void step() { sleep("a", NOW); } void go() { step(); } ¦ neither run() nor
          Runnable r = this::step;         ¦ private void step() { sleep("a", NOW); }          ¦ method reference
          peer.step();                     ¦ private void step() { sleep("a", NOW); }          ¦ another run
          sleep("a", NOW); step();         ¦ private void step() { sleep("a", NOW); }          ¦ two waits are named
          for (int n : list) step();       ¦ private void step() { sleep("a", NOW); }          ¦ no name
          sleep("a", NOW);                 ¦ @Workflow public void go() { run(); }             ¦ only Baton may call it
          await("a", this::bump);          ¦ boolean bump() { return ++count > 3; }            ¦ which assigns Job.count
          """)
  void theseMethodsAreRefused(String statements, String members, String reason) {
    CompileFailed failed = refusal(SOURCE.formatted(statements, members));

    assertThat(failed).hasMessageContaining(reason);
    assertThat(failed.errors()).allMatch(error -> error.rule() == Rule.WAIT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          class A extends Run<Void> implements Timed { public void wake() {}      ¦ Void     ¦ is Timed
          class A extends Run<Runnable> {                                         ¦ Runnable ¦ no JSON form (B014)
          """)
  void theseClassesAreRefused(String head, String result, String reason) {
    String source =
        """
        import baton.*;
        %s
          A(String key) { super(key); }
          protected %s run() { sleep("a", java.time.Duration.ZERO); return null; }
        }
        """;

    assertThat(refusal(source.formatted(head, result)))
        .hasMessageContaining("B022")
        .hasMessageContaining(reason);
  }

  @Test
  void aSubclassCannotCallARunThatWaits() {
    String subclass =
        "class Sub extends Job { Sub(String key) { super(key); } protected Integer run() { return super.run(); } }";

    assertThat(refusal(SOURCE.formatted("sleep(\"a\", NOW);", "") + subclass))
        .hasMessageContaining("Job.run waits, so only Baton may call it");
  }

  @Test
  void classFilesWithoutTheNamesOfVariablesAreRefusedWithTheCure(@TempDir Path folder)
      throws IOException {
    String waiting = "int least = count; await(\"a\", () -> count > least);";
    Path source = Files.writeString(folder.resolve("Job.java"), SOURCE.formatted(waiting, ""));
    String classes = folder.resolve("classes").toString();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    System.getProperty("java.class.path"),
                    "-d",
                    classes,
                    source.toString()))
        .isZero();

    assertThatThrownBy(() -> Compiler.compile(Path.of(classes))).hasMessageContaining("javac -g");
  }

  private static CompileFailed refusal(String source) {
    return catchThrowableOfType(
        CompileFailed.class, () -> Compiler.compile(ApplicationReader.fromSources(source)));
  }
}
