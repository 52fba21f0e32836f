package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import baton.compiler.state.EditMatrix.Cell;
import baton.steps.upgrade.AcceptedLosses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private static final String LEAVE_EMPTY = "--leave-empty ";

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

  @Test
  void knownIssueElementsThatAreFilteredByClassMayChangeTheirType(@TempDir Path folder)
      throws IOException {
    String statements =
        "val x = things().filterIsInstance<«Int¦Part»>(); await(\"go\") { isSignalled }; x";
    assertWronglyAccepted(RUN.replace("STATEMENTS", statements), folder);
  }

  @Test
  void knownIssueALaterTestOfAnEditedNumberGoesByItsNewValue(@TempDir Path folder)
      throws IOException {
    List<byte[]> jars = new ArrayList<>();
    for (String version :
        List.of("3; WAIT; listOf(x)", "0; WAIT; listOf(x)", "0; WAIT; listOf(x, x > 0)")) {
      String statements = "val x = " + version.replace("WAIT", "await(\"go\") { isSignalled }");
      List<Cell> cells = List.of(new Cell("", "", RUN.replace("STATEMENTS", statements)));
      jars.add(build(cells, "$1", folder.resolve("version" + jars.size())).jarOf("cell0"));
    }
    Deploys deploys = new Deploys(jars.get(0));
    deploys.write("open", "[]");
    assertThat(deploys.deploy(() -> jars.get(1))).isEmpty();
    assertThat(deploys.deploy(() -> jars.get(2))).isEmpty();

    deploys.write("change", "[]");
    deploys.wake("Job", "a");

    assertThat(deploys.read("show", "[\"a\"]")).isEqualTo("[3, false]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "val x = «3¦5»; WAIT; listOf(x, x > 4)",
        "val x: String? = «null¦\"s\"»; WAIT; listOf(x, x ?: 0)",
        "val x: Any = «Part(1)¦Ok(1)»; WAIT; listOf(x, x is Ok<*>, parts())"
      })
  void knownIssueAFoldedTestMayComeOutDifferently(String statements, @TempDir Path folder)
      throws IOException {
    assertWronglyAccepted(
        RUN.replace("STATEMENTS", statements.replace("WAIT", "await(\"go\") { isSignalled }")),
        folder);
  }

  @Test
  void knownIssueTheOnlyEntryOfAMapOfAnyMayNotChangeItsClass(@TempDir Path folder)
      throws IOException {
    String statements =
        "val x = mutableMapOf<Int, Any>(); x += 1 to «note()¦4»; await(\"go\") { isSignalled }; x";
    assertThat(obstaclesTo(RUN.replace("STATEMENTS", statements), folder))
        .singleElement()
        .asString()
        .contains("does not fit what is stored");
  }

  @Test
  void knownIssueAValueThatAMethodGivesThroughASetterIsSkipped(@TempDir Path folder)
      throws IOException {
    assertWronglyAccepted(
        "class T : Thing { «¦lateinit var s: String;» init { reset() }; fun reset() { «¦s = \"s\"» }; override fun show() = «0¦s» }; fun make(): Thing = T()",
        folder);
  }

  private static void assertWronglyAccepted(String source, Path folder) throws IOException {
    List<String> obstacles = obstaclesTo(source, folder);

    assertThatThrownBy(() -> assertThat(obstacles).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  private static List<String> obstaclesTo(String source, Path folder) throws IOException {
    List<Cell> cells = List.of(new Cell("", "", source));
    Deploys deploys = new Deploys(build(cells, "$1", folder.resolve("old")).jarOf("cell0"));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    byte[] next = build(cells, "$2", folder.resolve("next")).jarOf("cell0");

    return deploys.deploy(() -> next);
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
            .isEqualTo(next.runPlainly(name + ".SourceKt", "withoutWaiting"));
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
    if (obstacles.getFirst().contains(LEAVE_EMPTY)) {
      String field = obstacles.getFirst().replaceFirst(".*" + LEAVE_EMPTY + "(.*)\\.$", "$1");
      assertThat(deploys.deploy(() -> jar, new AcceptedLosses(Set.of(), Set.of(field), false)))
          .isEmpty();
    }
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
