package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stored object has in the new field {@code f}, by the constructor that assigns it. */
class ConstructorAssignmentsTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Box("a"); }
        @Workflow public static String show() { return Entity.get(Box.class, "a").show(); }
      }
      class Box extends Entity {
        int usual = 2;
        Quota quota = new Quota("7");
        Box(String key) { super(key); }
        String show() { return "" + quota«¦.f»; }
        class Quota {
          int n;
          «¦Object f; void reset() { f = 2; } void set(Object to) { f = to; } void clear() { f = null; } void init(String s) { n = parse(s); f = new ArrayList<>(); } void restart() { reset(); } void open(String s) { n = parse(s); set(new ArrayList<>()); } void take(String s, Object to) { n = parse(s); set(to); } void wipe() { set(null); } void again(int left) { if (left > 0) again(left - 1); else fill(); } void bump() { f = "" + f; } void add(String s) { bump(); } static void prepare(Quota made) { made.f = 2; } void fill() { if (f == null) f = 2; }»
          Quota(String s) { «¦BODY» }
          public String toString() { return "" + usual; }
          static int parse(String s) { return Integer.parseInt(s); }
        }
      }
      """;

  private final Deploys deploys =
      new Deploys(OneWorker.jarOf(SOURCE.replaceAll(EditMatrix.EDIT, "$1")));

  private List<String> deploy(String body) {
    deploys.write("open", "[]");
    return deploys.deploy(
        () -> OneWorker.jarOf(SOURCE.replaceAll(EditMatrix.EDIT, "$2").replace("BODY", body)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { try { n = parse(s); } finally { f = 2; } } catch (RuntimeException e) { n = -1; }",
        "try { f = 2; n = parse(s); } catch (RuntimeException e) { f = 3; }",
        "try { int k = 2; f = k; n = parse(s); } catch (RuntimeException e) {}",
        "try { n = parse(s); int k = 2; f = k; } catch (RuntimeException e) { throw e; }",
        "if (s != null) { int[] k = {1}; k[0]++; f = k[0]; } else throw new IllegalStateException();",
        "for (int i = 0; i < 3; i++) f = i;"
      })
  void aValueThatNoParameterDecidesIsGivenToStoredObjects(String body) {
    assertThat(deploy(body)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("2");
  }

  @Test
  void knownIssueAValueThatAStaticMethodGivesIsSkipped() {
    List<String> obstacles = deploy("prepare(this);");

    assertThatThrownBy(() -> assertThat(obstacles).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void anObjectThatMeetsAParameterOnlyLaterIsGivenAsItWasUntilThen() {
    assertThat(
            deploy("var all = new ArrayList<Object>(); f = all; all.add(2); n = all.indexOf(s);"))
        .isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("[2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (s.isEmpty()) f = new java.math.BigDecimal(0.1); else f = new java.math.BigDecimal(\"0.1\");",
        "if (s.isEmpty()) f = String.valueOf('a'); else f = String.valueOf(97);",
        "if (s.isEmpty()) return; f = 2;",
        "n = parse(s); if (n > 0) f = 2;",
        "try { int k = parse(s); f = k; } catch (RuntimeException e) { f = 3; }",
        "try { int k = 1; if (s.isEmpty()) k = 2; f = k; } catch (RuntimeException e) {}",
        "try { n = parse(s); } catch (RuntimeException e) { f = 3; }",
        "set(s);",
        "fill();",
        "set(null);",
        "wipe();",
        "take(\"1\", s);",
        "take(s, null);",
        "take(s, new StringBuilder(s));",
        "if (s.isEmpty()) set(1); else set(2);",
        "again(2);",
        "add(s);",
        "clear();"
      })
  void aFieldThatIsOptionalOrMadeOfAParameterStaysEmpty(String body) {
    assertThat(deploy(body)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { s.length(); f = 2; } catch (RuntimeException e) {}",
        "try { n = parse(s); f = 2; } catch (RuntimeException e) { f = 3; }",
        "int k = 2; try { n = parse(s); } catch (RuntimeException e) { k = 3; } f = k;",
        "try { int[] k = {1}; f = k; n = parse(s); k[0]++; } catch (RuntimeException e) {}",
        "reset();",
        "set(2);",
        "init(s);",
        "restart();",
        "open(s);",
        "take(s, 2);",
        "f = usual;"
      })
  void anyOtherIsRefused(String body) {
    assertThat(deploy(body)).singleElement().asString().contains("--leave-empty", "Quota.f");
  }
}
