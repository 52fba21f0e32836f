package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import baton.compiler.state.EditMatrix.Cell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An {@link EditMatrix} of the things that Kotlin stores against the edits to them. In each cell
 * the old version stores a thing, and the new one is deployed. That must be refused for the stated
 * reason, or else the stored thing must behave as a new one does in plain Kotlin.
 */
@Tag("campaign")
class KotlinEditsTest {
  private static final String FINE = "fine";

  private static final String APPLICATION =
      """
      import kotlin.properties.Delegates
      import kotlin.time.Duration
      import kotlin.time.Duration.Companion.milliseconds
      interface Thing { fun show(): Any?; fun change() {} }
      @JvmInline value class Cents(val value: Long)
      val GRANTS = listOf(100, 400)
      class Box(key: String, val thing: Thing) : Entity(key) {
        fun show() = "" + thing.show()
        fun change() = thing.change()
      }
      object Main {
        private fun box(key: String) = Entity.get(Box::class.java, key)
        @JvmStatic @Workflow fun open() { Box("a", make()); Box("b", make()) }
        @JvmStatic @Workflow fun show(key: String) = box(key).show()
        @JvmStatic @Workflow fun change() { box("a").change() }
        @JvmStatic @Workflow fun abort() { box("a").change(); error("on purpose") }
        «¦@JvmStatic @Workflow fun added() {}»
        @JvmStatic fun fresh() = "" + make().show()
        @JvmStatic fun changed() = "" + make().apply { change() }.show()
      }
      """;

  private static final String RUN =
      """
      sealed interface Item
      data class Part(val cents: Long) : Item
      data object Gift : Item
      fun parts() = listOf(Part(1))
      fun items(): List<Item> = parts()
      fun order(): Comparator<Item> = compareBy { it.toString() }
      data class Bill(val number: Long, var total: Cents = Cents(0))
      fun things(): List<Any> = listOf(1)
      fun price() = Cents(5)
      fun priced(cents: Long = 5) = Cents(cents)
      @JvmInline value class Euros(val value: Long)
      fun fee() = Euros(5)
      open class Outcome<V>(val value: V)
      class Ok<V>(value: V) : Outcome<V>(value)
      fun counted(): Outcome<Int> = Ok(7)
      fun reserved(): Outcome<Part> = Ok(Part(7))
      fun noteIfAny(): String? = "s"
      fun note() = "s"
      fun addCount(all: MutableList<Int>) { all += 1 }
      fun addPart(all: MutableCollection<Part>) { all += Part(1) }
      fun <E> fill(all: MutableList<E>, one: E) { all += one }
      fun count(all: List<Item>) = all.size
      fun basket() = mutableListOf(Part(1))
      class Job(key: String) : Run<String>(key) {
        var isSignalled = false
        @Workflow fun signal() { isSignalled = parts().isNotEmpty() }
        override fun run(): String = kotlin.run { STATEMENTS }.toString()
      }
      class T(val job: Job) : Thing {
        override fun show() = job.result().orElse("waiting")
        override fun change() = job.signal()
      }
      fun make(): Thing = T(Job(if (Entity.find(Job::class.java, "a").isPresent) "b" else "a").apply { start() })
      fun withoutWaiting(): String {
        val isSignalled = true
        fun await(name: String, condition: () -> Boolean) = check(condition())
        return run { STATEMENTS }.toString()
      }
      """;

  @TestFactory
  Stream<DynamicTest> anEditIsRefusedOrAgreesWithPlainKotlin(@TempDir Path folder)
      throws IOException {
    List<Cell> cells = cells();
    KotlinBuild old = build(cells, "$1", folder.resolve("old"));
    KotlinBuild next = build(cells, "$2", folder.resolve("next"));
    return IntStream.range(0, cells.size())
        .mapToObj(
            i ->
                dynamicTest(cells.get(i).name(), () -> check(cells.get(i), "cell" + i, old, next)));
  }

  /** Only the migration needs some of Kotlin's library, which the compiled jar must carry. */
  @Test
  void aMigrationMovesARunWithAFoldedVariable(@TempDir Path folder) throws IOException {
    String members =
        """
        «¦data class Seats(val x: Int, val notes: String)
        @Migration(2, from = "go", to = "go") private fun adopt(x: Int) = Seats(x, "x".padEnd(2, '!'))»
        override fun run""";
    String statements =
        "val x = «3¦GRANTS.size + 3; val notes = note()»; await(\"go\") { isSignalled }; listOf(x, x > 4«¦, notes»)";
    List<Cell> cells =
        List.of(
            new Cell(
                "",
                "",
                RUN.replace("STATEMENTS", statements).replace("override fun run", members)));
    Deploys deploys = new Deploys(build(cells, "$1", folder.resolve("old")).jarOf("cell0"));
    deploys.write("open", "[]");
    byte[] jar = build(cells, "$2", folder.resolve("next")).jarOf("cell0");

    assertThat(deploys.deploy(() -> jar)).isEmpty();

    deploys.write("change", "[]");
    deploys.wake("Job", "a");
    assertThat(deploys.read("show", "[\"a\"]")).isEqualTo("[3, false, x!]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"val x = 3", "val x: Int; if (isSignalled) x = 3 else x = 3"})
  void aMigrationCannotSetAVariableThatKotlinMayFold(String declaration, @TempDir Path folder)
      throws IOException {
    List<Cell> cells =
        runWith(
            """
            data class Seats(val x: Int)
            @Migration(2, from = "go", to = "go") private fun adopt(x: Int) = Seats(x)
            """,
            declaration + "; await(\"go\") { isSignalled }; listOf(x, x > 4)");
    KotlinBuild build = build(cells, "$2", folder);

    assertThatThrownBy(() -> build.jarOf("cell0"))
        .hasMessageContaining("sets x, which is a constant");
  }

  @Test
  void anAnswerOfAnotherTypeDoesNotGoAlong(@TempDir Path folder) throws IOException {
    List<Cell> cells =
        runWith(
            """
            @JvmRecord data class Counts(val n: Int = 1) : Effect<List<Int>>
            «¦@JvmRecord data class Texts(val n: Int = 1) : Effect<List<String>>
            @Migration(2, from = "go", to = "go") private fun adopt() {}»
            """,
            "val all: List<«Int¦String»> = await(\"go\", ask(«Counts¦Texts»())); all.first()");
    Deploys deploys = new Deploys(build(cells, "$1", folder.resolve("old")).jarOf("cell0"));
    deploys.write("open", "[]");
    byte[] jar = build(cells, "$2", folder.resolve("next")).jarOf("cell0");

    assertThat(deploys.deploy(() -> jar)).singleElement().asString().contains("(Answer answer)");
  }

  @Test
  void keptCodeFollowsARenamedProperty(@TempDir Path folder) throws IOException {
    List<Cell> cells =
        runWith(
            "class Fee(«val cents¦@Renamed(\"cents\") val net»: Long); val fee = Fee(4)",
            "await(\"go\") { isSignalled }; fee.«cents¦net + 1»");
    Deploys deploys = new Deploys(build(cells, "$1", folder.resolve("old")).jarOf("cell0"));
    deploys.write("open", "[]");
    byte[] jar = build(cells, "$2", folder.resolve("next")).jarOf("cell0");

    assertThat(deploys.deploy(() -> jar)).isEmpty();

    deploys.write("change", "[]");
    deploys.wake("Job", "a");
    assertThat(deploys.read("show", "[\"a\"]")).isEqualTo("4");
  }

  /** Kotlin records too little of a variable to show that these fit. The last one does. */
  @Test
  void aMigrationOfRunsStatesNoTypeThatCannotBeChecked(@TempDir Path folder) throws IOException {
    String rows =
        """
        var kept = listOf("") ~ (all: List<String>) { kept = all } ~ val all = GRANTS.map { it }; WAIT; «all¦kept» ~ takes all with type arguments
        var kept = listOf("") ~ (all: List<*>) { kept = all.map { it as String } } ~ val all = GRANTS.map { it }; WAIT; «all¦kept» ~ ClassCastException
        class V(val all: List<Long>) ~ () = V(listOf(1L shl 40)) ~ «¦val all = GRANTS.map { it };» WAIT; «0¦all.first()» ~ sets all to a value
        class V(val text: String?) ~ () = V(null) ~ «¦val text = note();» WAIT; «0¦text.length» ~ sets text to a value
        var kept = "" ~ (text: String) { kept = text } ~ val text = noteIfAny().takeIf { isSignalled }; WAIT; «text¦kept.length» ~ text is null
         ~ () {} ~ val n: «Long¦Int» = await("go", ask(«Big¦Small»())); n ~ (Answer answer)
        class V(val answer: Answer<Long>) ~ (answer: Answer<Long>) = V(answer) ~ val n = await("go", ask(«Big¦Small»())); n ~ uses it as Integer
        class V(val answer: Answer<Int>) ~ (answer: Answer<Int>) = V(answer) ~ val n = await("go", ask(«Big¦Small»())); n ~ uses it as Long
         ~ () {} ~ val n«¦: Long» = await("go", ask(Big())); n«¦ + 1» ~ accepted
        """;
    List<String[]> cases = rows.lines().map(row -> row.split(" ~ ")).toList();
    String members =
        """
        @JvmRecord data class Big(val n: Int = 1) : Effect<Long>
        @JvmRecord data class Small(val n: Int = 1) : Effect<Int>
        «¦%s
        @Migration(2, from = "go", to = "go") private fun adopt%s»
        """;
    List<Cell> cells =
        cases.stream()
            .flatMap(
                row ->
                    runWith(
                        members.formatted(row[0], row[1]),
                        row[2].replace("WAIT", "await(\"go\") { isSignalled }"))
                        .stream())
            .toList();
    KotlinBuild old = build(cells, "$1", folder.resolve("old"));
    KotlinBuild next = build(cells, "$2", folder.resolve("next"));

    SoftAssertions softly = new SoftAssertions();
    for (int i = 0; i < cases.size(); i++) {
      String cell = "cell" + i;
      Deploys deploys = new Deploys(old.jarOf(cell));
      deploys.write("open", "[]");
      List<String> obstacles = deploys.deploy(() -> next.jarOf(cell));
      softly
          .assertThat(obstacles.isEmpty() ? "accepted" : obstacles.toString())
          .contains(cases.get(i)[3]);
    }
    softly.assertAll();
  }

  private static List<Cell> runWith(String members, String statements) {
    String source =
        RUN.substring(0, RUN.indexOf("fun withoutWaiting"))
            .replace("STATEMENTS", statements)
            .replace("override fun run", members + "\noverride fun run");
    return List.of(new Cell("", "", source));
  }

  /** The JVM would link each of these, and the run would go on with another value. */
  @Test
  void keptCodeNeedsWhatOnlyKotlinDeclares(@TempDir Path folder) throws IOException {
    List<Cell> cells =
        Map.of(
                "fun delay() = 5L«¦.milliseconds»",
                "delay()",
                "fun label(): String«¦?» = note()",
                "label()",
                "fun greet(name: String«?¦») = \"\" + name",
                "greet(null)",
                "fun sum(a: Int« = 5¦», b: Int = 1) = a + b",
                "sum()",
                "class Sum(«val net: Int = 0, val tax: Int = 0¦val tax: Int = 0, val net: Int = 0»)",
                "Sum(3).net",
                "data class Two(«val net: Int, val tax: Int¦val tax: Int, val net: Int»); fun two() = Two(net = 1, tax = 2)",
                "two().component1()")
            .entrySet()
            .stream()
            .map(
                each ->
                    new Cell(
                        each.getKey(),
                        "",
                        RUN.replace(
                                "STATEMENTS",
                                "await(\"go\") { isSignalled }; «" + each.getValue() + "¦0»")
                            + each.getKey()))
            .toList();
    KotlinBuild old = build(cells, "$1", folder.resolve("old"));
    KotlinBuild next = build(cells, "$2", folder.resolve("next"));

    for (int i = 0; i < cells.size(); i++) {
      Deploys deploys = new Deploys(old.jarOf("cell" + i));
      deploys.write("open", "[]");
      byte[] jar = next.jarOf("cell" + i);
      assertThat(deploys.deploy(() -> jar))
          .as(cells.get(i).name())
          .singleElement()
          .asString()
          .contains("has another signature");
    }
  }

  private static void check(Cell cell, String name, KotlinBuild old, KotlinBuild next)
      throws Exception {
    Deploys deploys = new Deploys(old.jarOf(name));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    byte[] jar = next.jarOf(name);

    List<String> obstacles = deploys.deploy(() -> jar);

    if (cell.verdict().equals(FINE)) {
      assertThat(obstacles).isEmpty();
      if (cell.source().contains("class Job")) {
        deploys.write("change", "[]");
        deploys.wake("Job", "a");
        assertThat(deploys.read("show", "[\"a\"]"))
            .isEqualTo(old.runPlainly(name + ".SourceKt", "withoutWaiting"));
        return;
      }
      Object fresh = next.runPlainly(name + ".Main", "fresh");
      assertThat(deploys.read("show", "[\"a\"]")).isEqualTo(fresh);
      assertThat(deploys.write("abort", "[]")).contains("on purpose");
      assertThat(deploys.read("show", "[\"a\"]")).isEqualTo(fresh);
      assertThat(deploys.write("change", "[]")).isEqualTo("null");
      assertThat(deploys.read("show", "[\"a\"]"))
          .isEqualTo(next.runPlainly(name + ".Main", "changed"));
      assertThat(deploys.read("show", "[\"b\"]")).isEqualTo(fresh);
      return;
    }
    assertThat(obstacles).anyMatch(obstacle -> obstacle.contains(cell.verdict()));
  }

  @Test
  void aWorkflowMayMoveToACompanion(@TempDir Path folder) throws IOException {
    String source =
        """
        class Box(key: String, val count: Int) : Entity(key)
        «object Main¦class Main { companion object» {
          @JvmStatic @Workflow fun open(count: Int) { Box("b", count) }
          @JvmStatic @Workflow(readOnly = true) fun count() = Entity.get(Box::class.java, "b").count
        }«¦}»
        """;
    List<byte[]> jars = new ArrayList<>();
    for (String side : List.of("$1", "$2")) {
      Map<String, String> sources = Map.of("shop", source.replaceAll(EditMatrix.EDIT, side));
      jars.add(new KotlinBuild(folder.resolve("version" + jars.size()), sources).jarOf("shop"));
    }
    Deploys deploys = new Deploys(jars.getFirst());
    deploys.write("open", "[3]");

    assertThat(deploys.deploy(jars::getLast)).isEmpty();
    assertThat(deploys.read("count", "[]")).isEqualTo("3");
    assertThat(deploys.write("open", "{\"count\": 4}")).contains("AlreadyExists");
  }

  @Test
  void knownIssueACacheOfADoubleIsNotRecognised(@TempDir Path folder) throws IOException {
    String source =
        """
        class Quote(key: String, val price: Int) : Entity(key) {
          @Transient private var whole = 0L
          @Transient private var half = 0.0
          fun whole(): Long { if (whole == 0L) whole = price * 2L; return whole }
          fun half(): Double { if (half == 0.0) half = price / 2.0; return half }
        }
        object Main {
          @JvmStatic @Workflow fun open() { Quote("q", 3) }
          @JvmStatic @Workflow(readOnly = true) fun whole() = Entity.get(Quote::class.java, "q").whole()
          @JvmStatic @Workflow(readOnly = true) fun half() = Entity.get(Quote::class.java, "q").half()
        }
        """;
    Deploys deploys = new Deploys(new KotlinBuild(folder, Map.of("shop", source)).jarOf("shop"));
    deploys.write("open", "[]");
    assertThat(deploys.read("whole", "[]")).isEqualTo("6");

    String half = deploys.read("half", "[]");

    assertThatThrownBy(() -> assertThat(half).isEqualTo("1.5"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("read-only");
  }

  /** In docs/known-issues.md. */
  @Test
  void knownIssueAPropertyOfAStoredObjectCannotBecomeLazy(@TempDir Path folder) throws IOException {
    String source =
        """
        object Gold { val perks = listOf("lounge") }
        class Member(key: String) : Entity(key) { val tier = Gold }
        object Main {
          @JvmStatic @Workflow fun open() { Member("m") }
          @JvmStatic @Workflow fun perks() = Entity.get(Member::class.java, "m").tier.perks
        }
        """;
    String lazy = source.replace("= listOf(\"lounge\")", "by lazy { listOf(\"lounge\") }");
    KotlinBuild build = new KotlinBuild(folder, Map.of("first", source, "second", lazy));
    Deploys deploys = new Deploys(build.jarOf("first"));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");

    List<String> obstacles = deploys.deploy(() -> build.jarOf("second"));

    assertThatThrownBy(() -> assertThat(obstacles).isEmpty()).hasMessageContaining("Gold");
  }

  private static KotlinBuild build(List<Cell> cells, String side, Path folder) throws IOException {
    Map<String, String> sources = new TreeMap<>();
    for (Cell cell : cells) {
      String name = "cell" + sources.size();
      sources.put(
          name,
          (APPLICATION + cell.source().replace("PACKAGE", name)).replaceAll(EditMatrix.EDIT, side));
    }
    return new KotlinBuild(folder, sources);
  }

  private static List<Cell> cells() throws IOException {
    return EditMatrix.selected(
        Stream.of(
            EditMatrix.read("kotlin-shapes.txt"),
            EditMatrix.inRuns("kotlin-runs.txt", RUN),
            EditMatrix.crossed("kotlin-members.txt", "kotlin-kinds.txt")));
  }
}
