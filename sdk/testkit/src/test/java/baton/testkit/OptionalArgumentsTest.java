package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.compiler.application.ApplicationReader;
import baton.steps.calls.Exactness;
import baton.steps.calls.UnorderedArrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A caller that does not know an optional parameter goes on as before. */
class OptionalArgumentsTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;

      public class Desk {
        @Workflow public static String book(List<Long> days, Optional<String> note, OptionalInt floor) {
          return days + " " + note + " " + floor;
        }
        @Workflow public static void move(Optional<String> note, String room) {}
      }
      """;
  private static final String WITH_NEITHER = "[] Optional.empty OptionalInt.empty";

  static Stream<Testkit> testkits() {
    var application = ApplicationReader.fromSources(SOURCE);
    return Stream.of(
        new PlainApplication(application).newTestkit(),
        new CompiledTestkit(Testkit.compile(application), Mode.REMOTE));
  }

  @ParameterizedTest
  @MethodSource("testkits")
  void oneThatIsLeftOutIsEmptyAndMakesTheSameCallAsNull(Testkit testkit) {
    assertThat(testkit.run(book("[[]]")).result().asText()).isEqualTo(WITH_NEITHER);
    assertThat(testkit.run(book("{\"floor\":3,\"days\":[1]}")).result().asText())
        .isEqualTo("[1] Optional.empty OptionalInt[3]");

    for (String spelling : new String[] {"[[]]", "[[],null]", "{\"days\":[]}"}) {
      assertThat(testkit.encode(book(spelling), UnorderedArrays.NONE))
          .isEqualTo(testkit.encode(book("[[],null,null]"), UnorderedArrays.NONE));
    }
  }

  @ParameterizedTest
  @MethodSource("testkits")
  void noOtherMayBeLeftOut(Testkit testkit) {
    assertThatThrownBy(() -> testkit.run(Call.parse("Desk.move []")))
        .hasMessageContaining("too few arguments");
    assertThatThrownBy(() -> testkit.run(book("{}"))).hasMessageContaining("'days' is missing");
    assertThatThrownBy(() -> testkit.run(book("[[],null,null,null]")))
        .hasMessageContaining("too many arguments");
  }

  @ParameterizedTest
  @MethodSource("testkits")
  void aDescriptionMayLackOnlyThoseThatAreEmpty(Testkit testkit) {
    assertThat(runDescribingTheFirst(testkit, "[[]]").result().asText()).isEqualTo(WITH_NEITHER);
    assertThat(runDescribingTheFirst(testkit, "[[],\"late\"]").errorMessage())
        .isEqualTo("the description does not fit the JSON");
  }

  private static Reply runDescribingTheFirst(Testkit testkit, String arguments) {
    Exactness described = Exactness.of("described", "list;array 0");
    return testkit.run("id", testkit.nextFacts(testkit.time()), book(arguments), described);
  }

  private static Call book(String arguments) {
    return Call.parse("Desk.book " + arguments);
  }
}
