package baton.engine.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.settings.Settings;
import baton.steps.Help;
import baton.steps.Range;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SettingsTableTest {
  public record Pair(
      @Range(min = 1) int left,
      @Range(min = 1) int right,
      @Help("Whether.") @Agreed boolean flag) {}

  public record Sample(
      @Help("How many.") @Agreed @Range(min = 1, max = 9) int count,
      @Range(min = 0, max = Range.HEAP) long bytes,
      Pair pair) {}

  private static final Sample SAMPLE = new Sample(3, 5, new Pair(1, 2, false));
  private static final long HEAP_BYTES = 1_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count | 0          | from 1 to 9, and by default is 3.
          count | 10         | from 1 to 9
          count | 4294967297 | from 1 to 9
          bytes | 1001       | from 0 to 1000, the size of the heap
          right | -1         | from 1 to
          flag  | 1          | true or false
          speed | 1          | knows count, flag, not speed.
          """)
  void refusesWithTheRange(String name, String text, String clue) {
    assertThatThrownBy(() -> SettingsTable.with(SAMPLE, Map.of(name, text), HEAP_BYTES))
        .isInstanceOf(InvalidSetting.class)
        .hasMessageContaining(clue);
  }

  @Test
  void onlyAgreedValuesPassToAnotherWorker() {
    Map<String, String> values = Map.of("count", "9", "bytes", "7", "right", "8", "flag", "true");
    Sample leader = SettingsTable.with(SAMPLE, values, HEAP_BYTES);

    assertThat(leader).isEqualTo(new Sample(9, 7, new Pair(1, 8, true)));
    assertThat(SettingsTable.with(SAMPLE, SettingsTable.agreed(leader), HEAP_BYTES))
        .isEqualTo(new Sample(9, 5, new Pair(1, 2, true)));
  }

  @Test
  void theDefaultsSurviveAsText() {
    Map<String, String> defaults = SettingsTable.all(Settings.DEFAULT);

    assertThat(SettingsTable.with(Settings.DEFAULT, defaults, Long.MAX_VALUE))
        .isEqualTo(Settings.DEFAULT);
  }

  @Test
  void settingsThatDependOnEachOtherChangeTogether() {
    Map<String, String> both = Map.of("heartbeatMillis", "1000", "silenceMillis", "2000");

    assertThat(SettingsTable.with(Settings.DEFAULT, both, HEAP_BYTES).membership().silenceMillis())
        .isEqualTo(2_000);
    assertThatThrownBy(() -> Settings.DEFAULT.with("heartbeatMillis", 1_000))
        .isInstanceOf(InvalidSetting.class)
        .hasMessageContaining("at least twice");
  }

  static Stream<Object> groups() {
    return Component.of(Settings.class).stream()
        .map(group -> group.valueIn(Settings.DEFAULT))
        .filter(group -> group != Settings.DEFAULT.limits());
  }

  @ParameterizedTest
  @MethodSource("groups")
  void eachConstructorRefusesEachNumberBelowItsRange(Record group) {
    List<Component> components = Component.of(group.getClass());
    for (Component wrong : components) {
      if (wrong.range() != null) {
        Object[] arguments =
            components.stream()
                .map(
                    each ->
                        each == wrong
                            ? (Object) (int) (wrong.range().min() - 1)
                            : each.valueIn(group))
                .toArray();
        assertThatThrownBy(() -> group.getClass().getConstructors()[0].newInstance(arguments))
            .cause()
            .isInstanceOf(InvalidSetting.class)
            .hasMessageStartingWith(wrong.name() + " cannot be");
      }
    }
  }
}
