package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.values.RunnerThread;
import baton.conformance.faults.FaultCampaign;
import baton.simulator.cluster.FillSimulation;
import baton.simulator.cluster.LastingFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the campaign notices the loss of each of the async scheduler's rules. The bugs are
 * edits to its sources, in {@code scheduler-bugs.txt}. With {@code -Dbaton.judge-only=true} the
 * scheduler's own assertions are taken out too, and {@code -Dbaton.bugs=REGEX} picks some of the
 * bugs. {@code -Dbaton.first-seed=N} shows that a catch was no luck. {@code -Dbaton.shard=2/4} runs
 * every fourth case, from the second.
 */
@Tag("campaign")
class SchedulerPlantedBugsTest {

  /** Seeds of a storm are short, and some of its bugs are rare. */
  private static final Map<String, Integer> MAX_SEEDS =
      Map.ofEntries(
          Map.entry("RACES", 400),
          Map.entry("READS", 400),
          Map.entry("PENDING", 200),
          Map.entry("PATTERNS", 400),
          Map.entry("STORM", 1_500),
          Map.entry("FORECASTS", 20),
          Map.entry("TALLIES", 60),
          Map.entry("POLLS", 100),
          Map.entry("FILLS", 300),
          Map.entry("LAYERS", 400));

  /** Begins the name of a campaign under one {@link LastingFault}. */
  private static final String LASTING = "LASTING_";

  /** Whole clusters, with crashes between snapshots' cuts and their commits. */
  private static final String CUTS = "CUTS";

  /** Some bugs need a certain pair of workers in a large cluster. */
  private static final int MAX_CLUSTER_SEEDS = 1_000;

  private static final Path SOURCES =
      Path.of(
          System.getProperty("baton.home"), "runtime/engine/src/main/java/baton/engine/scheduler");
  private static final Edit NO_ASSERTIONS =
      new Edit("common/Invariants", "if (!holds)", "if (false)");

  /** White space in the old text matches any. */
  record Edit(String file, String oldText, String newText) {}

  record Bug(String name, String campaign, Edit edit) {
    @Override
    public String toString() {
      return name;
    }
  }

  @TempDir private Path folder;

  static Stream<Bug> bugs() throws IOException {
    return shardOf(allBugs().toList());
  }

  static Stream<String> schedulerCampaigns() {
    return shardOf(
        List.of("RACES", "READS", "PENDING", "PATTERNS", "STORM", "FORECASTS", "TALLIES", "POLLS"));
  }

  private static <T> Stream<T> shardOf(List<T> cases) {
    String[] numberAndCount = System.getProperty("baton.shard", "1/1").split("/");
    int count = Integer.parseInt(numberAndCount[1]);
    return IntStream.iterate(
            Integer.parseInt(numberAndCount[0]) - 1, i -> i < cases.size(), i -> i + count)
        .mapToObj(cases::get);
  }

  private static Stream<Bug> allBugs() throws IOException {
    String text =
        new String(
            SchedulerPlantedBugsTest.class
                .getResourceAsStream("/scheduler-bugs.txt")
                .readAllBytes(),
            UTF_8);
    return Stream.of(text.split("\n\n"))
        .filter(
            block ->
                !block.startsWith("#")
                    && Pattern.compile(System.getProperty("baton.bugs", "")).matcher(block).find())
        .map(block -> block.lines().toList())
        .map(
            lines ->
                new Bug(
                    lines.get(0),
                    lines.get(1).split(" ")[0],
                    new Edit(
                        lines.get(1).split(" ")[1],
                        lines.get(2).substring(2),
                        lines.get(3).substring(1))));
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void isCaught(Bug bug) throws Exception {
    compile(
        Boolean.getBoolean("baton.judge-only")
            ? List.of(bug.edit, NO_ASSERTIONS)
            : List.of(bug.edit));

    String failure = firstFailure(bug.campaign);

    System.out.println(bug + ": " + failure);
    assertThat(failure).isNotNull();
  }

  @ParameterizedTest
  @MethodSource("schedulerCampaigns")
  void theSameSeedsPassWithNothingPlanted(SchedulerCampaign campaign) throws Exception {
    assertThat(firstFailure(campaign.name())).isNull();
  }

  /** Returns the first seed that fails and how, or null. */
  static final class Search implements BiFunction<String, Integer, String> {
    @Override
    public String apply(String campaign, Integer seedCount) {
      int first = Integer.getInteger("baton.first-seed", 0);
      for (int seed = first; seed < first + seedCount; seed++) {
        try {
          if (campaign.equals("FILLS")) {
            new FillSimulation(seed).run();
          } else if (campaign.equals("LAYERS")) {
            new FaultCampaign().withPending().runWithLayers(seed);
          } else if (campaign.equals(CUTS)) {
            new FaultCampaign().withPending().runWithCrashesAfterCuts(seed, 5);
          } else if (campaign.startsWith(LASTING)) {
            new FaultCampaign()
                .runLasting(seed, LastingFault.valueOf(campaign.substring(LASTING.length())));
          } else {
            SchedulerCampaign.valueOf(campaign).run(seed, null);
          }
        } catch (AssertionError | RuntimeException caught) {
          return "seed " + seed + ", " + caught.toString().lines().findFirst().orElseThrow();
        }
      }
      return null;
    }
  }

  @SuppressWarnings("unchecked")
  private String firstFailure(String campaign) throws Exception {
    var search =
        (BiFunction<String, Integer, String>)
            new ReplacingLoader(this::planted).newInstanceOf(Search.class);
    FutureTask<String> task =
        new FutureTask<>(
            () -> search.apply(campaign, MAX_SEEDS.getOrDefault(campaign, MAX_CLUSTER_SEEDS)));
    new RunnerThread("seeds", task).start();
    return task.get();
  }

  private byte[] planted(String className, byte[] original) {
    Path file = folder.resolve(className.replace('.', '/') + ".class");
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : original;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compile(List<Edit> edits) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                folder.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (Edit edit : edits) {
      Path source = SOURCES.resolve(edit.file + ".java");
      String pattern =
          Stream.of(edit.oldText.split(" +"))
              .map(Pattern::quote)
              .collect(Collectors.joining("\\s+"));
      Matcher matcher = Pattern.compile(pattern).matcher(Files.readString(source));
      assertThat(matcher.results()).as("places of `%s` in %s", edit.oldText, edit.file).hasSize(1);
      String edited = matcher.replaceFirst(Matcher.quoteReplacement(edit.newText));
      arguments.add(Files.writeString(folder.resolve(source.getFileName()), edited).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
  }
}
