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
            static String kept(List<String> all, String text) { String copy = copy(text); all.add(copy); return copy; }
            static boolean same(String one, String other) { return one == other; }
            @Workflow public static List<Boolean> madeElsewhere(String text) {
              List<String> all = new ArrayList<>(List.of(text));
              String copy = copy(text);
              return List.of(copy(text) == text, copy.isEmpty() || all.getFirst() == copy, kept(all, text) == all.getLast());
            }
            @Workflow public static String swapped(String text) {
              var held = new java.util.concurrent.atomic.AtomicReference<>(text);
              String copy = copy(text);
              return held.compareAndSet(new String(text), "a") + " " + held.compareAndExchange(text + "", "b")
                  + " " + held.compareAndSet(text, copy) + " " + held.compareAndSet(copy, "c");
            }
            @Workflow public static boolean comparedElsewhere(String text) { return same(copy(text), text); }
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

  @Test
  void norIsOneThatACalleeHasMadeUnlessItWasKept() {
    assertThat(run("madeElsewhere")).isEqualTo("[false,false,true]");
  }

  @Test
  void compareAndSetDoesNotTakeANewStringForAnEqualOne() {
    assertThat(run("swapped")).isEqualTo("\"false tea true true\"");
  }

  @Test
  void anotherEntitysFieldMayBeComparedInAMethodThatMakesAString() {
    Program program =
        OneWorker.compile(
            """
            public class Main {
              static class Order extends Entity { String state = "PAID"; Order(String key) { super(key); } }
              @Workflow public static String isPaid(String key) { return key + (new Order(key).state == "PAID"); }
            }
            """);

    assertThat(new OneWorker(program, Map.of()).run("isPaid", "[\"a\"]")).isEqualTo("\"atrue\"");
  }

  /** This is in the README's known issues. */
  @Test
  void knownIssueEqualStringsAreTheSameOnceTheNewOneHasBeenPassedOn() {
    assertThatThrownBy(() -> assertThat(run("comparedElsewhere")).isNotEqualTo("true"))
        .isInstanceOf(AssertionError.class);
  }

  private static String run(String workflow) {
    return new OneWorker(PROGRAM, Map.of()).run(workflow, "[\"tea\"]");
  }
}
