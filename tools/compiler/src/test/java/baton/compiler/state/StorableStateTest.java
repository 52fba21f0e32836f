package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.program.Program;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a request has committed can be encoded, and reads back as it was. */
@ExtendWith(OnRunnerThread.class)
class StorableStateTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          import java.io.*;
          import java.net.URI;
          public class Main {
            static Shelf shelf() { return Entity.get(Shelf.class, "s"); }
            @Workflow public static void open() { new Shelf("s"); }
            @Workflow public static int grow(int links) { return shelf().grow(links); }
            @Workflow public static void bury(int levels) { shelf().bury(levels); }
            @Workflow public static void halfFill(String how) { shelf().halfFill(how); }
            @Workflow public static void keep(String what) { shelf().keep(what); }
            @Workflow public static void close() { shelf().close(); }
            @Workflow public static String describe() { return shelf().describe(); }
          }
          class DiskFull extends UncheckedIOException { DiskFull() { super(new IOException("full")); } }
          class BadDay extends java.time.format.DateTimeParseException { BadDay() { super("bad", "32", 0); } }
          class Holding extends RuntimeException { Object cursor = List.of(1).iterator(); }
          class Broken extends AssertionError { Broken() {} public Broken(String why) { super(why); } }
          class Reworded extends AssertionError {
            public Reworded(String why) { super(why.length() > 5 ? why : why + "!"); }
          }
          class Link { Object next; }
          class Shelf extends Entity {
            Link history = new Link();
            Link top = history;
            int length;
            Object[] slots = new Object[2];
            Object[] cursors = new Iterator<?>[2];
            Object kept;
            Shelf(String key) { super(key); }

            int grow(int links) {
              for (int i = 0; i < links; i++) history.next = Map.entry(++length, history.next == null ? "" : history.next);
              return length;
            }

            void bury(int levels) {
              for (int i = 0; i < levels; i++) { Link link = new Link(); link.next = top; top = link; }
              history = null;
            }

            void halfFill(String how) {
              Object[] source = {List.of(1).iterator(), "no iterator"};
              try {
                switch (how) {
                  case "setAll" -> Arrays.setAll(slots, i -> List.of(List.of(1)).get(i).iterator());
                  case "arraycopy" -> System.arraycopy(source, 0, cursors, 0, 2);
                  default -> List.of(source).toArray(cursors);
                }
              } catch (RuntimeException halfWay) {}
            }

            void keep(String what) {
              kept = switch (what) {
                case "cycle" -> {
                  IOException cause = new IOException("inner");
                  UncheckedIOException outer = new UncheckedIOException("outer", cause);
                  cause.addSuppressed(outer);
                  yield outer;
                }
                case "locale" -> Locale.of("ja", "JP", "JP").stripExtensions();
                case "class" -> java.util.function.Function.identity().getClass();
                case "disk full" -> new DiskFull();
                case "no message" -> new Broken();
                case "reworded" -> new Reworded("a");
                case "bad day" -> new BadDay();
                case "target" -> new java.lang.reflect.InvocationTargetException(new IOException());
                case "spaced flags" -> java.util.regex.Pattern.compile("(?x)a( ?i )b");
                default -> URI.create("http://host/").relativize(URI.create("http://host/" + what));
              };
            }

            void close() {
              try {
                Arrays.stream(slots)
                    .onClose(() -> { throw (RuntimeException) kept; })
                    .onClose(() -> { throw new Holding(); })
                    .close();
              } catch (RuntimeException stored) {}
            }

            String describe() {
              return switch (kept) {
                case URI link -> link + " " + link.getScheme() + " " + link.getPath() + " " + link.getQuery();
                case AssertionError error -> error.getMessage();
                case Throwable outer -> "" + (outer.getCause().getSuppressed()[0] == outer);
                case java.util.regex.Pattern pattern -> "" + pattern.matcher("Ab").matches();
                default -> "" + kept;
              };
            }
          }
          """);

  private final OneWorker worker = new OneWorker(PROGRAM, Map.of());

  @BeforeEach
  void open() {
    worker.run("open", "[]");
  }

  @Test
  void aChainThatGrowsByOneIsStorableUntilItIsRefused() {
    worker.run("grow", "[990]");
    for (int length = 991; length <= 1000; length++) {
      assertThat(worker.run("grow", "[1]")).isEqualTo("" + length);
      worker.store();
    }
    assertThat(worker.run("grow", "[1]")).contains("baton.LimitExceeded");
    worker.store();
    assertThat(worker.run("grow", "[0]")).isEqualTo("1000");
  }

  @Test
  void aChainIsStillStorableWhenItsHolderMovesDeeper() {
    assertThat(worker.run("grow", "[990]")).isEqualTo("990");
    assertThat(worker.run("bury", "[20]")).isEqualTo("null");
    worker.store();
    assertThat(worker.run("grow", "[0]")).isEqualTo("990");
  }

  @ParameterizedTest
  @ValueSource(strings = {"setAll", "arraycopy", "toArray"})
  void whatTheJdkPutInAnArrayBeforeItThrewIsChecked(String how) {
    assertThat(worker.run("halfFill", "[\"" + how + "\"]")).contains("cannot be stored");
    worker.store();
  }

  @ParameterizedTest
  @CsvSource({"reworded, '\"a!\"'", "no message, null"})
  void anOwnAssertionErrorIsNotMadeAgainByItsConstructor(String what, String message) {
    assertThat(worker.run("keep", "[\"" + what + "\"]")).isEqualTo("null");
    worker.store();
    assertThat(worker.run("describe", "[]")).isEqualTo(message);
  }

  @Test
  void aStreamThatClosesAddsNothingToAStoredException() {
    worker.run("keep", "[\"cycle\"]");
    assertThat(worker.run("close", "[]")).contains("baton.Unsupported");
    worker.store();
  }

  @ParameterizedTest
  @ValueSource(strings = {"12:30", "id:42", "a:b/c?d=e#f", "plain", "cycle", "spaced flags"})
  void aValueReadsBackAsItWas(String what) {
    assertThat(worker.run("keep", "[\"" + what + "\"]")).isEqualTo("null");
    String before = worker.run("describe", "[]");
    worker.store();
    assertThat(worker.run("describe", "[]")).isEqualTo(before).doesNotContain("baton.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"locale", "class", "disk full", "bad day", "target"})
  void aValueThatWouldReadBackAsAnotherIsRefused(String what) {
    assertThat(worker.run("keep", "[\"" + what + "\"]")).contains("cannot be stored");
  }
}
