package baton.server.rehearsal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.state.StateKey;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A script must reach the busy workflows of applications that it knows nothing about. */
class ScriptWriterTest {
  private static final int CALL_COUNT = 2_000;

  private static final String KESTRELS_STATE =
      """
      {"load": true, "class": "Loading", "method": "buyers", "args": ["b", 0, 100, 1000000000, 100000]}
      {"load": true, "class": "Setup", "method": "event", "args": ["final", 20]}
      {"load": true, "class": "Setup", "method": "sections", "args": ["final", 0, 20]}
      {"load": true, "class": "Setup", "method": "event", "args": ["gig", 20]}
      {"load": true, "class": "Setup", "method": "sections", "args": ["gig", 0, 20]}
      """;

  /** Only one call in twenty may abort, so a larger share of a script shows calls that commit. */
  private static final long MORE_THAN_THE_ABORTS = CALL_COUNT / 10;

  @Test
  void keysThatAreDeclaredAsStringsAreFound() {
    LoadScript script = scriptFor("kestrel", KESTRELS_STATE);

    assertThat(script.calls()).hasSize(CALL_COUNT);
    assertThat(script.countsByWorkflow().get("Checkout.checkout"))
        .isGreaterThan(MORE_THAN_THE_ABORTS);
  }

  @Test
  void soAreKeysThatAWorkflowPutsTogether() {
    LoadScript script =
        scriptFor(
            "tpcc",
            """
            {"load": true, "class": "Company", "method": "warehouse", "args": ["w"]}
            {"load": true, "class": "Company", "method": "items", "args": ["i", 0, 300]}
            {"load": true, "class": "Company", "method": "stock", "args": ["w", "i", 0, 300]}
            {"load": true, "class": "Company", "method": "customers", "args": ["w.d1", 0, 300]}
            {"load": true, "class": "Company", "method": "customers", "args": ["w.d2", 0, 300]}
            """);

    assertThat(script.countsByWorkflow().get("Sales.newOrder")).isGreaterThan(MORE_THAN_THE_ABORTS);
  }

  @Test
  void anApplicationWithNoEntitiesGetsSomeFromItsOwnWorkflows() {
    LoadScript script = scriptFor("transfers", "");

    assertThat(script.state()).isNotEmpty();
    assertThat(script.countsByWorkflow().get("Bank.transfer")).isGreaterThan(MORE_THAN_THE_ABORTS);
  }

  @Test
  void oneSampleBecomesMostOfTheScriptWithManyBuyersAndAHotEvent() {
    String sample =
        """
        {"class": "Checkout", "method": "checkout", "args": ["b2", 0, "gig", 7]}""";

    List<String> arguments =
        scriptFor("kestrel", KESTRELS_STATE + sample).calls().stream()
            .map(ScriptedCall::arguments)
            .filter(json -> json.endsWith(",7]"))
            .toList();

    assertThat(arguments).hasSizeGreaterThan(CALL_COUNT / 2);
    assertThat(countsOfArgument(0, arguments)).hasSizeGreaterThan(50);
    assertThat(Collections.max(countsOfArgument(2, arguments).values()))
        .isGreaterThan(arguments.size() * 3L / 10);
  }

  @Test
  void manyCallsShareEachFetch() {
    Program program = compile("kestrel").forScratchState();
    Map<StateKey, byte[]> stored = new HashMap<>();
    ScratchState loading = new ScratchState(program, _ -> Map.of());
    for (ScriptedCall call : SampleRequests.parse(KESTRELS_STATE).loads()) {
      ScratchState.Trial trial = loading.runLoading(call, "load").orElseThrow();
      loading.apply(trial);
      trial.uses().forEach(use -> stored.put(use.key(), use.after()));
    }
    List<Set<StateKey>> fetches = new ArrayList<>();
    ScratchState state =
        new ScratchState(
            program,
            keys -> {
              fetches.add(Set.copyOf(keys));
              return stored;
            });
    List<ScriptedCall> calls =
        IntStream.range(0, 100)
            .mapToObj(buyer -> "[\"b%d\", 0, \"gig\", %d]".formatted(buyer, buyer % 20))
            .map(arguments -> new ScriptedCall("Checkout", null, "checkout", arguments))
            .toList();
    List<Boolean> commits = new ArrayList<>();

    state.runAll(
        calls,
        () -> UUID.randomUUID().toString(),
        () -> true,
        (_, trial) -> commits.add(trial.hasCommitted()));

    // Some buyers are loaded with an empty wallet, or with no tickets left to buy.
    assertThat(commits).hasSize(100).filteredOn(each -> each).hasSize(95);
    assertThat(fetches).hasSizeLessThan(10);
    assertThat(fetches.stream().mapToInt(Set::size).sum()).isGreaterThan(calls.size());
  }

  private static Map<String, Long> countsOfArgument(int index, List<String> arguments) {
    return arguments.stream().collect(groupingBy(json -> json.split(",", -1)[index], counting()));
  }

  private static Program compile(String example) {
    Path sources = Path.of(System.getProperty("baton.home"), "examples", example, "src/main/java");
    return Testkit.compile(ApplicationReader.read(sources));
  }

  private static LoadScript scriptFor(String example, String samples) {
    Program program = compile(example);
    Program scratch = program.forScratchState();
    ScratchState empty = new ScratchState(scratch, _ -> Map.of());
    var effort = new ScriptWriter.Effort(CALL_COUNT, Duration.ofHours(1));

    LoadScript script =
        new ScriptWriter(
                scratch, empty, List.of(), effort, new Random(1), new Pace(() -> true, () -> 0))
            .write(SampleRequests.parse(samples), List.of());

    assertThat(scratch.storedKinds().isEmpty()).isFalse();
    assertThat(program.storedKinds().isEmpty()).isTrue();
    return script;
  }
}
