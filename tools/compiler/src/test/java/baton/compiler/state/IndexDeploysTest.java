package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void knownIssueAnIndexThatIsNoStaticMayChangeItsType() {
    String members =
        """
        @Workflow public static void put() { Index.<%1$s>named("counts").put(1, %1$s.valueOf(5)); }
        @Workflow public static long get() { return Index.<%1$s>named("counts").find(1).get(); }
        """;
    assertThat(deploys.deploy(with("Note", members.formatted("Integer"), NOTE))).isEmpty();
    deploys.write("put", "[]");

    assertThat(deploys.deploy(with("Note", members.formatted("Long"), NOTE))).isEmpty();

    assertThat(deploys.read("get", "[]")).contains("ClassCastException");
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
