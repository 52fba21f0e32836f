package baton.server.rehearsal;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import baton.testkit.Testkit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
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

  private static Map<String, Long> countsOfArgument(int index, List<String> arguments) {
    return arguments.stream().collect(groupingBy(json -> json.split(",", -1)[index], counting()));
  }

  private static LoadScript scriptFor(String example, String samples) {
    Path sources = Path.of(System.getProperty("baton.home"), "examples", example, "src/main/java");
    Program program = Testkit.compile(ApplicationReader.read(sources));
    Program scratch = program.forScratchState();
    ScratchState empty = new ScratchState(scratch, _ -> Optional.empty());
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
