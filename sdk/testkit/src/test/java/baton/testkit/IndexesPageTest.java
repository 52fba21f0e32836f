package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.program.Program;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The code in {@code docs/indexes.md} does what that page says, uncompiled and compiled. */
class IndexesPageTest {
  private static PlainApplication plain;
  private static Program compiled;

  @BeforeAll
  static void compile() throws IOException {
    String source = Pages.examplesIn("indexes.md", "Indexes");
    plain = new PlainApplication(ApplicationReader.fromSources(source));
    compiled = Testkit.compile(ApplicationReader.fromSources(source));
  }

  static Stream<Testkit> both() {
    return Stream.of(plain.newTestkit(), new CompiledTestkit(compiled, Mode.REMOTE));
  }

  @ParameterizedTest
  @MethodSource("both")
  void aMemberWhoAsksForATakenAddressKeepsTheirOwn(Testkit kit) {
    kit.run(Call.of("Member", "join", "ann", "a@x")).result();
    kit.run(Call.of("Member", "join", "bo", "b@x")).result();

    Reply refused = kit.run(Call.on("Member", "bo", "changeEmail", "a@x"));

    assertThat(refused).isEqualTo(Reply.aborted("baton.AlreadyExists", "membersByEmail/a@x"));
    assertThat(kit.run(Call.of("Member", "withEmail", "b@x")).json()).isEqualTo("\"bo\"");
    assertThat(kit.state())
        .hasSize(3)
        .containsEntry("index membersByEmail", "{a@x: &Member/ann; b@x: &Member/bo}");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aMonthOfOneCityComesInPages(Testkit kit) {
    kit.run(Call.of("Calendar", "announce", "Oslo", "2027-06-01", "Norma")).result();
    kit.run(Call.of("Calendar", "announce", "Oslo", "2027-05-31", "Carmen")).result();
    kit.run(Call.of("Calendar", "announce", "Oslo", "2027-05-01", "Tosca")).result();
    kit.run(Call.of("Calendar", "announce", "Oslo", "2027-05-01", "Aida")).result();
    kit.run(Call.of("Calendar", "announce", "Rome", "2027-05-02", "Otello")).result();

    JsonNode first = kit.run(Call.of("Calendar", "inMonth", "Oslo", "2027-05-01", null)).result();
    String cursor = first.path("next").asText();

    assertThat(first.findValuesAsText("show")).containsExactly("Aida", "Tosca");
    assertThat(kit.run(Call.of("Calendar", "inMonth", "Oslo", "2027-05-01", cursor)).json())
        .isEqualTo("{\"values\":[{\"show\":\"Carmen\",\"date\":\"2027-05-31\"}],\"next\":null}");
    assertThat(kit.state()).containsKey("index shows/Oslo");
  }

  @ParameterizedTest
  @MethodSource("both")
  void aRaffleEmptiesItsQueueAHundredAtATime(Testkit kit) {
    kit.run(Call.of("Raffle", "open", "r")).result();
    for (int stake = 1; stake <= 250; stake++) {
      kit.run(Call.on("Raffle", "r", "enter", stake)).result();
    }
    kit.run(Call.on("Raffle", "r", "close")).result();
    for (int stretch = 1; stretch <= 4; stretch++) {
      kit.wake("Raffle/r", Instant.ofEpochSecond(86_400L * stretch)).result();
    }

    assertThat(kit.status("Raffle/r").result().path("result").asInt()).isEqualTo(250 * 251 / 2);
    assertThat(kit.state()).containsOnlyKeys("Raffle/r");
  }
}
