package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that move waiting runs from kept code to the present code. */
class RunMigrationsTest {
  private static final String SOURCE =
      """
      import java.time.*;
      public class Main {
        @Workflow public static void begin(String key) { new Job(key).start(); }
        @Workflow public static void signal(Job job) { job.signals++; }
        @Workflow public static String look(Job job) { return job.waitingAt() + " " + job.result().orElse(null); }
      }
      record Quote() implements Effect<Integer> {}
      class Job extends Run<String> {
        int signals;
        Job(String key) { super(key); }
        protected String run() { %s }
        %s
      }
      """;

  private static final String GO = "await(\"go\", () -> signals > 0);";
  private static final String FIRST =
      "long cents = 50L * key().length();" + GO + "return \"old\" + cents;";
  private static final String WITH_A_FIELD = "total = 1;" + GO + "return \"new\" + total;";
  private static final String MIGRATION =
      "@Migration(value = 2, from = \"go\", to = \"go\") private ";
  private static final String ADOPT =
      "long total;" + MIGRATION + "void adopt(long cents) { total += cents; }";

  private Deploys deploys;

  @Test
  void aVariableBecomesAFieldOnceAndOnlyInEarlierCode() {
    waitIn(FIRST, "");
    assertThat(deploy(WITH_A_FIELD, ADOPT)).isEmpty();
    assertThat(deploys.lastReview().changes())
        .anyMatch(each -> each.startsWith("Moves the runs at Job.go"));
    deploys.write("begin", "[\"b\"]");

    assertThat(deploy(WITH_A_FIELD.replace("new", "newer"), ADOPT)).isEmpty();

    assertThat(List.of(signalAndLook("a"), signalAndLook("b")))
        .containsExactly("null new50", "null new1");
  }

  @Test
  void aMigrationThatComesBackIsRefusedAndSoNotAppliedTwice() {
    String first = GO + "return \"old\";";
    String refund = "long total;" + MIGRATION + "void adopt() { total += 10; }";
    waitIn(first, "");
    assertThat(deploy(WITH_A_FIELD, refund)).isEmpty();
    assertThat(deploy(WITH_A_FIELD, "long total;")).isEmpty();
    deploys.write("begin", "[\"b\"]");
    assertThat(deploy(first, "long total;")).isEmpty();
    deploys.write("begin", "[\"c\"]");

    assertThat(deploy(WITH_A_FIELD, refund)).singleElement().asString().contains("or delete it");
    assertThat(deploy(WITH_A_FIELD, "long total;")).isEmpty();

    assertThat(Stream.of("a", "b", "c").map(this::signalAndLook))
        .containsExactly("null new10", "null new1", "null old");
  }

  @Test
  void theResultGivesTheNewVariablesAndADeadline() {
    waitIn(FIRST, "");
    String body =
        "List<Long> parts = List.of(); boolean isPaid = await(\"paid\", Instant.MAX, () -> signals > 5); return \"\" + isPaid + parts;";
    String migration = MIGRATION.replace("to = \"go\"", "to = \"paid\"");

    assertThat(deploy(body, migration + "void adopt(long cents) {}"))
        .singleElement()
        .asString()
        .contains("B022", "of (List<Long> parts)");
    assertThat(
            deploy(
                body,
                "record Paid(List<Long> parts) {}"
                    + migration
                    + "Paid adopt(long cents) { return null; }"))
        .singleElement()
        .asString()
        .contains("needs the Instant deadline");
    assertThat(
            deploy(
                body,
                "record Paid(List<Long> parts, Instant deadline) {}"
                    + migration
                    + "Paid adopt(long cents) { return new Paid(List.of(cents), Instant.EPOCH); }"))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null false[50]");
  }

  @Test
  void theResultMayReplaceADeadline() {
    String body = "return \"\" + await(\"go\", Instant.MAX, () -> false);";
    waitIn(body, "");

    assertThat(
            deploy(
                body,
                "record Soon(Instant deadline) {}"
                    + MIGRATION
                    + "Soon adopt() { return new Soon(Instant.EPOCH); }"))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null false");
  }

  @Test
  void anAnswerOfAnotherTypeDoesNotGoAlong() {
    waitIn("int n = await(\"go\", ask(new Quote())); return \"\" + n;", "");

    assertThat(
            deploy(
                "return await(\"go\", ask(new Text()));",
                "record Text() implements Effect<String> {}" + MIGRATION + "void adopt() {}"))
        .singleElement()
        .asString()
        .contains("(Answer answer)");
  }

  @Test
  void anAnswerWithTypeArgumentsMustBeHandedOn() {
    String body = "List<Integer> all = await(\"go\", ask(new Counts())); return \"old\" + all;";
    String counts = "record Counts() implements Effect<List<Integer>> {}";
    waitIn(body, counts);

    assertThat(
            deploy(
                "return await(\"go\", ask(new Texts())).get(0);",
                counts
                    + "record Texts() implements Effect<List<String>> {}"
                    + MIGRATION
                    + "void adopt() {}"))
        .singleElement()
        .asString()
        .contains("(Answer answer)");
    assertThat(
            deploy(
                body.replace("old", "new"),
                counts
                    + "record Asked(Answer<List<Integer>> answer) {}"
                    + MIGRATION
                    + "Asked adopt(Answer<List<Integer>> answer) { return new Asked(answer); }"))
        .isEmpty();

    deploys.answerEffects("Job", "a", "[5]");
    assertThat(signalAndLook("a")).isEqualTo("null new[5]");
  }

  /** The old code awaits a list of numbers, and the new code one of texts. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "return await(\"go\", ask(new Texts())).get(0); | <List<Integer>>",
        "return await(\"go\", ask(new Texts())).get(0); | <List<String>>",
        "return await(\"go\", ask(new Texts())).get(0); | /**/",
        "return await(\"go\", ask(new Texts())).get(0); | <?>",
        "Object texts = await(\"go\", ask(new Texts())); return \"\" + texts; | <List<Integer>>",
        "var texts = ask(new Texts()); return await(\"go\", texts).get(0); | <List<Integer>>",
        "return await(\"go\", List.of(ask(new Texts())).get(0)).get(0); | <List<Integer>>"
      })
  void anAnswerIsNotHandedOnToAWaitForOtherTypeArguments(String body, String arguments) {
    String counts = "record Counts() implements Effect<List<Integer>> {}";
    waitIn("return \"old\" + await(\"go\", ask(new Counts()));", counts);
    String move =
        "record Asked(Answer%s answer) {} %s Asked adopt(Answer%1$s answer) { return new Asked(answer); }"
            .formatted(arguments, MIGRATION);

    assertThat(deploy(body, counts + "record Texts() implements Effect<List<String>> {}" + move))
        .singleElement()
        .asString()
        .containsAnyOf("has an answer of the type", "does not show the type arguments");

    String declared = "Answer<List<Integer>> counts() { return ask(new Counts()); }";
    assertThat(
            deploy(
                "return \"new\" + await(\"go\", counts()).get(0);",
                counts + declared + move.replace("String", "Integer")))
        .isEmpty();
    deploys.answerEffects("Job", "a", "[5]");
    assertThat(signalAndLook("a")).isEqualTo("null new5");
  }

  @Test
  void aMigrationIsRefusedWhileASubclassBeginsToOverrideRun() {
    String rush = "static class Rush extends Job { Rush(String key) { super(key); } %s }";
    String own = "protected String run() { sleep(\"own\", Duration.ZERO); return null; }";
    String source =
        SOURCE.replace(
            "new Job(key).start();", "new Job(key).start(); new Job.Rush(\"r\").start();");
    deploys = new Deploys(source.formatted(FIRST, rush.formatted("")));
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(source.formatted(WITH_A_FIELD, ADOPT + rush.formatted(own))))
        .singleElement()
        .asString()
        .contains("shared one run()");
    assertThat(deploys.deploy(source.formatted(WITH_A_FIELD, ADOPT + rush.formatted(""))))
        .isEmpty();
    assertThat(deploys.deploy(source.formatted(WITH_A_FIELD, ADOPT + rush.formatted(own))))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new50");
  }

  @Test
  void aNumberThatIsUsedAgainIsRefused() {
    waitIn(FIRST, "");
    assertThat(deploy(WITH_A_FIELD, ADOPT)).isEmpty();
    assertThat(deploy(WITH_A_FIELD, "long total;")).isEmpty();
    String body = WITH_A_FIELD.replace("new", "newer");
    String mend = "long total;" + MIGRATION + "void mend() { total++; }";

    assertThat(deploy(body, mend)).singleElement().asString().contains("Give it the number 3");

    assertThat(deploy(body, mend.replace("2", "3"))).isEmpty();
    assertThat(signalAndLook("a")).isEqualTo("null newer51");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "await(\"early\", () -> signals > 0);"})
  void aMigrationMayCancelARunThatWaitsOrArrives(String before) {
    waitIn(before + FIRST, "");

    assertThat(
            deploy(
                "try { sleep(\"go\", Duration.ofDays(9)); } catch (Cancelled e) { return note; } return \"new\";",
                "String note; record Until(Instant deadline) {}"
                    + MIGRATION
                    + "Until adopt(long cents) { note = waitingAt() + cancel(); return new Until(Instant.parse(\"2100-01-01T00:00:00Z\")); }"))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null gotrue");
  }

  @Test
  void aNewMigrationFromAMistypedWaitIsRefused() {
    waitIn(FIRST, "");

    assertThat(deploy(WITH_A_FIELD, ADOPT.replace("from = \"go\"", "from = \"og\"")))
        .singleElement()
        .asString()
        .contains("\"og\"", "no such wait");
  }

  @Test
  void aSecondMigrationWaitsUntilNoRunNeedsTheFirst() {
    waitIn("await(\"early\", () -> signals > 0);" + FIRST, "");
    assertThat(deploy(WITH_A_FIELD, ADOPT)).isEmpty();
    String both = ADOPT + MIGRATION.replace("2", "3") + "void mend() { total++; }";

    assertThat(deploy(WITH_A_FIELD, both)).singleElement().asString().contains("would then miss");
    assertThat(signalAndLook("a")).isEqualTo("null new50");
    assertThat(deploy(WITH_A_FIELD, both)).isEmpty();
  }

  @Test
  void aMigrationOfFieldsHasTheConditionTested() {
    String body =
        "await(\"go\", () -> isDue()); return \"done\"; } boolean isDue() { return signals > 0;";
    waitIn(body, "int credit = 1;");
    deploys.wake("Job", "a");
    assertThat(
            deploy(
                body,
                "@Migration(2) private Job(String key, int credit, int signals) { super(key); this.signals = signals + credit; }"))
        .isEmpty();

    deploys.wake("Job", "a");

    assertThat(deploys.read("look", "[\"a\"]")).isEqualTo("null done");
  }

  @Test
  void aValueThatTheNewCodeWouldNotReadIsRefused() {
    waitIn(FIRST, "");

    assertThat(
            deploy(
                "final long fee = 0;" + GO + "return \"\" + fee;",
                "record Fee(long fee) {}"
                    + MIGRATION
                    + "Fee adopt(long cents) { return new Fee(cents); }"))
        .singleElement()
        .asString()
        .contains("returns fee, which would be lost");
  }

  @Test
  void aMissingAnswerFailsTheTrial() {
    waitIn(GO + "return null;", "");

    assertThat(
            deploy(
                "return \"\" + await(\"go\", ask(new Quote()));",
                "record Asked(Answer<Integer> answer) {}"
                    + MIGRATION
                    + "Asked adopt() { return new Asked(null); }"))
        .singleElement()
        .asString()
        .contains("Job/a cannot be migrated");
  }

  @Test
  void aPendingAnswerGoesAlong() {
    waitIn("return \"old\" + await(\"go\", ask(new Quote()));", "");

    assertThat(
            deploy(
                "return \"new\" + await(\"go\", ask(new Quote()));", MIGRATION + "void adopt() {}"))
        .isEmpty();

    deploys.answerEffects("Job", "a", "5");
    assertThat(signalAndLook("a")).isEqualTo("null new5");
  }

  @Test
  void aRunMovesWhenItsOldCodeReachesTheWait() {
    String earlier = "await(\"early\", () -> signals > 0);";
    waitIn(earlier + FIRST.replace("+ cents", "+ cents + gone()"), "int gone() { return 0; }");

    assertThat(deploy(WITH_A_FIELD, ADOPT)).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "long total", "int cents", "long cents, long more"})
  void aMigrationMustTakeJustTheOldVariables(String parameters) {
    waitIn(FIRST, "");

    assertThat(
            deploy(WITH_A_FIELD, "long total;" + MIGRATION + "void adopt(" + parameters + ") {}"))
        .singleElement()
        .asString()
        .contains("have the variables (long cents)");
  }

  @Test
  void eachVersionMayHaveAMigrationOfItsOwn() {
    waitIn(FIRST, "");
    assertThat(deploy("int euros = 2;" + GO + "return \"\" + euros;", "")).isEmpty();
    deploys.write("begin", "[\"b\"]");

    assertThat(deploy(WITH_A_FIELD, ADOPT)).singleElement().asString().contains("(int euros)");
    assertThat(
            deploy(
                WITH_A_FIELD,
                ADOPT + MIGRATION + "void adopt(int euros) { total = 100L * euros; }"))
        .isEmpty();

    assertThat(List.of(signalAndLook("a"), signalAndLook("b")))
        .containsExactly("null new50", "null new200");
  }

  @Test
  void aRunHasMovedBeforeAnythingReadsItAndStaysSoWithoutItsMigration() {
    waitIn(FIRST, "");
    String peek =
        SOURCE.replace(
            "public class Main {",
            "public class Main { @Workflow(readOnly = true) public static long total(Job job) { return job.total; }");
    assertThat(deploys.deploy(peek.formatted(WITH_A_FIELD, ADOPT))).isEmpty();
    assertThat(deploys.read("total", "[\"a\"]")).isEqualTo("50");

    assertThat(deploy(WITH_A_FIELD, "long total;")).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new50");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          total = 1 / (cents - 50);                      ~ ArithmeticException
          total = Request.time().toEpochMilli();         ~ cannot use Request
          ask(new Quote());                              ~ cannot use an effect
          total = Entity.get(Job.class, "b").signals;    ~ cannot use another entity
          """)
  void aMigrationThatFailsOnAStoredRunIsRefused(String body, String reason) {
    waitIn(FIRST, "");

    assertThat(
            deploy(
                WITH_A_FIELD, "long total;" + MIGRATION + "void adopt(long cents) {" + body + "}"))
        .singleElement()
        .asString()
        .contains("Job/a cannot be migrated", reason);

    assertThat(signalAndLook("a")).isEqualTo("null old50");
  }

  @Test
  void theFieldsOfARunAndOfItsVariablesAreMigratedFirst() {
    waitIn(
        "Line line = new Line(2);" + GO + "return \"\" + line + fee;",
        "long fee = 3; record Line(int n) {}");
    String members =
        "String fee; long total; record Line(int n, int price) { @Migration(2) Line(int n) { this(n, 10); } }"
            + "@Migration(2) private void migrate(long fee) { this.fee = \"f\" + fee; }"
            + MIGRATION
            + "void adopt(Line line) { total = line.n() * line.price() + fee.length(); }";

    assertThat(deploy(WITH_A_FIELD, members)).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new22");
  }

  @Test
  void aMethodOfAnotherClassIsNoMigration() {
    waitIn(FIRST, "");

    assertThat(deploy(FIRST, "static class Other {" + MIGRATION + "void adopt() {} }"))
        .singleElement()
        .asString()
        .contains("B022", "Other.adopt");
  }

  @Test
  void theMigrationThatARefusalPrintsLosesNothing() {
    waitIn(FIRST.replace("\"old\"", "label()"), "String label() { return \"old\"; }");
    String refusal = deploy(WITH_A_FIELD, "long total;").getFirst();
    String printed = refusal.substring(refusal.indexOf("@Migration"), refusal.lastIndexOf('}') + 1);
    assertThat(printed).contains("(long cents)", "throw ");

    assertThat(
            deploy(
                WITH_A_FIELD, "long total;" + printed.replaceFirst("throw .*", "total = cents;")))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new50");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@Migration(value = 2, from = \"go\") void adopt() {}",
        "@Migration(value = 2, from = \"go\", to = \"og\") void adopt() {}",
        "@Migration(value = 2, from = \"go\", to = \"go\") static void adopt() {}"
      })
  void aMigrationThatLeadsNowhereDoesNotCompile(String migration) {
    waitIn(FIRST, "");

    assertThat(deploy(GO + "return null;", migration))
        .singleElement()
        .asString()
        .contains("B022", "Job.adopt");
  }

  private void waitIn(String body, String members) {
    deploys = new Deploys(SOURCE.formatted(body, members));
    deploys.write("begin", "[\"a\"]");
  }

  private List<String> deploy(String body, String members) {
    return deploys.deploy(SOURCE.formatted(body, members));
  }

  private String signalAndLook(String key) {
    deploys.write("signal", "[\"" + key + "\"]");
    deploys.wake("Job", key);
    return deploys.read("look", "[\"" + key + "\"]");
  }
}
