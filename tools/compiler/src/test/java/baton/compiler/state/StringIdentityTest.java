package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.compiler.diagnostics.CompileFailed;
import baton.steps.run.Programs;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StringIdentityTest {
  private static final String SOURCE =
      """
      import java.util.function.Supplier;
      public class Main {
        record Pair<T>(T left, T right) {}
        static class Name {
          final %1$s text;
          Name(%1$s text) { this.text = text; }
          Name withText(%1$s text) { return this.text == text ? this : new Name(text); }
        }
        static class Order extends Entity { %1$s state = "tea"; Order(String key) { super(key); } }
        static boolean test(%1$s a, %1$s b) { %2$s }
        @Workflow public static boolean run(String a, String b) { return test(a, b); }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return a == b;",
        "return !(a != b);",
        "return a != null && a == b;",
        "return a == \"tea\";",
        "return new Order(\"o\").state == b;",
        "return List.of(a).stream().anyMatch(each -> each == b);",
        "if (a == b) return true; if (a.equals(b)) return false; return false;",
        "return a == b || \"milk\".equals(a);",
        "return a == b && a.equals(b);",
        "class Audit { int n; boolean equal(Object x, Object y) { return ++n < 0; } } var audit = new Audit(); return a == b || audit.equal(a, b);",
        "long n = 0; if (a == b) n = 1; else if (a.equals(b)) n = 2; return n == 1;"
      })
  void aTestThatTellsEqualStringsApartIsRefusedOrAborts(String body) {
    assertThatThrownBy(() -> compile("String", body))
        .isInstanceOf(CompileFailed.class)
        .hasMessageContaining("B023");

    OneWorker hidden = compile("Object", body);
    assertThat(hidden.run("run", "[\"tea\", \"tea\"]")).contains("baton.Unsupported", "Use equals");
    assertThat(hidden.run("run", "[\"ale\", \"gin\"]")).isEqualTo("false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return a == b || a.equals(b);",
        "return a == b || (a != null && b != null && b.equals(a));",
        "return !(a != b && !Objects.equals(a, b));",
        "return a == null ? b == null : a.equals(b);",
        "if (a == null || b == null) return a == b; return a.equals(b);",
        "if (a == b) return true; if (a == null || a.getClass() != b.getClass()) return false; return a.equals(b);",
        "if (a == b) return true; return (Object) b instanceof String text && text.equals(a);",
        "return (a == b ? 0 : a == null ? -1 : a.toString().compareTo(b.toString())) == 0;",
        "if (a == b || (Object) a instanceof String text && text.equals(b)) return List.of().isEmpty(); return false;",
        "var pair = new Pair<>(a, b); return pair.left() == pair.right() || pair.left().equals(pair.right());",
        "Object[] all = {a}; Object k; int i = 0; return (k = all[i]) == b || b.equals(k);",
        "Order order = new Order(\"\" + b); return order.state == b || order.state.equals(b);",
        "return new Name(a).withText(b).text.equals(a);",
        "return new java.util.concurrent.atomic.AtomicReference<Object>(a).compareAndSet(b, null);"
      })
  void aShortcutOrATestForNullWorks(String body) {
    for (String type : new String[] {"String", "Object"}) {
      OneWorker worker = compile(type, body);

      assertThat(worker.run("run", "[\"tea\", \"tea\"]")).isEqualTo("true");
      assertThat(worker.run("run", "[\"tea\", \"gin\"]")).isEqualTo("false");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"() -> a == b", "new Supplier<>() { public Boolean get() { return a == b; } }"})
  void codeThatMayBeStoredCompilesAndAborts(String function) {
    OneWorker worker =
        compile("String", "Supplier<Boolean> same = " + function + "; return same.get();");

    assertThat(worker.run("run", "[\"tea\", \"tea\"]")).contains("baton.Unsupported");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cents--; return this;", "return new Purse(owner, cents - 1);"})
  void aMethodIsNotTakenForAWitherByItsName(String otherwise) {
    String body =
        """
        class Purse {
          String owner;
          int cents;
          Purse(String owner, int cents) { this.owner = owner; this.cents = cents; }
          Purse withdraw(String by) { if (by == owner) return this; %s }
        }
        return new Purse("tea", 5).withdraw("" + a).cents == 5;
        """;

    assertThatThrownBy(() -> compile("String", body.formatted(otherwise)))
        .hasMessageContaining("B023");
  }

  @Test
  void classesThatAnEarlierBatonAcceptedCompileAndAbort() {
    String source = "package shop; import baton.*; " + SOURCE.formatted("String", "return a == b;");
    Compiler.Result result =
        Compiler.recompileAloud(
            () -> ApplicationReader.fromSources(Map.of("shop/Main.java", source)),
            new PrintStream(OutputStream.nullOutputStream()));

    assertThat(result.warnings()).singleElement().asString().contains("B023");
    assertThat(
            new OneWorker(Programs.load(result.jar()), Map.of()).run("run", "[\"tea\", \"tea\"]"))
        .contains("baton.Unsupported");
  }

  @Test
  void aCaughtExceptionIsItselfInAMethodThatMakesAString() {
    String body =
        "var thrown = new IllegalStateException(a + b);"
            + " try { throw thrown; } catch (RuntimeException e) { return e == thrown; }";

    assertThat(compile("String", body).run("run", "[\"tea\", \"tea\"]")).isEqualTo("true");
  }

  /**
   * A stated limit. Java gives true where the literal was stored, and false where an equal string
   * was.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"state.compareAndSet(\"idle\", \"busy\")", "name.withText(\"idle\") == name"})
  void aStoredLiteralAndAnEqualStringAreTheSameBytesAndCountAsOne(String test) {
    String source =
        """
        public class Main extends Entity {
          static class Name {
            final String text;
            Name(String text) { this.text = text; }
            Name withText(String text) { return this.text == text ? this : new Name(text); }
          }
          final java.util.concurrent.atomic.AtomicReference<String> state;
          final Name name;
          Main(String key, String text) {
            super(key);
            state = new java.util.concurrent.atomic.AtomicReference<>(text);
            name = new Name(text);
          }
          boolean isLiteral() { return %s; }
          @Workflow public static void open(boolean isNew) { new Main("m", isNew ? new String("idle") : "idle"); }
          @Workflow public static boolean test() { return Entity.get(Main.class, "m").isLiteral(); }
        }
        """
            .formatted(test);
    Deploys literal = new Deploys(source);
    literal.write("open", "[false]");
    Deploys copy = new Deploys(source);
    copy.write("open", "[true]");
    assertThat(copy.purged("Main", "m")).isEqualTo(literal.purged("Main", "m"));
    assertThat(literal.read("test", "[]")).isEqualTo("true");
    assertThat(copy.read("test", "[]")).isEqualTo("true");
  }

  private static OneWorker compile(String type, String body) {
    return new OneWorker(OneWorker.compile(SOURCE.formatted(type, body)), Map.of());
  }
}
