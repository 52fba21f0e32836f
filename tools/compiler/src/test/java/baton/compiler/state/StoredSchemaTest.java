package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.review.upgrade.StoredSchema;
import baton.steps.run.Programs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A review knows what versions before the present one stored, without loading their jars. */
class StoredSchemaTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Item("a").fill(); }
        @Workflow public static String show() { return Entity.get(Item.class, "a").show(); }
        static class Item extends Entity {
          Item(String key) { super(key); }
          %s
        }
      }
      """;

  private static final String NOTHING = "void fill() {} String show() { return \"\"; }";

  private static Deploys opened(String members) {
    Deploys deploys = new Deploys(SOURCE.formatted(members));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys;
  }

  private static String indexOf(String type, String value) {
    return """
        static final Index<%s> ALL = Index.named("all");
        void fill() { ALL.put("k", %s); } String show() { return "" + ALL.find("k").isPresent(); }
        """
        .formatted(type, value);
  }

  @Test
  void aSchemaCoversEveryVersionAndDoesNotGrowWithThem() {
    String members = indexOf("Long", "1L");
    Deploys deploys = opened(members);
    assertThat(deploys.deploy(SOURCE.formatted(members))).isEmpty();
    int size = Programs.load(deploys.jar()).resource(StoredSchema.RESOURCE).length;

    for (int count = 2; count <= 5; count++) {
      assertThat(deploys.deploy(SOURCE.formatted(members + "void m" + count + "() {}"))).isEmpty();
      assertThat(Compatibility.versionsCoveredBy(deploys.jar())).isEqualTo(count);
    }

    assertThat(Programs.load(deploys.jar()).resource(StoredSchema.RESOURCE)).hasSize(size);
  }

  @Test
  void versionsThatHandedOnNoSchemaAreStillComparedOneByOne() {
    Deploys deploys = opened(indexOf("Long", "1L"));
    assertThat(deploys.deploy(SOURCE.formatted(NOTHING))).isEmpty();
    deploys.forget(StoredSchema.RESOURCE);
    assertThat(deploys.deploy(SOURCE.formatted(NOTHING + "void later() {}"))).isEmpty();

    assertThat(deploys.deploy(SOURCE.formatted(indexOf("String", "\"s\""))))
        .singleElement()
        .asString()
        .contains("were Long and are now String");
  }

  /** The second version is deployed twice over, so that the schema must be handed on. */
  @ParameterizedTest(name = "{3}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INDEX(Long, 1L) | NOTHING | INDEX(String, "s") | were Long and are now String
          record R(int n) {} INDEX(R, new R(1)) | @Renamed("shop.Main$Item$R") record Q(int n) {} NOTHING | @Renamed("shop.Main$Item$R") record Q(int n) {} INDEX(Long, 1L) | are now Long
          interface S {} record R() implements S {} INDEX(S, new R()) | interface S {} record R() {} NOTHING | interface S {} record R() {} record T() implements S {} INDEX(S, new T()) | values of the index all
          long fee = 5; void fill() { fee++; } String show() { return "" + fee; } | long fee = 5; void fill() {} String show() { return "" + fee; } | final long fee = 5; void fill() {} String show() { return "" + fee; } | is a constant
          class L {} class M extends L {} L l; void fill() { l = new L(); } String show() { return ""; } | class L {} L l; void fill() { l = new L(); } String show() { return ""; } | class L { String k() { return key(); } } L l; void fill() { l = new L(); } String show() { return l.k(); } | now uses an enclosing object
          record P(int n) {} static final P FREE = new P(0); P p; void fill() { p = FREE; } String show() { return "" + p; } | record P(int n) {} static final P FREE = new P(1); P p; void fill() { p = FREE; } String show() { return "" + p; } | record P(int n) {} static final P FREE = new P(1); P p; void fill() { p = FREE; } String show() { return "" + (p == FREE); } | may compare shop.Main$Item.FREE
          record N(String s) {} Object old; void fill() { old = new N("s"); } String show() { return ""; } | NOTHING | record N(int s) {} void fill() {} String show() { return "" + new N(1); } | cannot read Item/a
          """)
  void whatTheFirstVersionStoredRefusesTheThird(
      String first, String second, String third, String reason) {
    Deploys deploys = opened(expanded(first));
    for (String more : List.of("", "void later() {}")) {
      assertThat(deploys.deploy(SOURCE.formatted(expanded(second) + more), "Main.Item.old"))
          .isEmpty();
    }

    assertThat(String.join("\n", deploys.deploy(SOURCE.formatted(expanded(third)))))
        .contains(reason);
  }

  private static String expanded(String members) {
    return members
        .replace("NOTHING", NOTHING)
        .replaceAll("INDEX\\((\\w+), (.*)\\)", indexOf("$1", "$2"));
  }

  @Test
  void aDroppedFieldMayComeBackWithAnotherTypeAndNoValue() {
    Deploys deploys = opened("long n = 6; " + NOTHING);
    assertThat(deploys.deploy(SOURCE.formatted(NOTHING), "Main.Item.n")).isEmpty();

    assertThat(
            deploys.deploy(
                SOURCE.formatted("String n; void fill() {} String show() { return \"\" + n; }")))
        .isEmpty();

    assertThat(deploys.read("show", "[]")).isEqualTo("null");
  }
}
