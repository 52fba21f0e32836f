package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Caller;
import baton.World;
import baton.client.BatonClient;
import baton.client.ClientSettings;
import baton.compiler.application.ApplicationReader;
import baton.testkit.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallerTest {
  private static final String LOCKER =
      """
      import baton.*;
      public class Locker extends Entity {
        private Caller owner;
        Locker(String key) { super(key); }
        String claim() { owner = Request.caller(); return owner.subject(); }
        @Workflow public static void build(String key) { new Locker(key); }
        @Workflow(signedIn = true) public static String rent(String first, String second) {
          Caller me = Request.caller();
          return get(Locker.class, first).claim() + get(Locker.class, second).claim() + me.has("roles", "staff");
        }
        @Workflow(signedIn = true, readOnly = true) public String show() {
          return owner.subject() + owner.claims() + Request.caller().subject();
        }
      }
      """;
  private static final Caller ADA = new Caller("ada", Map.of("roles", List.of("member", "staff")));

  @TempDir private Path sources;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCallerFollowsItsRequestAndCanBeStored(boolean isCompiled) throws IOException {
    Testkit testkit = withTwoLockers(isCompiled);

    assertThat(testkit.run(Call.of("Locker", "rent", "a", "b").from(ADA)))
        .isEqualTo(new Reply(true, "\"adaadatrue\""));
    assertThat(testkit.run(Call.on("Locker", "b", "show").from(Caller.named("bob"))))
        .isEqualTo(new Reply(true, "\"ada{roles=[member, staff]}bob\""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextRequestDoesNotInheritACaller(boolean isCompiled) throws IOException {
    Testkit testkit = withTwoLockers(isCompiled);
    testkit.run(Call.of("Locker", "rent", "a", "b").from(ADA));

    assertThat(testkit.run(Call.of("Locker", "rent", "a", "b")))
        .isEqualTo(Reply.aborted(IllegalStateException.class.getName(), World.PROBLEM_WITH_CALLER));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUserCannotCallAnUnmarkedWorkflow(boolean isCompiled) throws IOException {
    Testkit testkit = withTwoLockers(isCompiled);

    assertThatThrownBy(() -> testkit.run(Call.of("Locker", "build", "c").from(ADA)))
        .hasMessageContaining("not of a workflow for signed-in users");
  }

  @ParameterizedTest
  @EnumSource(Mode.class)
  void theCallerOutlastsStoringAndRewinding(Mode mode) throws IOException {
    Files.writeString(sources.resolve("Locker.java"), LOCKER);
    Testkit testkit = new CompiledTestkit(Testkit.compile(ApplicationReader.read(sources)), mode);
    testkit.run(Call.of("Locker", "build", "a"));
    testkit.run(Call.of("Locker", "build", "b"));

    assertThat(testkit.run(Call.of("Locker", "rent", "a", "b").from(ADA)))
        .isEqualTo(new Reply(true, "\"adaadatrue\""));
  }

  @Test
  void eachUserOfItsServerHasIdsOfTheirOwn() throws IOException {
    try (TestServer server = withTwoLockers(true).serve()) {
      assertThat(rentAs(ADA, server)).isEqualTo("adaadatrue");
      assertThat(rentAs(Caller.named("bob"), server)).isEqualTo("bobbobfalse");
      assertThat(rentAs(Caller.named("ada"), server)).isEqualTo("adaadatrue");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static final String ME = Request.caller().subject(); protected Void run() { return null; } | by a static initialiser
          protected Void run() { await("x", () -> Request.caller() != null); return null; }          | uses Request.caller()
          """)
  void theCompilerRefusesACallerWhereThereIsNoRequest(String members, String problem)
      throws IOException {
    Files.writeString(
        sources.resolve("Job.java"),
        """
        import baton.*;
        public class Job extends Run<Void> {
          Job(String key) { super(key); }
          @Workflow(signedIn = true) public static void begin() { new Job("j"); }
          %s
        }
        """
            .formatted(members));

    assertThatThrownBy(() -> Testkit.compiled(sources)).hasMessageContaining(problem);
  }

  private static String rentAs(Caller user, TestServer server) {
    var settings = ClientSettings.of(List.of(server.url())).withToken(server.tokenOf(user));
    try (BatonClient client = new BatonClient(settings)) {
      return client.call(
          baton.client.Call.named("Locker", null, "rent", Json.parse("[\"a\",\"b\"]"))
              .returning(String.class)
              .withId("r1"));
    }
  }

  private Testkit withTwoLockers(boolean isCompiled) throws IOException {
    Files.writeString(sources.resolve("Locker.java"), LOCKER);
    Testkit testkit = isCompiled ? Testkit.compiled(sources) : Testkit.plain(sources);
    testkit.run(Call.of("Locker", "build", "a"));
    testkit.run(Call.of("Locker", "build", "b"));
    return testkit;
  }
}
