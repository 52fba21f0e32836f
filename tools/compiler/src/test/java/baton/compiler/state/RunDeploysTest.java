package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a deploy does to the runs that earlier versions left waiting. */
class RunDeploysTest {
  private static final String SOURCE =
      """
      import java.time.*;
      public class Main {
        @Workflow public static void begin(String key) { new Job(key).start(); }
        @Workflow public static void signal(Job job) { job.signals++; }
        @Workflow public static String look(Job job) { return job.waitingAt() + " " + job.result().orElse(null); }
      }
      record Number() implements Effect<Integer> {}
      record Text() implements Effect<String> {}
      %s class Job extends Run<String> {
        int signals;
        Job(String key) { super(key); }
        protected String run() { %s }
        %s
      }
      """;
  private static final String FIRST =
      "int n = 7; String s = key(); await(\"go\", () -> signals > 0); return s + n;";

  private Deploys deploys;

  @Test
  void anAnswerCannotChangeItsTypeBehindAHelpersVariable() {
    String source =
        source(
            "return \"\" + call(new Text()); } private <A> A call(Effect<A> effect) { return await(\"go\", ask(effect));");
    deploys = new Deploys(source);
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(source.replace("new Text()", "new Number()")))
        .singleElement()
        .asString()
        .contains("the answer at Job.go", "Answer<String>", "Answer<Integer>");
    assertThat(deploys.deploy(source.replace("return \"\" +", "return \"!\" +"))).isEmpty();
  }

  @Test
  void aVariableCannotChangeItsTypeBehindASuperclassesVariable() {
    String source =
        """
        public class Main { @Workflow public static void begin() { new Job("a").start(); } }
        abstract class Saga<T> extends Run<String> {
          Saga(String key) { super(key); }
          abstract T first();
          protected String run() { T one = first(); List<T> all = List.of(one); await("go", () -> false); return "" + one + all; }
        }
        class Job extends Saga<%1$s> { Job(String key) { super(key); } %1$s first() { return %2$s; } }
        """;
    deploys = new Deploys(source.formatted("String", "key()"));
    deploys.write("begin", "[]");

    assertThat(deploys.deploy(source.formatted("Long", "1L")))
        .satisfiesExactly(
            all -> assertThat(all).contains("the variable all at Job.go", "List<Long>"),
            one -> assertThat(one).contains("the variable one at Job.go"));
    assertThat(deploys.deploy(source.formatted("CharSequence", "key()"))).isEmpty();
    assertThat(deploys.deploy(source.formatted("Object", "key()"))).isEmpty();
    assertThat(deploys.deploy(source.formatted("String", "key()"))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          int n = 1; String s = ""; await("go", () -> signals > 0); return n + s + "!";                    ¦ null 7a!
          String s = ""; await("go", () -> signals > 0); return s;                                          ¦ null a
          long n = 1; Object s = ""; await("go", () -> signals > 0); return s + ":" + n * 1_000_000_000;    ¦ null a:7000000000
          sleep("new", Duration.ZERO); int n = 1; while (n < 9) { await("go", () -> signals > 0); n++; } return "" + n; ¦ null 9
          int n = 1; await("go", () -> signals > 0); sleep("later", Duration.ZERO); return "" + n;          ¦ later null
          int n = 1; await("go", () -> signals > n); return "";                                             ¦ go null
          """)
  void aRunGoesOnInTheNewCodeWithTheVariablesThatItStored(String edited, String expected) {
    waitIn(FIRST);

    assertThat(deploys.deploy(source(edited))).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          return "";                                                                    ¦ The wait Job.go is gone
          await("run", () -> signals > 0); return "";                                   ¦ The wait Job.go is gone
          int m = 7; await("go", () -> signals > 0); return "" + m;                     ¦ the variable m at Job.go, which was not stored
          String n = ""; await("go", () -> signals > 0); return n;                      ¦ the variable n at Job.go was int and is now String
          Integer s = 0; await("go", () -> signals > 0); return "" + s;                 ¦ the variable s at Job.go was String and is now Integer
          await("go", Instant.MAX, () -> signals > 0); return "";                       ¦ Job.go were stored by await(name, condition)
          int n = 7; String s = key(); sleep("go", Duration.ZERO); return s + n;        ¦ would go on in sleep(name, time)
          """)
  void anEditThatStrandsRunsIsRefusedUnlessTheirWaitIsDropped(String edited, String reason) {
    waitIn(FIRST);
    assertThat(deploys.deploy(source(edited)))
        .singleElement()
        .asString()
        .contains(reason, "--drop-wait Job.go");

    assertThat(deploys.deployDroppingWaits(source(edited), "Job.go")).isEmpty();

    assertThat(deploys.status("Job", "a")).isEqualTo("{\"state\":\"cancelled\"}");
    assertThat(signalAndLook("a")).isEqualTo("null null");
    assertThat(deploys.status("Job", "a")).isEqualTo("{\"state\":\"cancelled\"}");
    assertThat(deploys.deploy(source("signals = 0;" + edited))).isEmpty();
  }

  @Test
  void aMistypedWaitCannotBeDropped() {
    waitIn(FIRST);

    assertThat(deploys.deployDroppingWaits(source(FIRST), "Job.go", "Job.og"))
        .singleElement()
        .asString()
        .contains("Job.og", "no such wait");
  }

  @Test
  void aDroppedWaitStartsAfreshAndItsOldRunsStayCancelled() {
    waitIn(FIRST);
    assertThat(deploys.deployDroppingWaits(source(FIRST), "Job.go")).isEmpty();
    deploys.write("begin", "[\"b\"]");
    assertThat(deploys.deploy(source(FIRST.replace("s + n", "n + s")))).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null null");
    assertThat(signalAndLook("b")).isEqualTo("null 7b");
  }

  @ParameterizedTest
  @CsvSource({"'', true", "'', false", "n, true", "n, false"})
  void aPurgeErasesADroppedWaitAndBeginsItsRunsKeepFor(String variable, boolean isWaitKept) {
    String waiting =
        "String n = \"secret\" + key(); await(\"go\", () -> false); return \"\"%s;"
            .formatted(variable.isEmpty() ? "" : " + n");
    String deletable =
        SOURCE
            .replace("Run<String> {", "Run<String> implements Deletable {")
            .replace(
                "int signals;",
                "int signals; protected Duration keepFor() { return Duration.ZERO; }");
    deploys = new Deploys(deletable.formatted("", waiting, ""));
    deploys.write("begin", "[\"a\"]");
    String next = deletable.formatted("", isWaitKept ? waiting : "return \"\";", "");
    assertThat(deploys.deployDroppingWaits(next, "Job.go")).isEmpty();

    assertThat(deploys.purged("Job", "a")).doesNotContain("secret");
    deploys.wake("Job", "a");
    assertThat(deploys.holdsDroppedValues("Job", "a")).isFalse();
    deploys.wake("Job", "a");

    assertThat(deploys.status("Job", "a")).contains("baton.NotFound");
  }

  @Test
  void overloadsNeverGetEachOthersVariables() {
    String inner =
        "private String step(String s, int n) { await(\"go\", () -> signals > 0); return s; }";
    String outer = "private String step(String s) { return step(\"inner\", 1)%s; }";
    String call = "return step(\"outer\");";
    deploys = new Deploys(SOURCE.formatted("", call, outer.formatted(" + s") + inner));
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(SOURCE.formatted("", "return step(\"inner\", 1);", inner)).getFirst())
        .contains("the variable step.s at Job.go, which was not stored");
    assertThat(deploys.deploy(SOURCE.formatted("", call, outer.formatted("") + inner))).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null inner");
  }

  @Test
  void aWaitThatWasNeverStoredMayChangeFreely() {
    waitIn("await(\"go\", () -> signals > 0); sleep(\"later\", Duration.ZERO); return \"\";");

    assertThat(deploys.deploy(source("await(\"go\", () -> signals > 0); return \"\";"))).isEmpty();
  }

  @Test
  void renamedWaitsSendTheirRunsOnForAsLongAsTheAnnotationsStay() {
    waitIn(FIRST);
    String once = "@RenamedWait(from = \"go\", to = \"go on\")";
    assertThat(deploys.deploy(SOURCE.formatted(once, FIRST.replace("\"go\"", "\"go on\""), "")))
        .isEmpty();
    assertThat(deploys.read("look", "[\"a\"]")).isEqualTo("go on null");
    deploys.write("begin", "[\"b\"]");

    String last = FIRST.replace("\"go\"", "\"last\"");
    String again = "@RenamedWait(from = \"go on\", to = \"last\")";
    assertThat(deploys.deploy(SOURCE.formatted(again, last, "")).getFirst())
        .contains("Job.go, which is now Job.go on", "--drop-wait Job.go.");
    assertThat(deploys.deploy(SOURCE.formatted(once + again, last, ""))).isEmpty();

    assertThat(List.of(signalAndLook("a"), signalAndLook("b")))
        .containsExactly("null a7", "null b7");
  }

  @Test
  void twoWaitsMayBecomeOneThatNeedsOnlyWhatBothStored() {
    String both =
        "int n = 7; String s = key(); if (s.equals(\"a\")) { await(\"go\", () -> signals > 0); return %s; } await(\"other\", () -> signals > 0); return s;";
    waitIn(both.formatted("s + n"));
    deploys.write("begin", "[\"b\"]");
    String merge = "@RenamedWait(from = \"other\", to = \"go\")";
    assertThat(deploys.deploy(SOURCE.formatted(merge, FIRST, "")).getFirst())
        .contains("the variable n at Job.other, which was not stored");

    assertThat(deploys.deploy(source(both.formatted("s")))).isEmpty();
    assertThat(deploys.deploy(SOURCE.formatted(merge, FIRST.replace("s + n", "s"), ""))).isEmpty();

    assertThat(List.of(signalAndLook("a"), signalAndLook("b"))).containsExactly("null a", "null b");
  }

  @Test
  void aVariableThatOneDeployDroppedCannotComeBack() {
    waitIn(FIRST);
    assertThat(deploys.deploy(source(FIRST.replace("s + n", "s")))).isEmpty();
    assertThat(deploys.holdsDroppedValues("Job", "a")).isTrue();

    assertThat(deploys.deploy(source(FIRST)).getFirst()).contains("the variable n at Job.go");
  }

  @Test
  void aVariableIsKnownByItsMethodToo() {
    waitIn(FIRST);
    String helper = "private String step() { " + FIRST + " }";

    assertThat(deploys.deploy(SOURCE.formatted("", "return step();", helper)).getFirst())
        .contains("the variable step.n at Job.go");

    String moved = "private void step() { await(\"go\", () -> signals > 0); }";
    assertThat(deploys.deploy(SOURCE.formatted("", "int n = 0; step(); return \"\" + n;", moved)))
        .isEmpty();
    assertThat(signalAndLook("a")).isEqualTo("null 7");
  }

  @Test
  void aFieldWithAnInitialiserStandsInForAVariableThatWasNotStored() {
    waitIn(FIRST);

    assertThat(
            deploys.deploy(
                SOURCE.formatted(
                    "",
                    FIRST.replace("s + n", "s + notes"),
                    "List<String> notes = new ArrayList<>(List.of(\"new\"));")))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null a[new]");
  }

  @Test
  void theClassOfAVariableMayGoWithIt() {
    String kept =
        "Note note = new Note(key()); await(\"go\", () -> signals > 0); return note.text();";
    deploys = new Deploys(SOURCE.formatted("", kept, "record Note(String text) {}"));
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(source("await(\"go\", () -> signals > 0); return \"done\";")))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null done");
  }

  @Test
  void theTypeOfAnAnswerCannotChangeThoughItsExpressionMay() {
    waitIn("return \"got \" + await(\"reply\", ask(new Number()));");
    assertThat(
            deploys
                .deploy(source("return \"got \" + await(\"reply\", ask(new Text()));"))
                .getFirst())
        .contains("the answer at Job.reply was Integer and is now String");

    assertThat(
            deploys.deploy(
                source("var a = ask(new Number()); return \"is \" + await(\"reply\", a);")))
        .isEmpty();
    deploys.answerEffects("Job", "a", "5");

    assertThat(signalAndLook("a")).isEqualTo("null is 5");
  }

  @Test
  void theCodeOfARunMayMoveToASuperclass() {
    waitIn(FIRST);
    String moved =
        source(FIRST)
                .replace("class Job", "abstract class Base")
                .replace("Job(String", "Base(String")
            + "class Job extends Base { Job(String key) { super(key); } }";

    assertThat(deploys.deploy(moved)).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null a7");
  }

  @Test
  void aStoredRunKeepsItsKindAndItsResult() {
    waitIn(FIRST);
    String plain =
        "public class Main { @Workflow public static void begin() { new Job(\"\"); } }"
            + "record Number() implements Effect<Integer> {} record Text() implements Effect<String> {}"
            + "class Job extends Entity implements Sender { int signals; Job(String key) { super(key); } }";
    String counting =
        source(FIRST.replace("s + n", "n"))
            .replace("Run<String>", "Run<Integer>")
            .replace("String run", "Integer run");

    assertThat(deploys.deployDroppingWaits(plain, "Job.go"))
        .anyMatch(each -> each.contains("Job no longer extends Run"));
    assertThat(deploys.deploy(counting).getFirst())
        .contains("The result of Job was String and is now Integer");
  }

  @Test
  void aBoxedVariableMayBeAddedToAcrossAWait() {
    waitIn(
        "Long total = 5L; total += pause(); return \"\" + total; } private int pause() { await(\"go\", () -> signals > 0); return 2;");

    assertThat(signalAndLook("a")).endsWith(" 7");
  }

  @Test
  void aRunMaySleepOrBeKeptForEver() {
    String forEver = "java.time.temporal.ChronoUnit.FOREVER.getDuration()";
    waitIn("sleep(\"rest\", %s); return null;".formatted(forEver));
    assertThat(signalAndLook("a")).contains("rest");

    String keepFor = "protected Duration keepFor() { return %s; }".formatted(forEver);
    deploys =
        new Deploys(
            SOURCE
                .formatted("", FIRST, keepFor)
                .replace("Run<String>", "Run<String> implements Deletable"));
    deploys.write("begin", "[\"a\"]");
    assertThat(signalAndLook("a")).endsWith(" a7");
  }

  private void waitIn(String body) {
    deploys = new Deploys(source(body));
    deploys.write("begin", "[\"a\"]");
  }

  private static String source(String body) {
    return SOURCE.formatted("", body, "");
  }

  private String signalAndLook(String key) {
    deploys.write("signal", "[\"" + key + "\"]");
    deploys.wake("Job", key);
    return deploys.read("look", "[\"" + key + "\"]");
  }

  @Test
  void aDeployThatRemovesAWaitMayBeRepeated() {
    waitIn(FIRST);
    String renamed = source(FIRST.replace("\"go\"", "\"on\""));

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(deploys.deployDroppingWaits(renamed, "Job.go")).isEmpty();
    }
  }
}
