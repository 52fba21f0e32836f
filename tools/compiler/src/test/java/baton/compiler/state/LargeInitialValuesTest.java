package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LargeInitialValuesTest {
  private static final String SOURCE =
      """
      public class Main { @Workflow public static void open() { new Shelf("s"); } }
      class Product { %s }
      class Shelf extends Entity {
        List<Product> products = new ArrayList<>();
        Shelf(String key) { super(key); for (int i = 0; i < 10_000; i++) products.add(new Product()); }
      }
      """;

  @Test
  void onlyALargeFieldNeedsASearchAndOnlyAHugeGrowthIsRefused() {
    Deploys deploys = new Deploys(SOURCE.formatted(""));
    deploys.write("open", "[]");
    String small = "Set<String> tags = new HashSet<>();";

    assertThat(deploys.deploy(SOURCE.formatted(small))).isEmpty();
    assertThat(deploys.hasSearched()).isFalse();
    assertThat(deploys.deploy(SOURCE.formatted(small + "long[] sold = new long[365];")))
        .singleElement()
        .asString()
        .contains("Shelf/s", "Product.sold is new");
    assertThat(deploys.deploy(SOURCE.formatted(small + "long[] sold = new long[52];"))).isEmpty();
  }

  @Test
  void aSmallerGrowthMayNotTakeAnEntityPastItsLimit() {
    assertThat(obstaclesWhenNearlyFull("long[] sold = new long[52];"))
        .singleElement()
        .asString()
        .contains("Shelf/s", "Product.sold is new");
  }

  @Test
  void norMayASmallField() {
    assertThat(obstaclesWhenNearlyFull("long[] sold = new long[24];"))
        .singleElement()
        .asString()
        .contains("Shelf/s", "Product.sold is new");
    assertThat(obstaclesWhenNearlyFull("long[] sold = new long[2];")).isEmpty();
    assertThat(obstaclesWhenNearlyFull("long[] sold;")).isEmpty();
  }

  private static List<String> obstaclesWhenNearlyFull(String field) {
    String source = SOURCE.replace("Entity {", "Entity { byte[] photo = new byte[15 << 20];");
    Deploys deploys = new Deploys(source.formatted(""));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys.deploy(source.formatted(field));
  }
}
