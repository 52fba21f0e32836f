package baton.compiler.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each change goes through a list's element, where no analysis follows it. */
class InitialiserTrialTest {
  private static final String SOURCE =
      """
      import java.util.*;
      import java.util.concurrent.atomic.AtomicInteger;
      public class Main {
        static class Note { int count; }
        static class Names extends ArrayList<String> {}
        enum Side { BUY; final List<Note> notes = List.of(new Note()); }
        static final Map<String, List<String>> TABLE = Map.of("a", new ArrayList<>());
        static final List<int[]> SIZES = List.of(new int[1]);
        static final List<Note> NOTES = List.of(new Note());
        static final List<Names> NAMES = List.of(new Names());
        static final AtomicInteger SERIALS = new AtomicInteger();
        static final int FIRST = SERIALS.get();
        static class Plugin {
          static { CHANGE; }
          static void use() {}
        }
        enum Colour {
          RED, GREEN;
          private static class Index { static final List<List<Colour>> ALL = List.of(new ArrayList<>()); }
          Colour() { Index.ALL.getFirst().add(this); }
          static int count() { return Index.ALL.getFirst().size(); }
        }
        @baton.Workflow public static String run() {
          String before = "" + TABLE + SIZES.getFirst()[0] + NOTES.getFirst().count + NAMES
              + Side.BUY.notes.getFirst().count + Colour.count();
          Plugin.use();
          return before;
        }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Main.TABLE    | TABLE.values().stream().forEach(names -> names.add("plugin"))
          Main.SIZES    | SIZES.stream().forEach(sizes -> sizes[0]++)
          Main.NOTES    | NOTES.stream().forEach(note -> note.count++)
          Main.NAMES    | NAMES.stream().forEach(names -> names.add("plugin"))
          Main.Side.BUY | Side.BUY.notes.stream().forEach(note -> note.count++)
          Main.SERIALS  | Optional.of(SERIALS).get().incrementAndGet()
          """)
  void aChangeThatCannotBeTracedIsSeen(String field, String change) {
    assertThatThrownBy(() -> compile(change))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining("Main.java:14: error[B018]: " + field + " is changed by");
  }

  @Test
  void readingAnothersStaticsAndFillingAPrivateIndexAreAllowed() {
    assertThatCode(() -> compile("new HashMap<>(TABLE).put(NAMES.toString(), TABLE.get(\"a\"))"))
        .doesNotThrowAnyException();
  }

  private static void compile(String change) {
    Compiler.compile(ApplicationReader.fromSources(SOURCE.replace("CHANGE", change)));
  }
}
