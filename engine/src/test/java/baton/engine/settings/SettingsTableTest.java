package baton.engine.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Settings;
import baton.steps.Range;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTableTest {
  public record Pair(@Range(min = 1) int left, @Range(min = 1) int right) {}

  public static final class Group {
    @Agreed public List<DayOfWeek> days = List.of(DayOfWeek.MONDAY);
  }

  public static final class Sample {
    @Agreed
    @Range(min = 1, max = 9)
    public int count = 3;

    @Range(min = 0, max = Range.HEAP)
    public long bytes = 5;

    public Pair pair = new Pair(1, 2);
    public final Group group = new Group();
  }

  private final Sample sample = new Sample();
  private final SettingsTable table = new SettingsTable(sample, 1_000);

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
          days  | ,          | one of monday,
          speed | 1          | knows bytes, count, days, left, right, not speed.
          """)
  void refusesWithTheRange(String name, String text, String clue) {
    assertThatThrownBy(() -> table.set(name, text))
        .isInstanceOf(InvalidSetting.class)
        .hasMessageContaining(clue);
  }

  @Test
  void onlyAgreedValuesPassToAnotherWorker() {
    Map.of("count", "9", "bytes", "7", "right", "8", "days", "friday,SUNDAY").forEach(table::set);
    Sample other = new Sample();
    new SettingsTable(other, 1_000).adopt(table.agreed());

    assertThat(sample.pair).isEqualTo(new Pair(1, 8));
    assertThat(other.count).isEqualTo(9);
    assertThat(other.group.days).containsExactly(DayOfWeek.FRIDAY, DayOfWeek.SUNDAY);
    assertThat(other.bytes).isEqualTo(5);
  }

  @Test
  void theAgreedDefaultsAreWithinTheirRanges() {
    SettingsTable real = new SettingsTable(new Settings(), Long.MAX_VALUE);
    Map<String, String> defaults = real.agreed();
    defaults.forEach(real::set);

    assertThat(real.agreed()).isNotEmpty().isEqualTo(defaults);
  }
}
