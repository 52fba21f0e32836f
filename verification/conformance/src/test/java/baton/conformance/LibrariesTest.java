package baton.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.SourceApplication;
import baton.conformance.corpus.TestRequest;
import baton.conformance.differ.DifferCampaign;
import baton.conformance.differ.LimitCoverage;
import baton.steps.LogLine;
import baton.testkit.Call;
import baton.testkit.CompiledTestkit;
import baton.testkit.Mode;
import baton.testkit.Testkit;
import com.google.common.collect.ImmutableList;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.commons.logging.LogFactory;
import org.apache.logging.log4j.LogManager;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Applications with dependencies, against their plain runs. */
@Tag("campaign")
class LibrariesTest {
  private static final Path SOURCES = Path.of("src/test/resources/libraries");

  @TempDir static Path library;

  @BeforeAll
  static void buildTheLibrary() throws IOException {
    write("tools/table.txt", "NamedRates\nsecond".getBytes(StandardCharsets.UTF_8));
    write(
        "META-INF/services/tools.Library$Rates",
        "tools.Library$ServedRates".getBytes(StandardCharsets.UTF_8));
    for (var type :
        ApplicationReader.read(SOURCES.resolve("Library.java")).originalBytes().entrySet()) {
      write(type.getKey() + ".class", type.getValue());
    }
  }

  @Test
  void aLibraryWorksUntilItDoesWhatARequestMayNot() {
    List<TestRequest> requests = new ArrayList<>();
    requests.add(request("UsesLibrary.open []", Expectation.COMMITS));
    for (String what :
        List.of(
            "print",
            "seed",
            "clock",
            "dice",
            "count",
            "host",
            "resource",
            "plugin",
            "local",
            "seeded",
            "unseeded",
            "digest",
            "egg",
            "hen")) {
      requests.add(request("UsesLibrary.run [\"" + what + "\"]", Expectation.FORBIDDEN));
    }
    for (String what : List.of("change", "count", "request", "entity", "stamp")) {
      requests.add(request("UsesLibrary.cached [\"s\", \"" + what + "\"]", Expectation.FORBIDDEN));
    }
    requests.add(request("UsesLibrary.run [\"harmless\"]", Expectation.COMMITS));
    requests.add(request("UsesLibrary.cached [\"s\", \"harmless\"]", Expectation.COMMITS));
    requests.add(request("UsesLibrary.harmless []", Expectation.COMMITS));
    compare(read("UsesLibrary.java", library), requests);
  }

  @Test
  void knownIssueALibraryThatFillsAStaticCacheCompilesAndThenAborts(@TempDir Path folder)
      throws IOException {
    String codes =
        """
        package tools;
        public class Codes {
          static final java.util.Map<String, Integer> KNOWN = new java.util.HashMap<>(java.util.Map.of("a", 1));
          public static int of(String name) {
            if (!KNOWN.containsKey(name)) KNOWN.put(name, name.length());
            return KNOWN.get(name);
          }
        }""";
    Path classes = Files.createDirectories(folder.resolve("classes/tools")).getParent();
    Files.write(
        classes.resolve("tools/Codes.class"),
        ApplicationReader.fromSources(codes).originalBytes().get("tools/Codes"));
    Path source =
        Files.writeString(
            folder.resolve("Shop.java"),
            "public class Shop { @baton.Workflow public static int code(String name) { return tools.Codes.of(name); } }");
    Application shop = read(source.toString(), classes);
    compare(shop, List.of(request("Shop.code [\"a\"]", Expectation.COMMITS)));

    assertThatThrownBy(
            () -> compare(shop, List.of(request("Shop.code [\"b\"]", Expectation.COMMITS))))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("baton.Unsupported");
  }

  @Test
  void anIteratorMayNeedARequestThoughALibrarysInitialiserLoops(@TempDir Path folder)
      throws IOException {
    String sums =
        """
        package tools;
        public class Sums {
          public static final Integer SIX = of(java.util.List.of(1, 2, 3));
          public static int of(Iterable<Integer> all) { int sum = 0; for (int each : all) sum += each; return sum; }
        }""";
    String shop =
        """
        import baton.*;
        import tools.Sums;
        public class Shop {
          static class Lengths implements java.util.Iterator<Integer> {
            int left = 2;
            public boolean hasNext() { return left-- > 0; }
            public Integer next() { return Request.id().length(); }
          }
          /* more */
          @Workflow public static int total() { return Sums.SIX + Sums.of(Lengths::new); }
        }""";
    Path classes = Files.createDirectories(folder.resolve("classes/tools")).getParent();
    Files.write(
        classes.resolve("tools/Sums.class"),
        ApplicationReader.fromSources(sums).originalBytes().get("tools/Sums"));
    Path source = Files.writeString(folder.resolve("Shop.java"), shop);
    compare(
        read(source.toString(), classes), List.of(request("Shop.total []", Expectation.COMMITS)));

    Files.writeString(
        source, shop.replace("/* more */", "static final int EARLY = Sums.of(Lengths::new);"));
    assertThatThrownBy(() -> Testkit.compile(read(source.toString(), classes)))
        .hasMessageContaining("B002");
  }

  @Test
  void aLazyConstantHasItsValueUnlessItWouldMatterWhenItWasEvaluated() {
    List<TestRequest> requests =
        new ArrayList<>(List.of(request("UsesLazyValues.open []", Expectation.COMMITS)));
    for (String what :
        List.of("change", "state", "dice", "request", "take", "watched", "once", "read", "read")) {
      requests.add(
          request(
              "UsesLazyValues.run [\"s\", \"" + what + "\"]",
              what.equals("read") ? Expectation.COMMITS : Expectation.FORBIDDEN));
    }
    compare(read("UsesLazyValues.java", library), requests);
  }

  @Test
  void aLazyValueThatIsEvaluatedOnACopyIsEvaluatedInTheOriginalToo() throws URISyntaxException {
    List<TestRequest> requests = new ArrayList<>();
    for (String what : List.of("nothing", "read", "back", "same", "view", "move")) {
      requests.add(request("LazyCopies.run [\"" + what + "\"]", Expectation.COMMITS));
      requests.add(request("Shop/nothing.peek [\"" + what + "\"]", Expectation.COMMITS));
      requests.add(request("Shop/" + what + ".raise []", Expectation.COMMITS));
    }
    for (String what : List.of("state", "request", "latest", "once")) {
      requests.add(request("LazyCopies.run [\"" + what + "\"]", Expectation.FORBIDDEN));
    }
    compare(read("LazyCopies.java", library, jarOf(ImmutableList.class)), requests);
  }

  @Test
  void aReadMayFillAFieldThatALibraryFillsOnFirstUse() {
    compare(
        read("UsesLibrary.java", library),
        List.of(
            request("UsesLibrary.open []", Expectation.COMMITS),
            request("UsesLibrary.countLines [\"s\"]", Expectation.COMMITS)));
  }

  @Test
  void aCacheThatASetterDoesNotClearKeepsItsFirstValue() {
    requireFirstValueKept("raise");
  }

  @Test
  void aCacheKeepsItsFirstValueIfALibraryChangesItsInputIndirectly() {
    requireFirstValueKept("add");
  }

  @Test
  void aLibrarysCacheKeepsItsFirstValueIfTheUserChangesItsInputThroughAGetter() {
    requireFirstValueKept("fee");
  }

  @Test
  void guavasViewsAreStillComputedOnACopyAndCachesOfItsCollectionsKeepTheirFirstValue()
      throws URISyntaxException {
    compare(
        read("CachesOfGuava.java", jarOf(ImmutableList.class)),
        List.of(
            request("CachesOfGuava.open []", Expectation.COMMITS),
            request("CachesOfGuava.views [\"s\"]", Expectation.COMMITS),
            request("CachesOfGuava.firstCount [\"s\"]", Expectation.COMMITS),
            request("Store/s.change []", Expectation.COMMITS),
            request("CachesOfGuava.views [\"s\"]", Expectation.COMMITS)));
  }

  @Test
  void aCacheKeepsItsFirstValueIfAnotherObjectsCacheIsClearedInstead() {
    requireFirstValueKept("discount");
  }

  @Test
  void aCacheKeepsItsFirstValueIfACalleeThrowsBeforeTheClearing() {
    requireFirstValueKept("tax");
  }

  @Test
  void aCacheKeepsItsFirstValueIfAPartIsChangedThroughAnotherHolder() {
    requireFirstValueKept("rate");
  }

  @Test
  void anExceptionMayComeBetweenAChangeAndItsClearing(@TempDir Path folder) throws IOException {
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            """
        public class Main {
          private int count;
          private transient String text;
          String text() { if (text == null) text = "" + count; return text; }
          void add(String price) { count++; Long.parseLong(price); text = null; }
          @baton.Workflow public static String run() {
            Main order = new Main();
            try { order.add("dear"); } catch (RuntimeException e) { /* The count has risen. */ }
            return order.text();
          }
        }
        """);
    Testkit testkit =
        new CompiledTestkit(Testkit.compile(ApplicationReader.read(source)), Mode.LOCAL);

    assertThat(testkit.run(Call.parse("Main.run []")).committed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (tags.add(\"new\") && tags.isEmpty()) text = null;",
        "unordered.poll(); text = null;",
        "lookUp.apply(this).add(\"new\");",
        "putThenRemove(); text = null;",
        "tags.add(\"new\"); checkClearAndFail();",
        "tags.removeIf(tag -> Long.parseLong(tag) > 0); text = null;",
        "try { addAndFail(); } finally { text = null; }"
      })
  void aCacheHasWhatJavaGivesHoweverItsInputsChange(String change, @TempDir Path folder)
      throws IOException {
    String source = Files.readString(SOURCES.resolve("CachedText.java"));
    Path changed =
        Files.writeString(
            folder.resolve("CachedText.java"), source.replace("// The test's change.", change));
    compare(
        ApplicationReader.read(changed),
        List.of(request("CachedText.run []", Expectation.COMMITS)));
  }

  @Test
  void randomUsesOfCopiesGiveJavasAnswersOrAbort() {
    Random dice = new Random(1);
    List<TestRequest> requests = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      String group = "g" + i + "-";
      requests.add(request("RandomCopies.open [\"%s\"]".formatted(group), Expectation.COMMITS));
      for (long seed : dice.longs(3, 0, 1L << 50).toArray()) {
        requests.add(
            request("RandomCopies.run [\"%s\", %d]".formatted(group, seed), Expectation.SHARES));
      }
      for (String call :
          List.of("0.change", "1.change", "2.change", "0.show", "1.show", "2.show")) {
        requests.add(request("Holder/" + group + call + " []", Expectation.SHARES));
      }
    }
    compare(ApplicationReader.read(SOURCES.resolve("RandomCopies.java")), requests);
  }

  private static void requireFirstValueKept(String change) {
    compare(
        read("UsesLibrary.java", library),
        List.of(
            request("UsesLibrary.open []", Expectation.COMMITS),
            request("UsesLibrary.quoteACopy [\"s\", \"" + change + "\"]", Expectation.COMMITS),
            request("Shelf/s.changeThenQuote [\"" + change + "\"]", Expectation.COMMITS)));
  }

  @Test
  void aListThatAGetterMakesOnFirstUseIsNoCache() {
    Testkit testkit =
        new CompiledTestkit(Testkit.compile(read("UsesLibrary.java", library)), Mode.LOCAL);
    assertThat(testkit.run(Call.parse("UsesLibrary.order []")).toString())
        .contains("{\"lines\":[\"tea\"]}");
  }

  @Test
  void aWarningNamesTheUsersLine() {
    assertThat(Compiler.compileAndExplain(read("UsesLibrary.java", library)).warnings())
        .anyMatch(warning -> warning.location().text().contains("return Library.run(what)"))
        .anyMatch(
            warning ->
                warning.location().text().contains("return Library.now()")
                    && warning.what().endsWith("Every request that gets here aborts."))
        .allMatch(warning -> warning.location().sourcePath().equals("UsesLibrary.java"));
  }

  @Test
  void aClassThatCannotBeInitialisedIsOneErrorInTheUsersCode(@TempDir Path folder)
      throws IOException {
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            """
        public class Main {
          @baton.Workflow public static String home() { return tools.Library.Host.HOME; }
        }
        """);
    assertThatThrownBy(() -> Compiler.compile(Path.of(source + File.pathSeparator + library)))
        .hasMessageStartingWith(
            "Main.java:2: error[B010]: Library.Host cannot be initialised: System.getenv")
        .hasMessageEndingWith("1 error");
  }

  @Test
  void soIsACallThatCannotEndWithoutSuchAClass(@TempDir Path folder) throws IOException {
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            """
        public class Main {
          @baton.Workflow public static String home() { return tools.Library.home(); }
          @baton.Workflow public static String again() { return tools.Library.home(); }
        }
        """);
    assertThatThrownBy(() -> Compiler.compile(Path.of(source + File.pathSeparator + library)))
        .hasMessageStartingWith(
            "Main.java:2: error[B010]: Library.home cannot run, since Library.Host cannot be")
        .hasMessageEndingWith("1 error");
  }

  @Test
  void aDependencysMethodThatGrowsTooLargeIsAnErrorInTheUsersCode(@TempDir Path folder)
      throws IOException {
    String table =
        "package tools; public class Big { public static void fill(java.util.Map<String, String> map) { %s } }";
    Path big =
        Files.writeString(
            folder.resolve("Big.java"), table.formatted("map.put(\"a\", \"b\");".repeat(5_000)));
    write("tools/Big.class", ApplicationReader.read(big).originalBytes().get("tools/Big"));
    Path source =
        Files.writeString(
            folder.resolve("Main.java"),
            "public class Main { @baton.Workflow public static void run() { tools.Big.fill(new java.util.HashMap<>()); } }");
    assertThatThrownBy(() -> Compiler.compile(Path.of(source + File.pathSeparator + library)))
        .hasMessageStartingWith("Main.java:1: error[B010]")
        .hasMessageContaining("Big.fill is over the JVM's limit");
  }

  @Test
  void log4jAndCommonsLoggingWriteToTheRequestsLog() throws URISyntaxException {
    Path both = Path.of(jarOf(LogManager.class) + File.pathSeparator + jarOf(LogFactory.class));
    CompiledTestkit testkit =
        new CompiledTestkit(Testkit.compile(read("OtherLoggers.java", both)), Mode.LOCAL);
    testkit.run(Call.parse("OtherLoggers.pay [2]"));
    assertThat(testkit.logLines())
        .containsExactly(
            new LogLine("INFO", "OtherLoggers", "paying 2 to Ada"),
            new LogLine("ERROR", "OtherLoggers", "[2]"),
            new LogLine("WARN", "till", "rings {}: java.lang.IllegalStateException: jammed"));
  }

  @Test
  void guavaAndTheConcurrentClassesAreStoredPassedAndUndone() throws URISyntaxException {
    compare(
        read("UsesGuava.java", jarOf(ImmutableList.class)),
        List.of(
            request("UsesGuava.open []", Expectation.COMMITS),
            request("UsesGuava.sell [\"a\", \"b\", 1]", Expectation.COMMITS),
            request("UsesGuava.sell [\"a\", \"b\", 50]", Expectation.ABORTS),
            request("UsesGuava.sell [\"a\", \"b\", 2]", Expectation.COMMITS)));
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void soIsAFilteredMapBesideTheMapBeneathIt() throws URISyntaxException {
    compare(
        read("FilteredMap.java", jarOf(ImmutableList.class)),
        List.of(
            request("FilteredMap.open []", Expectation.COMMITS),
            request("FilteredMap/m.fail []", Expectation.ABORTS),
            request("FilteredMap/m.show []", Expectation.COMMITS)));
  }

  @ParameterizedTest
  @EnumSource
  void linesTravelWithTheirTransactionAndAreBounded(Mode mode) throws URISyntaxException {
    CompiledTestkit testkit =
        new CompiledTestkit(Testkit.compile(read("Logs.java", jarOf(LoggerFactory.class))), mode);

    testkit.run(Call.parse("Logs.pay [2]"));
    assertThat(testkit.logLines())
        .containsExactly(
            new LogLine("INFO", "Logs", "paying 2 times with java.lang.Object"),
            new LogLine("WARN", "till", "request-1 rings 0"),
            new LogLine("WARN", "till", "request-1 rings 1"));

    testkit.run(Call.parse("Logs.pay [0]"));
    assertThat(testkit.logLines())
        .hasSize(2)
        .last()
        .isEqualTo(
            new LogLine("ERROR", "Logs", "failed early: java.lang.IllegalStateException: nothing"));

    testkit.run(Call.parse("Logs.pay [100]"));
    assertThat(testkit.logLines())
        .hasSize(65)
        .last()
        .extracting(LogLine::text)
        .asString()
        .startsWith("37 more lines");
  }

  private static void compare(Application application, List<TestRequest> requests) {
    CorpusApplication subject =
        new CorpusApplication(
            new SourceApplication("libraries", Map.of(), requests, false), application.classPath());
    assertThat(
            DifferCampaign.run(subject, LimitCoverage.QUICK, Duration.ofMinutes(10)).differences())
        .isEmpty();
  }

  private static Application read(String source, Path... dependencies) {
    StringBuilder classPath = new StringBuilder(SOURCES.resolve(source).toString());
    for (Path dependency : dependencies) {
      classPath.append(File.pathSeparator).append(dependency);
    }
    return ApplicationReader.read(Path.of(classPath.toString()));
  }

  private static TestRequest request(String call, Expectation expectation) {
    return new TestRequest(Call.parse(call), expectation);
  }

  private static Path jarOf(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private static void write(String name, byte[] content) throws IOException {
    Files.createDirectories(library.resolve(name).getParent());
    Files.write(library.resolve(name), content);
  }
}
