package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Workflow;
import baton.abi.util.ArrayList;
import baton.abi.util.TreeSet;
import baton.steps.release.CompilerRelease;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The texts here are logged and stored, so every later release must take them alike. */
class DescribedCallsTest {
  private static final String ARGUMENTS = "[[\"b\",\"a\"],[\"b\",\"a\"]]";
  private static final String ONE_SET_TWICE =
      "scalar :java.lang.String;sorted_set &2 =reverse 0*2;array :[Ljava.lang.Object%3B 1*2";

  public record Row(List<String> left, List<String> right, Optional<String> note) {}

  public static final class Hall {
    @Workflow
    public static Row seat(Collection<String> left, Collection<String> right) {
      return null;
    }

    @Workflow
    public static void tally(List<String> names, List<Long> counts) {}
  }

  private static final Catalogue NEW = catalogueOf(CompilerRelease.V0_4_0);
  private static final Catalogue OLD = catalogueOf(CompilerRelease.V0_3_1);

  private static Catalogue catalogueOf(CompilerRelease release) {
    return Catalogue.of(List.of(Hall.class, Row.class), List.of(), release);
  }

  private static byte[] call(Catalogue catalogue, String exact, String description) {
    return catalogue.mark(
        catalogue.encode("Hall", null, "seat", ARGUMENTS), Exactness.of(exact, description));
  }

  private static String reply(Catalogue catalogue, Row row, int maxBytes) {
    return new String(catalogue.workflows().getFirst().resultJson(row, maxBytes), UTF_8);
  }

  @Test
  void aDescriptionSaysWhatArrivesAndIsNoPartOfTheCallsIdentity() {
    byte[] described = call(NEW, "described", ONE_SET_TWICE);
    Object[] arguments = NEW.open(described).arguments(null);

    assertThat(arguments[0]).isSameAs(arguments[1]).isInstanceOf(TreeSet.class);
    assertThat(((SortedSet<?>) arguments[0]).first()).isEqualTo("b");
    assertThat(CallBytes.identity(described)).isEqualTo(call(NEW, null, null));
    assertThat(CallJson.of(described).arguments()).isEqualTo(ARGUMENTS);
    assertThat(CallBytes.textsIn(described, 9)).containsExactly("b", "a", "b", "a");
  }

  @Test
  void oneObjectCannotBeGivenForTwoTypes() {
    byte[] call =
        NEW.mark(
            NEW.encode("Hall", null, "tally", "[[\"a\"],[1]]"),
            Exactness.of("true", "scalar;list &1 0;array 1*2"));

    assertThatThrownBy(() -> NEW.open(call).arguments(null))
        .hasMessage("one object is given as a List<String> and as a List<Long>");
  }

  @Test
  void oneObjectCannotBeGivenForTwoValues() {
    byte[] call =
        NEW.mark(
            NEW.encode("Hall", null, "seat", "[[\"b\",\"a\"],[\"c\",\"a\"]]"),
            Exactness.of("described", ONE_SET_TWICE));

    assertThatThrownBy(() -> NEW.open(call).arguments(null))
        .hasMessage("one object is given with two values");
  }

  @Test
  void anEarlierJarLogsWhatItDidAndRefusesWhatWouldDiffer() {
    assertThat(call(OLD, "true", ONE_SET_TWICE)).isEqualTo(call(OLD, "true", null));
    assertThatThrownBy(() -> call(OLD, "described", ONE_SET_TWICE))
        .isInstanceOf(BadCall.class)
        .hasMessageContaining("0.4.0");
  }

  @Test
  void onlyAResultThatIsNotPlainIsDescribedAndOnlyByANewJar() {
    List<String> names = new ArrayList<>(List.of("a"));
    Row plain = new Row(names, new ArrayList<>(names), Optional.empty());
    Row repeating = new Row(names, names, Optional.empty());
    String json = "{\"left\":[\"a\"],\"right\":[\"a\"],\"note\":null}";

    assertThat(reply(NEW, plain, 1_000)).isEqualTo(json);
    assertThat(reply(OLD, repeating, 1_000)).isEqualTo(json);
    assertThat(ResultDetails.withoutDescription(reply(NEW, repeating, 1_000))).isEqualTo(json);
    assertThat(ResultDetails.detailsIn(reply(NEW, repeating, 1_000)))
        .contains(
            "{\"description\": \"scalar :java.lang.String;list &2 0;optional :java.util.Optional;"
                + "object :baton.steps.calls.DescribedCallsTest$Row .left>1 .right>1 .note>2\"}");
    assertThat(reply(NEW, new Row(null, null, null), 1_000)).contains("null;object");
    assertThat(reply(NEW, repeating, 140)).startsWith(json).contains("unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "list 0",
        "nonsense",
        "null;list 0*2000000000",
        "null;list 0*-1",
        "null;list 0*99999999999",
        "null;object .a",
        "null;list 0*200;list 1*200;list 2*200"
      })
  void aMalformedOrHugeDescriptionIsRefusedBeforeItIsLogged(String description) {
    assertThatThrownBy(() -> call(NEW, "true", description)).isInstanceOf(BadCall.class);
    assertThatThrownBy(() -> call(NEW, "true", "null;".repeat(300_000) + description))
        .hasMessageContaining("over 1 MB");
  }

  @Test
  void aDamagedDescriptionGivesTheSentElementsOrARefusal() {
    String[] words =
        "0 1 1*2 0*3 &1 =natural =x @a/b :java.lang.Runtime .a>0 ;list ;object ;unknown ;null ;entry ;enum_set ;sorted_map ;priority_queue ;optional ;overridden ;omitted"
            .split(" ");
    Random random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 5_000; round++) {
      List<String> parts = new ArrayList<>(List.of(ONE_SET_TWICE.split(" |(?=;)")));
      parts.set(random.nextInt(parts.size()), words[random.nextInt(words.length)]);
      parts.add(random.nextInt(parts.size()), words[random.nextInt(words.length)]);
      try {
        byte[] call = call(NEW, "true", String.join(" ", parts).replace(" ;", ";"));
        for (Object argument : NEW.open(call).arguments(null)) {
          assertThat(((Collection<?>) argument).toArray()).containsExactlyInAnyOrder("a", "b");
        }
        accepted++;
      } catch (BadCall | IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageMatching(".+");
      }
    }
    assertThat(accepted).isPositive();
  }
}
