package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a deploy does to the entries that earlier versions left in an index. */
class IndexDeploysTest {
  private static final String NOTE = "record Note(int number, String text) {}";
  private static final String WRITES =
      """
      @Workflow public static void fill() {
        for (int i = 0; i < 200; i++) NOTES.put(i, new Note(i, "n"));
      }
      @Workflow public static int empty() { return NOTES.all().take(1_000).size(); }
      """;

  private final Deploys deploys = new Deploys(without(""));

  @BeforeEach
  void startUsingAnIndex() {
    deploys.write("touch", "[]");
    assertThat(deploys.deploy(with("Note", WRITES, NOTE))).isEmpty();
    deploys.write("fill", "[]");
  }

  @Test
  void entriesOutliveVersionsThatUseNoIndex() {
    assertThat(deploys.deploy(without(NOTE))).isEmpty();
    assertThat(deploys.deploy(without("record Note(long number, String text, int more) {}")))
        .isEmpty();
    assertThat(
            deploys.deploy(with("Note", "", "record Note(long number, String text, int more) {}")))
        .isEmpty();

    assertThat(deploys.read("last", "[]")).isEqualTo("[Note[number=199, text=n, more=0]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          NOTES.between(7, 8)               ¦ ((Index.Range<?>) held).page(null, 5) ¦ number=7
          NOTES.between(7, 8).page(null, 5) ¦ held                                  ¦ number=7
          NOTES.of("group")                 ¦ held                                  ¦ group
          """)
  void soDoesAHandleThatIsStoredAsAnObject(String handle, String use, String expected) {
    String box =
        NOTE
            + """
            class Box extends Entity {
              Object held;
              Box(String key) { super(key); }
            }
            """;
    String workflows =
        """
        @Workflow public static void hold() { new Box("b").held = %s; }
        @Workflow public static String use() {
          Object held = Entity.get(Box.class, "b").held;
          return "" + %s;
        }
        """
            .formatted(handle, use);
    assertThat(deploys.deploy(with("Note", workflows, box))).isEmpty();
    assertThat(deploys.write("hold", "[]")).isEqualTo("null");

    assertThat(deploys.deploy(without(box))).isEmpty();

    assertThat(deploys.deploy(with("Note", workflows, box))).isEmpty();
    assertThat(deploys.read("use", "[]")).contains(expected);
  }

  @Test
  void theValuesOfAnIndexThatComesBackInAMethodHaveTheirMethods() {
    String reading =
        "@Workflow public static String text() { return Index.<Note>named(\"notes\").find(7).get().text(); }";
    assertThat(deploys.deploy(without(NOTE))).isEmpty();
    assertThat(deploys.deploy(program(reading, NOTE))).isEmpty();

    assertThat(deploys.read("text", "[]")).isEqualTo("n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          Note   ¦ record Note(String number, String text) {} ¦ The type of Note.number was int and is now String
          Note   ¦ record Note(int number) {}                 ¦ Note.text is gone
          String ¦ record Note(int number, String text) {}    ¦ The values of the index notes were Note and are now String
          Memo   ¦ record Memo(int number, String text) {}    ¦ The class Note is gone
          """)
  void anEditThatStrandsValuesIsRefused(String type, String declaration, String reason) {
    assertThat(deploys.deploy(with(type, "", declaration))).anyMatch(each -> each.contains(reason));
  }

  @Test
  void aRenamedRecordWithADroppedFieldIsRead() {
    String memo = "@Renamed(\"shop.Note\") record Memo(int number) {}";

    assertThat(deploys.deploy(with("Memo", "", memo), "Note.text")).isEmpty();

    assertThat(deploys.read("last", "[]")).isEqualTo("[Memo[number=199]]");
  }

  @Test
  void aNameCannotComeBackWithAnotherType() {
    assertThat(deploys.deploy(without(NOTE))).isEmpty();

    assertThat(deploys.deploy(with("String", "", NOTE)))
        .anyMatch(each -> each.contains("The values of the index notes were Note"));
  }

  @Test
  void theClassOfValuesMayGoWithItsIndexOnlyOnceThatIsEmpty() {
    assertThat(deploys.deploy(without("")))
        .isNotEmpty()
        .allMatch(each -> each.contains("an index holds one"));

    assertThat(deploys.write("empty", "[]")).isEqualTo("200");
    assertThat(deploys.deploy(without(""))).isEmpty();
  }

  /** Each reads the values as an Integer, and then as a Long. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "static long get() { return Index.<Integer>named(NAME).find(1).get(); }",
        "static long get() { for (Integer n : Index.<Integer>named(NAME).all().page(null, 9).values()) return n; return 0; }",
        "static long get() { return Index.<Integer>named(NAME).find(1).map(n -> n + 0L).get(); }",
        "static Optional<Integer> get() { return Index.<Integer>named(NAME).find(1); }",
        "static String get() { Index<Integer> local = Index.named(NAME); Object n = local.find(1).get(); return n.toString(); }",
        "static long get() { return counts().find(1).get(); } static Index<Integer> counts() { return Index.named(NAME); }",
        "static long get() { return first(Index.named(NAME), 1L); } static long first(Index<Integer> in, long key) { return in.find(key).get(); }",
        "static long get() { return new Holder().counts.find(1).get(); } static class Holder { Index<Integer> counts = Index.named(NAME); }"
      })
  void anIndexThatNoStaticHoldsKeepsItsTypeToo(String reader) {
    String writer =
        """
        static final String NAME = "counts";
        @Workflow public static void put() { Index.named(NAME).put(1, 5); }
        @Workflow public
        """;
    assertThat(deploys.deploy(with("Note", writer + reader, NOTE))).isEmpty();
    deploys.write("put", "[]");

    assertThat(deploys.deploy(with("Note", writer + reader.replace("Integer", "Long"), NOTE)))
        .singleElement()
        .asString()
        .contains("The values of the index counts were Integer and are now Long");

    assertThat(deploys.deploy(with("Note", WRITES + writer + reader, NOTE))).isEmpty();
    assertThat(deploys.read("get", "[]")).isEqualTo("5");
  }

  @Test
  void aStaticMayGiveWayToCallsThatNameTheIndexWithTheSameType() {
    String reader =
        """
        @Workflow public static void put() { Index.named("notes").put(1, new Note(1, "n")); }
        @Workflow public static Optional<%1$s> one() { return Index.<%1$s>named("notes").find(1); }
        """;

    assertThat(deploys.deploy(program(reader.formatted("String"), NOTE)))
        .anyMatch(each -> each.contains("were Note and are now String"));
    assertThat(deploys.deploy(program(reader.formatted("Note"), NOTE))).isEmpty();
    assertThat(deploys.read("one", "[]")).isEqualTo("{number:1,text:n}");
  }

  @Test
  void theGroupsOfAComputedNameMayEachHaveAType() {
    String group =
        """
        static Index<%2$s> %1$s(String shop) { return Index.<%2$s>named("of-" + shop).of("%1$s"); }
        @Workflow public static void put%1$s() { %1$s("s").put(1, %3$s); }
        """;
    String names = group.formatted("names", "String", "\"n\"");
    assertThat(
            deploys.deploy(with("Note", names + group.formatted("counts", "Integer", "5"), NOTE)))
        .isEmpty();
    deploys.write("putcounts", "[]");

    assertThat(deploys.deploy(with("Note", names + group.formatted("counts", "Long", "5L"), NOTE)))
        .anyMatch(each -> each.contains("index of-* were Integer and are now Long"));
    assertThat(
            deploys.deploy(with("Note", names + group.formatted("counts", "Number", "5L"), NOTE)))
        .isEmpty();
    assertThat(deploys.deploy(with("Note", names, NOTE))).isEmpty();
  }

  @Test
  void anIndexWhoseNameAHelperPassesOnKeepsItsType() {
    String members =
        """
        static <V> Index<V> index(String name) { return Index.named(name); }
        @Workflow public static long put() { Main.<%1$s>index("counts").put(1, %1$s.valueOf(5)); return get(); }
        static long get() { return Main.<%1$s>index("counts").find(1).get(); }
        """;
    assertThat(deploys.deploy(with("Note", members.formatted("Integer"), NOTE))).isEmpty();
    assertThat(deploys.write("put", "[]")).isEqualTo("5");

    assertThat(deploys.deploy(with("Note", members.formatted("Long"), NOTE)))
        .first()
        .asString()
        .contains("counts were Integer and are now Long");
  }

  @Test
  void aRecordOfValuesMayNotBecomeAClass() {
    String plain =
        "class Note { int number; String text; Note(int n, String t) { number = n; text = t; } }";

    assertThat(deploys.deploy(with("Note", WRITES, plain)))
        .anyMatch(each -> each.contains("index notes, but is no longer a record"));
  }

  private static String with(String type, String members, String classes) {
    return program(
        """
        static final Index<%s> NOTES = Index.named("notes");
        @Workflow public static String last() { return "" + NOTES.all().reversed().page(null, 1).values(); }
        """
                .formatted(type)
            + members,
        classes);
  }

  private static String without(String classes) {
    return program("", classes);
  }

  private static String program(String members, String classes) {
    return """
        public class Main {
          @Workflow public static void touch() { new Till("t"); }
          %s
        }
        class Till extends Entity { Till(String key) { super(key); } }
        %s
        """
        .formatted(members, classes);
  }
}
