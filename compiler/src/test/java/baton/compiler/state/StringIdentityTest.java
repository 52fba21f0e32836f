package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StringIdentityTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          public class Main {
            static String copy(String text) { return new String(text); }
            @Workflow public static List<Boolean> made(String text) {
              String copy = new String(text);
              String joined = text + "";
              return List.of(text == new String(text), copy == text, joined == "tea", joined != copy,
                  List.of(text).getFirst() == text + "");
            }
            @Workflow public static List<Boolean> same(String text) {
              String copy = new String(text);
              String either = text.isEmpty() ? text : copy;
              return List.of(either == copy, List.of(copy).getFirst() == copy, copy.intern() == "tea");
            }
            @Workflow public static String caught(String text) {
              RuntimeException thrown = new IllegalStateException(text);
              try { throw thrown; } catch (RuntimeException e) { return text + (e == thrown); }
            }
            @Workflow public static boolean madeElsewhere(String text) { return copy(text) == text; }
          }
          """);

  @Test
  void aStringThatTheMethodHasMadeIsNoOther() {
    assertThat(run("made")).isEqualTo("[false,false,false,true,false]");
    assertThat(run("same")).isEqualTo("[true,true,true]");
  }

  @Test
  void aCaughtExceptionIsItselfInAMethodThatMakesAString() {
    assertThat(run("caught")).isEqualTo("\"teatrue\"");
  }

  /** This is in the README's known issues. */
  @Test
  void knownIssueEqualStringsAreTheSameIfAnotherMethodHasMadeOne() {
    assertThatThrownBy(() -> assertThat(run("madeElsewhere")).isNotEqualTo("true"))
        .isInstanceOf(AssertionError.class);
  }

  private static String run(String workflow) {
    return new OneWorker(PROGRAM, Map.of()).run(workflow, "[\"tea\"]");
  }
}
