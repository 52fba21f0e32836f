package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What javac decides by its target release, such as an inner class's field for its outer object.
 */
class InnerClassesTest {
  private static final String SOURCE =
      """
      public class Main {
        @Workflow public static void open() { new Bill("b"); }
        @Workflow public static String show() { return Entity.get(Bill.class, "b").show(); }
      }
      enum Tier { FREE, PRO }
      class Tax { long rate = 3; class Share { long total() { return 7; } } }
      class Bill extends Entity {
        class Line { long cents = 300; long total() { return cents; } }
        long copies = 2;
        Line line = new Line();
        Tax.Share share = new Tax().new Share();
        Set<Tier> ranked = new TreeSet<>(Comparator.comparing(tier -> switch (tier) { case PRO -> 0; case FREE -> 1; }));
        Set<Tier> named = new TreeSet<>(new Comparator<Comparable<?>>() {
          public int compare(Comparable<?> a, Comparable<?> b) { return a.toString().compareTo(b.toString()); }
        });
        Bill(String key) { super(key); ranked.addAll(List.of(Tier.values())); named.addAll(ranked); }
        String show() { copies += 0; return line.total() + " " + share.total() + ranked + named; }
      }
      """;

  @ParameterizedTest
  @CsvSource({"17, 25", "25, 17", "21, 25", "17, 21"})
  void uneditedSourcesMayBeCompiledForAnotherRelease(
      String first, String second, @TempDir Path folder) throws IOException {
    Deploys deploys = new Deploys(jarFor(first, folder));
    deploys.write("open", "[]");
    byte[] next = jarFor(second, folder);

    assertThat(deploys.deploy(() -> next)).isEmpty();

    assertThat(deploys.lastReview().warnings()).isEmpty();
    assertThat(deploys.write("show", "[]")).isEqualTo("300 7[PRO, FREE][FREE, PRO]");
  }

  @Test
  void anInnerClassMayBeginAndStopUsingItsEntity() {
    String using = SOURCE.replace("return cents;", "return cents * copies;");
    Deploys deploys = new Deploys(SOURCE);
    deploys.write("open", "[]");

    for (String source : new String[] {using, SOURCE, using}) {
      assertThat(deploys.deploy(source)).isEmpty();
      assertThat(deploys.write("show", "[]")).startsWith(source.equals(using) ? "600" : "300");
    }
  }

  @Test
  void anOuterObjectThatSomeVersionDidNotStoreCannotBeUsed(@TempDir Path folder)
      throws IOException {
    String using = SOURCE.replace("return 7;", "return rate;");
    Deploys deploys = new Deploys(SOURCE);
    deploys.write("open", "[]");
    assertThat(deploys.deploy(using)).singleElement().asString().contains("enclosing object");

    byte[] withTheField = jarFor("17", folder);
    assertThat(deploys.deploy(() -> withTheField)).isEmpty();

    assertThat(deploys.deploy(using)).singleElement().asString().contains("enclosing object");
  }

  /**
   * In docs/known-issues.md. Its objects were stored without their entity, as all were in 0.3.0.
   */
  @Test
  void knownIssueAnInnerClassWithASuperclassCannotBeginToUseItsEntity() {
    String source = SOURCE.replace("class Line {", "static class Row {} class Line extends Row {");
    Deploys deploys = new Deploys(source);
    assertThat(deploys.write("open", "[]")).isEqualTo("null");

    List<String> obstacles =
        deploys.deploy(source.replace("return cents;", "return cents * copies;"));

    assertThatThrownBy(() -> assertThat(obstacles).isEmpty())
        .hasMessageContaining("enclosing object");
  }

  private static byte[] jarFor(String release, Path folder) throws IOException {
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            "package shop; import baton.*; import java.util.*;" + SOURCE);
    Path classes = folder.resolve(release);
    String[] options = {
      "-g",
      "-parameters",
      "-proc:none",
      "--release",
      release,
      "-d",
      classes.toString(),
      source.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
    return Compiler.compile(classes);
  }

  @Test
  void anInnerObjectThatDoesNotUseItsDeletableMayBeStoredElsewhere() {
    Deploys deploys =
        new Deploys(
            """
            public class Main { @Workflow public static void buy() { new Order("o", new Cart("c").line()); } }
            class Cart extends Entity implements Deletable { class Line {} Cart(String key) { super(key); } Line line() { return new Line(); } }
            class Order extends Entity { Cart.Line line; Order(String key, Cart.Line line) { super(key); this.line = line; } }
            """);

    assertThat(deploys.write("buy", "[]")).isEqualTo("null");
  }

  /** It uses neither entity, so the first deploy should be accepted too. */
  @Test
  void knownIssueAnInnerClassCanMoveToAnotherEntityOnlyAsAStaticOne() {
    String source =
        """
        public class Main { @Workflow public static void open() { new Cart("c").line = «new Cart("d")¦new Order("o")».line(); } }
        class Cart extends Entity { Object line; Cart(String key) { super(key); } «class Line {} Object line() { return new Line(); }¦» }
        class Order extends Entity { Order(String key) { super(key); } «¦@Renamed("shop.Cart$Line") class Line {} Object line() { return new Line(); }» }
        """;
    Deploys deploys = new Deploys(source.replaceAll(EditMatrix.EDIT, "$1"));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    String moved = source.replaceAll(EditMatrix.EDIT, "$2");

    assertThat(deploys.deploy(moved)).anyMatch(obstacle -> obstacle.contains("this$0"));
    assertThat(deploys.deploy(moved.replace("class Line", "static class Line"))).isEmpty();
  }

  @Test
  void anEntityWithAStoredInnerObjectMayBecomeDeletable() {
    Deploys deploys = new Deploys(SOURCE);
    deploys.write("open", "[]");
    String deletable = SOURCE.replace("Entity {", "Entity implements Deletable {");

    assertThat(deploys.deploy(deletable)).isEmpty();
    assertThat(deploys.deploy(deletable.replace("return 7", "return 8"))).isEmpty();
    assertThat(deploys.write("show", "[]")).startsWith("300 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bill", "List.of(bill.line, bill)", "List.of(bill, bill.line)"})
  void butNotWhileAnotherEntityRefersToIt(String held) {
    String source =
        SOURCE.replace(
                "new Bill(\"b\");", "Bill bill = new Bill(\"b\"); new File(\"f\", " + held + ");")
            + "class File extends Entity{ Object held; File(String key, Object held) { super(key); this.held = held; } }";
    Deploys deploys = new Deploys(source);
    assertThat(deploys.write("open", "[]")).isEqualTo("null");

    assertThat(
            deploys.deploy(
                source.replace("Bill extends Entity", "Bill extends Entity implements Deletable")))
        .singleElement()
        .asString()
        .contains("Deletable");
  }
}
