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
