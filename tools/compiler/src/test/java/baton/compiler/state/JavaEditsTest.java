package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.compiler.state.EditMatrix.Cell;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * An {@link EditMatrix} for Java. In each cell the old version stores a state, and the new one is
 * deployed. That must be refused for the stated reason, or else reads, changes and aborts must give
 * what they do on a state that the new version made, in plain Java too. A replay must give the same
 * replies and bytes. A deploy that asks for {@code --drop} is then given it.
 */
@Tag("campaign")
class JavaEditsTest {
  private static final String LIBRARY = "package lib;";
  private static final List<String> REQUESTS =
      List.of("show", "abort", "change", "abort", "change", "show");

  private static final String APPLICATION =
      """
      import java.util.concurrent.atomic.*;
      import java.util.concurrent.locks.*;
      import java.util.function.*;
      public class Main {
        static class Box extends Entity {
          final State state = new State();
          Box(String key) { super(key); }
          String show() { return state.show(); }
          String change() { state.change(); return show(); }
        }
        @Workflow public static void open() { new Box("a"); }
        @Workflow public static String show() { return Entity.get(Box.class, "a").show(); }
        @Workflow public static String change() { return Entity.get(Box.class, "a").change(); }
        @Workflow public static void abort() { change(); throw new IllegalStateException("on purpose"); }
        public static List<String> plainly() {
          State state = new State();
          String first = state.show();
          state.change();
          String second = state.show();
          state.change();
          return List.of(first, second, state.show(), state.show());
        }
        %s
      }
      """;

  /** Puts the things of {@code make} in many kinds of place. Keys are never changed. */
  private static final String PLACES =
      """
      interface Thing { String text(); void bump(); }
      static final Comparator<Thing> BY_TEXT = Comparator.comparing(thing -> thing.text().charAt(0));
      static class State {
        Thing one = make(1);
        Object again = one;
        List<Thing> list = new ArrayList<>(List.of(make(2), one));
        Thing[] array = {make(3)};
        Optional<Thing> optional = Optional.of(make(4));
        Map<Thing, String> keys = new HashMap<>(Map.of(make(5), "v"));
        Set<Thing> fixed = Set.of(make(6));
        Set<Thing> sorted = new TreeSet<>(BY_TEXT);
        State() { sorted.add(make(8)); sorted.add(make(7)); }
        String show() {
          String text = one.text() + ((Thing) again).text() + array[0].text() + optional.get().text();
          for (Thing each : list) text += each.text();
          for (Thing key : keys.keySet()) text += key.text() + keys.get(key);
          for (Thing key : fixed) text += key.text() + fixed.contains(key);
          for (Thing key : sorted) text += key.text() + sorted.contains(key);
          return text;
        }
        void change() { one.bump(); list.get(0).bump(); array[0].bump(); optional.get().bump(); }
      }
      """;

  private static final String RUN =
      """
      static class Job extends Run<String> {
        boolean isSignalled;
        Job(String key) { super(key); }
        protected String run() { STATEMENTS }
      }
      static class State {
        Job job = new Job("a");
        State() { job.start(); }
        String show() { return job.result().orElse("waiting"); }
        void change() { job.isSignalled = true; }
      }
      """;

  @TestFactory
  Stream<DynamicTest> anEditIsRefusedOrAgreesWithPlainJava(@TempDir Path folder)
      throws IOException {
    return EditMatrix.selected(
            Stream.of(
                EditMatrix.read("java-states.txt"),
                EditMatrix.inRuns("java-runs.txt", RUN),
                inPlaces(EditMatrix.read("java-shapes.txt")),
                inPlaces(EditMatrix.crossed("java-members.txt", "java-kinds.txt"))))
        .stream()
        .map(cell -> dynamicTest(cell.name(), () -> check(cell, folder)));
  }

  private static List<Cell> inPlaces(List<Cell> cells) {
    return cells.stream()
        .map(cell -> new Cell(cell.name(), cell.verdict(), PLACES + cell.source()))
        .toList();
  }

  private static void check(Cell cell, Path folder) throws Exception {
    byte[] old = jarOf(cell, "$1", folder);
    Deploys deploys = opened(old);
    byte[] next = jarOf(cell, "$2", folder);
    List<String> obstacles = deploys.deploy(() -> next);
    if (!cell.verdict().equals("fine")) {
      assertThat(obstacles).anyMatch(obstacle -> obstacle.contains(cell.verdict()));
      if (!cell.verdict().startsWith("--drop")) {
        return;
      }
      obstacles =
          deploys.deploy(() -> next, obstacles.getFirst().replaceFirst(".*--drop (.*)\\.$", "$1"));
    }
    assertThat(obstacles).isEmpty();

    assertReplays(deploys);
    List<String> replies = repliesOf(deploys, cell);
    assertThat(replies)
        .isEqualTo(repliesOf(opened(isRun(cell) ? old : next), cell))
        .noneMatch(reply -> reply.startsWith("{type:"));
    assertThat(replies.getLast()).isNotEqualTo("waiting");
    // Runs and indexes need a world, and the conformance tests compare those with plain Java.
    if (!isRun(cell) && !cell.source().contains("Index.named")) {
      assertThat(replies).isEqualTo(plainRepliesOf(next, folder));
    }
  }

  private static Deploys opened(byte[] jar) {
    Deploys deploys = new Deploys(jar);
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys;
  }

  /** An owner stores its entities between requests. A replay after its death does not. */
  private static void assertReplays(Deploys deploys) {
    OneWorker owner = deploys.newWorker();
    OneWorker replay = deploys.newWorker();
    for (String request : REQUESTS) {
      assertThat(replay.run(request, "[]")).isEqualTo(owner.run(request, "[]"));
      owner.store();
    }
    assertThat(replay.store()).containsExactlyInAnyOrderEntriesOf(owner.store());
  }

  private static List<String> repliesOf(Deploys deploys, Cell cell) {
    List<String> replies = new ArrayList<>();
    for (String request : REQUESTS) {
      String reply = deploys.write(request, "[]");
      if (request.equals("abort")) {
        assertThat(reply).contains("on purpose");
      } else {
        replies.add(reply);
      }
      if (isRun(cell)) {
        deploys.answerEffects("Job", "a", "7");
        deploys.wake("Job", "a");
      }
    }
    return replies;
  }

  private static boolean isRun(Cell cell) {
    return cell.source().contains("class Job");
  }

  private static Object plainRepliesOf(byte[] jar, Path folder) throws Exception {
    Path classes =
        Files.write(
            Files.createTempFile(folder, "plain", ".jar"), new JarLoader(jar).entry(Jars.INPUT));
    URL[] classPath = {classes.toUri().toURL()};
    try (URLClassLoader loader =
        new URLClassLoader(classPath, JavaEditsTest.class.getClassLoader())) {
      return loader.loadClass("shop.Main").getMethod("plainly").invoke(null);
    }
  }

  private static byte[] jarOf(Cell cell, String side, Path folder) {
    String[] parts = cell.source().replaceAll(EditMatrix.EDIT, side).split(LIBRARY, 2);
    String source = APPLICATION.formatted(parts[0]);
    return parts.length == 1
        ? OneWorker.jarOf(source)
        : LibraryOrdersTest.jarOf(
            folder,
            "package shop; import baton.*; import java.util.*;" + source,
            LIBRARY + parts[1]);
  }
}
