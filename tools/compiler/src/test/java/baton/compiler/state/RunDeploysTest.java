package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.CompiledWait;
import baton.abi.run.CompiledProgram;
import baton.steps.calls.RunVersions;
import baton.steps.run.Programs;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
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
  void anAnswerKeepsItsTypeInTheCodeThatAskedForIt() {
    String source =
        source(
            "return \"\" + call(new Text()); } private <A> A call(Effect<A> effect) { return await(\"go\", ask(effect));");
    deploys = new Deploys(source);
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(source.replace("Effect<String>", "Effect<Long>")))
        .singleElement()
        .asString()
        .contains("the effect Text has another type of answer");
    assertThat(deploys.deploy(source.replace("new Text()", "new Number()"))).isEmpty();
    deploys.answerEffects("Job", "a", "\"five\"");
    assertThat(signalAndLook("a")).isEqualTo("null five");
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
        .singleElement()
        .asString()
        .contains("Job.go no longer fit its code");
    assertThat(deploys.deploy(source.formatted("CharSequence", "key()"))).isEmpty();
    assertThat(deploys.deploy(source.formatted("Object", "key()"))).isEmpty();
    assertThat(deploys.deploy(source.formatted("String", "key()"))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          int m = 1; await("go", () -> signals > 0); return "" + m;                                 ¦ null 1
          String n = "n"; await("go", () -> signals > 0); return n;                                 ¦ null n
          await("renamed", () -> signals > 0); return "new";                                        ¦ null new
          return "at once";                                                                         ¦ null at once
          return "" + await("go", Instant.MAX, () -> signals > 0);                                  ¦ null true
          sleep("go", Duration.ofDays(1)); return "";                                               ¦ go null
          int n = 7; String s = key(); await("go", () -> signals > n); return s + n;                ¦ go null
          await("first", () -> signals > 0); await("go", () -> signals > 1); return "";             ¦ go null
          return step(2); } private String step(int n) { await("go", () -> signals > 0); return "" + n; ¦ null 2
          """)
  void anOldRunEndsAsTheOldCodeSaysAndANewOneAsTheNewCode(String edited, String ofANewRun) {
    waitIn(FIRST);

    assertThat(deploys.deploy(source(edited))).isEmpty();

    deploys.write("begin", "[\"b\"]");
    assertThat(signalAndLook("a")).isEqualTo("null a7");
    assertThat(signalAndLook("b")).isEqualTo(ofANewRun);
  }

  @Test
  void everyRunKeepsItsVersionThroughManyDeploysAndAWayBack() {
    String body =
        "int n = %d; await(\"go\", () -> signals > 0); await(\"on\", () -> signals > 1); return n + \"/%1$d\";";
    List<Integer> versions = List.of(0, 1, 2, 0, 3, 1);
    deploys = new Deploys(source(body.formatted(0)));
    for (int i = 0; i < versions.size(); i++) {
      assertThat(deploys.deploy(source(body.formatted(versions.get(i))))).isEmpty();
      deploys.write("begin", "[\"r" + i + "\"]");
    }
    assertThat(keptVersions()).hasSize(3);

    for (int i = 0; i < versions.size(); i++) {
      assertThat(signalAndLook("r" + i)).isEqualTo("on null");
      assertThat(deploys.deploy(source(body.formatted(9)))).isEmpty();
      assertThat(signalAndLook("r" + i)).isEqualTo("null %d/%1$d".formatted(versions.get(i)));
    }

    assertThat(deploys.deploy(source(body.formatted(10)))).isEmpty();
    assertThat(keptVersions()).isEmpty();
  }

  @Test
  void anEditAroundTheWaitingCodeMakesNoVersion() {
    String body = "Runnable r = new Runnable() { public void run() {} }; r.run(); " + FIRST;
    waitIn(body);
    String before =
        "\n\nvoid other() { Runnable r = () -> {}; r.run(); new Runnable() { public void run() { signals++; } }.run(); }";

    assertThat(deploys.deploy(source(body).replace("int signals;", "int signals;" + before)))
        .isEmpty();

    assertThat(keptVersions()).isEmpty();
    assertThat(signalAndLook("a")).isEqualTo("null a7");
  }

  @Test
  void keptCodeCallsTheNewCodeUnderItsNewNames() {
    String members =
        "%s int bonus = 3; %s record %s(%s int %s) {} private String label(%3$s line) { return \"%s\" + line.%5$s(); }";
    String body =
        "Line line = new Line(2); await(\"go\", () -> signals > 0); return label(line) + line.n() + bonus;";
    deploys =
        new Deploys(SOURCE.formatted("", body, members.formatted("", "", "Line", "", "n", "old")));
    deploys.write("begin", "[\"a\"]");
    String renamed =
        members
            .formatted(
                "@Renamed(\"bonus\")",
                "@Renamed(\"shop.Job$Line\")",
                "Item",
                "@Renamed(\"n\")",
                "count",
                "new")
            .replace("int bonus", "int extra");

    assertThat(deploys.deploy(SOURCE.formatted("", "return label(new Item(extra));", renamed)))
        .isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null new223");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          fee()         ~ «int fee() { return 1; }¦»                                      ~ Job.fee() is gone
          fee()         ~ «int¦long» fee() { return 1; }                                  ~ Job.fee() is gone
          fee()         ~ «¦static» int fee() { return 1; }                               ~ Job.fee() is gone
          fees()        ~ List<«Long¦String»> fees() { return List.of(); }                ~ Job.fees() is gone
          less(3, 1)    ~ int less(«int a, int b¦int b, int a») { return a - b; }         ~ Job.less(int, int) is gone
          new Sum(3, 1) ~ record Sum(«int net, int tax¦int tax, int net») {}              ~ new Job.Sum(int, int) is gone
          new Sum()     ~ «record Sum() {}¦»                                              ~ the class Job.Sum is gone
          count         ~ «int¦long» count;                                               ~ the field Job.count is gone
          new Fee(1).due ~ static class Fee { long due; Fee(«int¦String» n) {} «¦@Migration(2) Fee(int due) { this.due = due; }» } ~ new Job.Fee(int) is gone
          switch (Size.values()[0]) { case null -> 0; case S -> 1; default -> 2; } ~ «¦@Migration(2)» enum Size { «S¦@Renamed("S") M» } ~ a switch names Job.Size.S
          price         ~ long price; «¦@Migration(2) void migrate(long price) { this.price = 100 * price; }» ~ it may use Job.price, which is migrated
          new Sum(5)    ~ record Sum(long «cents¦mills») { «¦@Migration(2) Sum(long cents, Migration m) { this(10 * cents); }» } ~ it exchanges values with new Job.Sum
          new Pot(5).due ~ static class Pot { long due; «long bonus;¦long gifts;» Pot(long opening«¦, String unit») { due = opening; } «¦@Migration(2) Pot(long bonus) { this(0, "EUR"); gifts = bonus; }» } ~ new Job.Pot(long) is gone
          new Fee().getCents() ~ static class Fee { «long cents¦@Renamed("cents") long net»; long «getCents() { return cents + 1; }¦getNet() { return net; }» } ~ Job.Fee.getCents() is gone
          sum.price()   ~ Sum sum = new Sum(5); record Sum(long price) { «¦@Migration(2) Sum(long price, Migration m) { this(100 * price); }» } ~ it exchanges values with Job.sum
          new Sum(5)    ~ record Sum(long price) { «¦@Migration(2) Sum(long price, Migration m) { this(100 * price); }» } ~ it exchanges values with new Job.Sum
          price         ~ long price; «¦@Migration(2) void migrate() { price *= 100; }» ~ it may use Job.price, which is migrated
          total()       ~ long «cents¦mills»; long total() { return List.of(1).stream().mapToLong(n -> «cents¦mills»).sum(); } «¦@Migration(2) void migrate(long cents) { mills = 10 * cents; }» ~ it exchanges values with Job.total
          Size.S.ordinal() ~ «¦@Migration(2)» enum Size { «S, L¦L, S» }                                    ~ the constants of Job.Size have other numbers
          """)
  void whatKeptCodeUsesKeepsItsSignatureUntilItsRunsHaveEnded(
      String use, String members, String problem) {
    String source =
        SOURCE.formatted(
            "",
            "await(\"go\", () -> signals > 0); return (\"\"« + %s¦»).isEmpty() ? \"none\" : \"some\";"
                .formatted(use),
            members);
    deploys = new Deploys(source.replaceAll(EditMatrix.EDIT, "$1"));
    deploys.write("begin", "[\"a\"]");
    String next = source.replaceAll(EditMatrix.EDIT, "$2");

    assertThat(deploys.deploy(next))
        .singleElement()
        .asString()
        .contains(
            "The runs at Job.go",
            problem,
            "@Migration(value = 2, from = \"go\"",
            "--drop-wait Job.go");

    assertThat(signalAndLook("a")).startsWith("null ");
    assertThat(deploys.deploy(next)).isEmpty();
  }

  @Test
  void whatKeptCodeCatchesKeepsItsSubclasses() {
    String source =
        SOURCE.formatted(
            "",
            "await(\"go\", () -> signals > 0); try { pay(); return \"paid\"; } catch («Failed¦Failed¦Declined» e) { return \"«old¦new»\"; }",
            "void pay() { throw new Declined(); } static class Failed extends RuntimeException {} static class Declined extends «Failed¦Failed¦RuntimeException» {}");
    deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");
    assertThat(deploys.deploy(Releases.of(source, 1))).isEmpty();

    assertThat(deploys.deploy(Releases.of(source, 2)))
        .singleElement()
        .asString()
        .contains("it catches Job.Failed, which Job.Declined no longer extends");

    assertThat(signalAndLook("a")).isEqualTo("null old");
  }

  @Test
  void keptCodeMayUseAMigratedFieldOnTheAuthorsWord() {
    String source =
        SOURCE.formatted(
            "",
            "await(\"go\", () -> signals > 0); return «name()¦\"new\"»;",
            "String «full = \"a b\"¦first»; String name() { return «full¦first»; } «¦@Migration(2) void split(String full) { first = full.substring(0, 1); }»");
    deploys = new Deploys(source.replaceAll(EditMatrix.EDIT, "$1"));
    deploys.write("begin", "[\"a\"]");
    String next = source.replaceAll(EditMatrix.EDIT, "$2");
    assertThat(deploys.deploy(next)).singleElement().asString().contains("--drop Job.oldMeaning");

    assertThat(deploys.deploy(next, "Job.oldMeaning")).isEmpty();

    assertThat(deploys.deploy(next + " class Later {}")).isEmpty();
    assertThat(signalAndLook("a")).isEqualTo("null a");
  }

  @Test
  void onlyWhatAWaitingRunCanStillReachIsBound() {
    String body =
        "int n = early(); await(\"go\", () -> signals > 0); n += late(); await(\"on\", () -> signals > 1); return \"\" + n;";
    String late = "int late() { return 2; }";
    deploys = new Deploys(SOURCE.formatted("", body, "int early() { return 1; }" + late));
    deploys.write("begin", "[\"a\"]");
    deploys.write("begin", "[\"b\"]");
    signalAndLook("a");

    assertThat(deploys.deploy(SOURCE.formatted("", FIRST, late))).isEmpty();
    assertThat(deploys.deploy(source(FIRST)))
        .singleElement()
        .asString()
        .contains("--drop-wait Job.go.")
        .doesNotContain("Job.on");
    assertThat(deploys.deployDroppingWaits(source(FIRST), "Job.go")).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null 3");
    assertThat(deploys.status("Job", "b")).isEqualTo("{\"state\":\"cancelled\"}");
  }

  @Test
  void storedLambdasKeepTheirCodeAndOutliveTheirRuns() {
    String body =
        "String s = key(); java.util.function.Supplier<String> f = () -> s + %d; last = () -> f.get() + \"!\"; await(\"go\", () -> signals > 0); return f.get();";
    String members =
        "java.util.function.Supplier<String> last; String last() { return last.get(); }";
    IntFunction<String> version =
        n ->
            SOURCE
                .formatted("", body.formatted(n), members)
                .replace("job.waitingAt()", "job.last()");
    deploys = new Deploys(version.apply(1));
    deploys.write("begin", "[\"a\"]");

    assertThat(deploys.deploy(version.apply(2))).isEmpty();
    deploys.write("begin", "[\"b\"]");
    assertThat(signalAndLook("a")).isEqualTo("a1! a1");
    assertThat(deploys.deploy(version.apply(3))).isEmpty();

    assertThat(List.of(signalAndLook("a"), signalAndLook("b"))).containsExactly("a1! a1", "b2! b2");
  }

  @Test
  void generatedClassesAreKeptToo() {
    String body =
        "await(\"go\", () -> signals > 0); assert signals > 0; return switch (DayOfWeek.of(signals)) { case MONDAY -> new Object() { public String toString() { return \"old\" + secret; } }.toString(); default -> \"?\"; };";
    String members = "private int secret = 4;";
    deploys = new Deploys(SOURCE.formatted("", body, members));
    deploys.write("begin", "[\"a\"]");

    assertThat(
            deploys.deploy(
                SOURCE.formatted(
                    "", body.replace("MONDAY", "FRIDAY").replace("old", "new"), members)))
        .isEmpty();
    assertThat(deploys.deploy(SOURCE.formatted("", FIRST, members))).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null old4");
  }

  @Test
  void aVersionIsKeptForASubclassThatNoLongerInheritsIt() {
    String source =
        source(FIRST)
                .replace("new Job(key)", "new Special(key)")
                .replace("signal(Job", "signal(Special")
            + "class Special extends Job { Special(String key) { super(key); } %s }";
    deploys = new Deploys(source.formatted(""));
    deploys.write("begin", "[\"a\"]");

    assertThat(
            deploys.deploy(
                source.formatted(
                    "protected String run() { await(\"go\", () -> false); return null; }")))
        .isEmpty();

    deploys.write("signal", "[\"a\"]");
    deploys.wake("Special", "a");
    assertThat(deploys.status("Special", "a")).contains("a7");
  }

  private Set<String> keptVersions() {
    Set<String> versions = new TreeSet<>();
    for (Class<?> type : ((CompiledProgram) Programs.load(deploys.jar())).codecs().classes()) {
      if (type.getAnnotation(CompiledWait.class) instanceof CompiledWait wait && wait.isKept()) {
        versions.add(RunVersions.of(type.getName()));
      }
    }
    return versions;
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
    assertThat(signalAndLook("b")).isEqualTo("null b7");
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
    deploys.wake("Job", "a", Duration.ofMinutes(1));

    assertThat(deploys.status("Job", "a")).contains("baton.NotFound");
  }

  @Test
  void aWaitThatWasNeverStoredMayChangeFreely() {
    waitIn("await(\"go\", () -> signals > 0); sleep(\"later\", Duration.ZERO); return \"\";");

    assertThat(deploys.deploy(source("await(\"go\", () -> signals > 0); return \"\";"))).isEmpty();
  }

  @Test
  void theClassOfAVariableMayGoOnceItsRunsHaveEnded() {
    String kept =
        "Note note = new Note(key()); await(\"go\", () -> signals > 0); return note.text();";
    deploys = new Deploys(SOURCE.formatted("", kept, "record Note(String text) {}"));
    deploys.write("begin", "[\"a\"]");

    String without = source("await(\"go\", () -> signals > 0); return \"done\";");
    assertThat(deploys.deploy(without)).singleElement().asString().contains("Job.Note is gone");
    assertThat(signalAndLook("a")).isEqualTo("null a");

    assertThat(deploys.deploy(without)).isEmpty();

    assertThat(signalAndLook("a")).isEqualTo("null a");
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
