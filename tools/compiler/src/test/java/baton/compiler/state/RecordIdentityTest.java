package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.steps.run.Programs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys code that can tell apart the records which an earlier version stored as copies. */
class RecordIdentityTest {
  private static final String SOURCE =
      """
      public class Main {
        static final Line NONE = new Line("none", List.of());
        static final List<Box> BOXES = List.of(new Box(NONE));
        static Cart cart(String key) { return Entity.get(Cart.class, key); }
        @Workflow public static void open() { new Cart("b").last = new Cart("a").last; }
        @Workflow public static void touch() { cart("a").visits++; cart("b").visits++; }
        @Workflow public static String ask() { return cart("a").ask(cart("b")); }
      }
      record Box(Line line) {}
      class Terms {
        final Line line = new Line("terms", List.of());
        final List<Line> more = List.of(new Line("a", List.of()), new Line("b", List.of()));
      }
      class Cart extends Entity {
        int visits;
        Line last = new Line("tea", List.of(1));
        Line none = Main.NONE;
        Box box = Main.BOXES.get(0);
        List<Line> lines = new ArrayList<>(List.of(new Line("tea", List.of(2)), last));
        Cart(String key) { super(key); }
        Line echo(Line line) { return line; }
        String ask(Cart other) { %s }
      }
      %s
      """;
  private static final String RECORD = "record Line(String item, List<Integer> sizes) {}";
  private static final String CLASS =
      """
      class Line {
        String item;
        final List<Integer> sizes;
        Line(String item, List<Integer> sizes) { this.item = item; this.sizes = sizes; }
      }
      """;
  private static final String NOTHING = "return null;";
  private static final String CHANGE = "last.item = \"mate\"; return lines.get(1).item;";
  private static final String ABORT = "stored as copies";

  private static Deploys stored(String source) {
    Deploys deploys = new Deploys(source.formatted(NOTHING, RECORD));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys;
  }

  /** It asks twice, since what a record has lost must outlast its next write. */
  private static void assertAnswers(Deploys deploys, String expected) {
    assertThat(deploys.read("ask", "[]")).contains(expected);
    deploys.write("touch", "[]");
    assertThat(deploys.read("ask", "[]")).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          return "" + (last == lines.get(1));                                   ~ stored as copies
          return "" + (none != Main.NONE);                                      ~ stored as copies
          return "" + (Main.BOXES.get(0) == box);                               ~ stored as copies
          return "" + (last == other.last);                                     ~ stored as copies
          return "" + (other.echo(last) == lines.get(1));                       ~ stored as copies
          return "" + new java.util.concurrent.atomic.AtomicReference<>(none).compareAndSet(Main.NONE, last); ~ stored as copies
          return (last == lines.get(0)) + " " + (last == Main.NONE);            ~ false false
          return (last == other.echo(last)) + " " + (other.last == other.last); ~ true true
          return "" + (last == new Line("tea", List.of(1)));                    ~ false
          Object a = last, b = lines.get(1); return "" + (a == b || a.equals(b)); ~ true
          Object a = last, b = lines.get(1); return "" + (a == b && a instanceof Line); ~ stored as copies
          """)
  void aNewComparisonGivesJavasAnswerOrAborts(String body, String expected) {
    Deploys deploys = stored(SOURCE);

    assertThat(deploys.deploy(SOURCE.formatted(body, RECORD))).isEmpty();
    assertAnswers(deploys, expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"if (this == o) return true; return", "return this == o ||", "return"})
  void aNewEqualsWorksOnCopies(String start) {
    Deploys deploys = stored(SOURCE);
    String equals =
        "{ public boolean equals(Object o) { %s o instanceof Line l && item.equals(l.item); } }";
    String body = "return \"\" + lines.lastIndexOf(last) + none.equals(Main.NONE);";

    assertThat(
            deploys.deploy(SOURCE.formatted(body, RECORD.replace("{}", equals.formatted(start)))))
        .isEmpty();
    assertAnswers(deploys, "1true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          return "" + lines.remove(last);                            ~ stored as copies
          return "" + new HashSet<>(lines).contains(last);           ~ stored as copies
          return "" + new HashSet<>(List.of(none)).contains(Main.NONE); ~ stored as copies
          return "" + new HashSet<>(lines).contains(lines.get(1)) + new HashSet<>(lines).contains(none); ~ truefalse
          """)
  void aSearchForAClassWithoutEqualsGivesJavasAnswerOrAborts(String body, String expected) {
    Deploys deploys = stored(SOURCE);

    assertThat(deploys.deploy(SOURCE.formatted(body, CLASS), "Line.equals", "Box.equals"))
        .isEmpty();
    assertAnswers(deploys, expected);
  }

  @Test
  void theShortcutOfANewLibraryWorksOnCopies(@TempDir Path folder) {
    Deploys deploys = stored(SOURCE);
    String library =
        """
        package lib;
        public class Lib {
          public static boolean equal(Object a, Object b) { return a == b || (a != null && a.equals(b)); }
        }
        """;
    String source =
        "package shop; import baton.*; import java.util.*; "
            + SOURCE.formatted("return \"\" + lib.Lib.equal(last, lines.get(1));", RECORD);

    assertThat(deploys.deploy(() -> LibraryOrdersTest.jarOf(folder, source, library))).isEmpty();
    assertAnswers(deploys, "true");
  }

  /** Each record in it has one place, until a test adds fields or calls. */
  private static String unshared(String fields, String calls) {
    return SOURCE
        .replace("= Main.NONE", "")
        .replace("= Main.BOXES.get(0)", "")
        .replace("last));", "new Line(\"jam\", List.of(3))));" + fields)
        .replaceAll("List.of\\((\\d)\\)", "List.of($1, key().hashCode())")
        .replace(
            "new Cart(\"b\").last = new Cart(\"a\").last;",
            "new Cart(\"a\"); new Cart(\"b\");" + calls);
  }

  @Test
  void aRecordThatHasOnePlaceMayBecomeAClassThatChanges() {
    String source = unshared("", "");
    Deploys deploys = stored(source);

    assertThat(deploys.deploy(source.formatted(CHANGE, CLASS))).isEmpty();
    assertAnswers(deploys, "jam");
  }

  /** What is stored does not tell two equal records from two copies of one. */
  @Test
  void oneThatEqualsAnotherEntitysNeedsConsentAndThenGivesJavasAnswer() {
    String source = unshared("", "").replace(", key().hashCode()", "");
    Deploys deploys = stored(source);

    assertNeedsConsent(deploys, source.formatted(CHANGE, CLASS));
    assertThat(deploys.deploy(source.formatted(CHANGE, CLASS), "Line.objectIdentity")).isEmpty();
    assertAnswers(deploys, "jam");
  }

  private static void assertNeedsConsent(Deploys deploys, String source) {
    assertThat(deploys.deploy(source))
        .first()
        .asString()
        .containsPattern("Cart/[ab]\\b")
        .contains("--drop Line.objectIdentity");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Line again = last;", "Box boxed = new Box(last);", "Line constant = Main.NONE;"})
  void oneThatMayHaveTwoMayNot(String fields) {
    String source = unshared(fields, "");

    assertNeedsConsent(stored(source), source.formatted(CHANGE, CLASS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          return "" + (terms.line == other.terms.line) + (terms.line == other.terms.more.get(0)); ~ truefalse
          return other.terms.more.get(0).item + other.terms.more.get(1).item; ~ ab
          terms.line.item = "mate"; return ""; ~ a change to a shared Line
          """)
  void oneInsideASharedObjectIsSharedToo(String body, String expected) {
    String sharing = "cart(\"a\").terms = new Terms(); cart(\"b\").terms = cart(\"a\").terms;";
    Deploys deploys = stored(unshared("Terms terms;", sharing));

    assertThat(deploys.deploy(unshared("Terms terms;", "").formatted(body, CLASS))).isEmpty();
    assertAnswers(deploys, expected);
  }

  @Test
  void norInTwoStepsOrThroughANewField() {
    Deploys deploys = stored(SOURCE);
    String withNotes =
        CLASS.replace("String item;", "String item; List<String> notes = new ArrayList<>();");

    assertThat(deploys.deploy(SOURCE.formatted(NOTHING, CLASS))).isEmpty();
    assertNeedsConsent(deploys, unshared("", "").formatted(CHANGE, CLASS));
    assertNeedsConsent(deploys, unshared("", "").formatted(NOTHING, withNotes));
  }

  @Test
  void withConsentEachCopyIsAnObjectOfItsOwn() {
    Deploys deploys = stored(SOURCE);
    String comparing = SOURCE.formatted("return \"\" + (last == lines.get(1));", CLASS);

    assertThat(deploys.deploy(comparing)).isEmpty();
    assertThat(deploys.lastReview().changes()).anyMatch(change -> change.contains(ABORT));
    assertAnswers(deploys, ABORT);
    assertThat(deploys.deploy(unshared("", "").formatted(CHANGE, CLASS), "Line.objectIdentity"))
        .isEmpty();
    assertThat(deploys.read("ask", "[]")).isEqualTo("tea");
    assertThat(deploys.deploy(comparing)).isEmpty();
    assertAnswers(deploys, "false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConstantThatDiffersFromItsStoredCopiesMayNotBeCompared(boolean isEditedFirst) {
    Deploys deploys = stored(SOURCE);
    String edited = SOURCE.replace("\"none\"", "\"nil\"");
    if (isEditedFirst) {
      assertThat(deploys.deploy(edited.formatted("return \"\" + (none == last);", RECORD)))
          .isEmpty();
    }
    String comparing = edited.formatted("return \"\" + (none == Main.NONE);", RECORD);

    assertThat(deploys.deploy(comparing))
        .first()
        .asString()
        .contains("Main.NONE", "--drop Line.objectIdentity");
    assertThat(deploys.deploy(comparing, "Line.objectIdentity")).isEmpty();
  }

  @Test
  void norMayOneWhoseNewComponentIsEmptyInTheCopies() {
    Deploys deploys = stored(SOURCE);
    String record =
        "record Line(String item, List<Integer> sizes, int rank) { @Migration(2) Line(String item, List<Integer> sizes) { this(item, sizes, %d); } }";
    String body = "return \"\" + (none == Main.NONE);";

    assertThat(deploys.deploy(SOURCE.formatted(body, record.formatted(1))))
        .singleElement()
        .asString()
        .contains("Main.NONE");
    assertThat(deploys.deploy(SOURCE.formatted(body, record.formatted(0)))).isEmpty();
    assertAnswers(deploys, ABORT);
  }

  /** Had the two entities shared an object of the class, the change would abort. */
  @Test
  void aRecordThatTwoEntitiesMayHoldNeedsConsentToChange() {
    Deploys deploys = stored(unshared("", "cart(\"b\").last = cart(\"a\").last;"));
    String source =
        unshared("", "").formatted("last.item = \"mate\"; return other.last.item;", CLASS);

    assertNeedsConsent(deploys, source);
    assertThat(deploys.deploy(source, "Line.objectIdentity")).isEmpty();
    assertThat(deploys.read("ask", "[]")).isEqualTo("tea");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return \"\" + (none == List.of(Main.NONE).get(0));",
        "return \"\" + (none == new Line[] {Main.NONE}[0]);",
        "return \"\" + (box == Main.BOXES.get(0));",
        "return is(Main.NONE); } String is(Line line) { return \"\" + (none == line);"
      })
  void anEditedConstantMayNotBeComparedByWayOfOtherCode(String body) {
    Deploys deploys = stored(SOURCE);

    assertThat(deploys.deploy(SOURCE.replace("\"none\"", "\"nil\"").formatted(body, RECORD)))
        .first()
        .asString()
        .contains(".objectIdentity");
    assertThat(deploys.deploy(SOURCE.formatted(body, RECORD))).isEmpty();
    assertAnswers(deploys, ABORT);
  }

  @Test
  void aComparisonThatTheRunningCodeHasDoesNotStopAnotherEdit() {
    Deploys deploys = stored(SOURCE);
    byte[] first = deploys.jar();
    String comparing = comparingWithAChangedConstant();
    deploys.force(comparing);
    assertThat(deploys.deploy(comparing.replace("visits++", "visits--"))).isEmpty();

    assertThat(Compatibility.checkEarlier(Programs.load(first), Programs.load(deploys.jar())))
        .isEmpty();
  }

  @Test
  void aComparisonThat030AcceptedDoesNotStopTheFirstDeployAfterAnUpgrade() {
    Deploys deploys = stored(SOURCE);
    byte[] first = deploys.jar();
    String comparing = comparingWithAChangedConstant();
    deploys.force(comparing);
    deploys.backdate();

    assertThat(deploys.deploy(comparing)).isEmpty();
    assertThat(Compatibility.checkEarlier(Programs.load(first), Programs.load(deploys.jar())))
        .isEmpty();
  }

  private static String comparingWithAChangedConstant() {
    return SOURCE
        .replace("\"none\"", "\"nil\"")
        .formatted("return \"\" + (none == Main.NONE);", RECORD);
  }
}
