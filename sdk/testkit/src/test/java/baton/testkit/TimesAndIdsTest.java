package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both testkits read and write UUIDs and times as a worker does. */
class TimesAndIdsTest {
  private static final String SHOP =
      """
      import baton.*;
      import java.time.*;
      import java.util.*;
      public class Shop {
        @Workflow public static UUID id(UUID id) { return id; }
        @Workflow public static Map<OffsetDateTime, Date> times(Map<OffsetDateTime, Long> given) {
          Map<OffsetDateTime, Date> dates = new LinkedHashMap<>();
          given.forEach((time, millis) -> dates.put(time, new Date(millis)));
          return dates;
        }
      }
      """;

  @Test
  void theyAgreeOnWhatIsReadWrittenAndRefused(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("Shop.java"), SHOP);
    Call twice = Call.parse("Shop.times [{\"2031-05-06T09:30Z\": 1, \"2031-05-06T09:30:00Z\": 2}]");

    for (Testkit testkit : List.of(Testkit.plain(folder), Testkit.compiled(folder))) {
      assertThat(testkit.run(Call.parse("Shop.times [{\"2031-05-06 09:30+0200\": 1}]")).result())
          .hasToString("{\"2031-05-06T09:30:00+02:00\":\"1970-01-01T00:00:00.001Z\"}");
      assertThatThrownBy(() -> testkit.run(Call.parse("Shop.id [\"1-2-3-4-5\"]")))
          .hasMessageContaining("such as");
      assertThatThrownBy(() -> testkit.run(twice)).hasMessageContaining("two spellings");
    }
  }
}
