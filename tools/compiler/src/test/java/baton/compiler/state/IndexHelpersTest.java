package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys over an index whose name a generic helper computes. */
class IndexHelpersTest {
  private static final String SOURCE =
      """
      public class Main {
        static <V> Index<V> index(String shop, String name) { return %1$s; }
        static <V> Index<V> prefixed(String name) { return Index.named("app-" + name); }
        @Workflow public static void put(String shop) {
          Main.<%2$s>index(shop, "%3$s").put(1, %2$s.valueOf(5));
          Main.<String>index(shop, "names").put(1, "n");
        }
        @Workflow public static long get(String shop) { return Main.<%2$s>index(shop, "%3$s").find(1).get(); }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "numbered(\"totals\", «1¦2»)",
        "by(Kind.«OLD¦NEW»)",
        "by(«Long¦String».class)",
        "trimmed(\"«totals¦sums»\")",
        "formatted(\"totals\")",
        "«OLD¦NEW».in(\"eu\")"
      })
  void anyOtherConstantMakesAnotherName(String index) {
    String source =
        """
        public class Main {
          enum Kind { OLD, NEW }
          record Table(String name) { <V> Index<V> in(String region) { return Index.named(name + region); } }
          static final Table OLD = new Table("old"), NEW = new Table("new");
          static <V> Index<V> numbered(String name, int version) { return Index.named(name + version); }
          static <V> Index<V> by(Kind kind) { return Index.named("by-" + kind); }
          static <V> Index<V> by(Class<?> type) { return Index.named("by-" + type.getSimpleName()); }
          static <V> Index<V> trimmed(String name) { return Index.named("app-" + name.trim()); }
          static <V> Index<V> formatted(String name) { return Index.named("%s-v«1¦2»".formatted(name)); }
          @Workflow public static void put() {
            Index<TYPE> index = INDEX;
            index.put(1, TYPE.valueOf(5));
            TYPE found = index.find(1).get();
          }
        }
        """
            .replace("INDEX", index);
    String old = source.replaceAll(EditMatrix.EDIT, "$1");
    Deploys deploys = new Deploys(old.replace("TYPE", "Long"));
    assertThat(deploys.write("put", "[]")).isEqualTo("null");

    assertThat(deploys.deploy(old.replace("TYPE", "String")))
        .singleElement()
        .asString()
        .contains("were Long and are now String");
    assertThat(deploys.deploy(source.replaceAll(EditMatrix.EDIT, "$2").replace("TYPE", "String")))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Index.named(name.trim())",
        "Index.named(shop + '-' + name)",
        "Index.<V>named(name).of(shop)",
        "Index.named(\"%s-%s\".formatted(shop, name))",
        "prefixed(name)"
      })
  void itKeepsItsTypeUnlessItGetsAnotherName(String index) {
    Deploys deploys = new Deploys(SOURCE.formatted(index, "Integer", "counts"));
    assertThat(deploys.write("put", "[\"s\"]")).isEqualTo("null");

    assertThat(deploys.deploy(SOURCE.formatted(index, "Long", "counts")))
        .singleElement()
        .asString()
        .contains("counts", "were Integer and are now Long");
    assertThat(deploys.deploy(SOURCE.formatted(index, "Long", "totals"))).isEmpty();
  }
}
