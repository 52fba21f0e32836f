package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class WorkerDefaultsTest {
  @Test
  void theMachinesLocaleAndZoneChangeNoResult(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("Shop.java"),
        """
        public class Shop {
          static final String PRICE = String.format("%.1f", 2.5);

          @baton.Workflow public static String show() { return PRICE + String.format(" %.1f %tH", 1.5, 0L); }
        }
        """);
    Locale locale = Locale.getDefault();
    TimeZone zone = TimeZone.getDefault();
    Locale.setDefault(Locale.GERMANY);
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    try {
      for (Testkit testkit : List.of(Testkit.plain(folder), Testkit.compiled(folder))) {
        assertThat(testkit.run(Call.of("Shop", "show")).json()).isEqualTo("\"2.5 1.5 00\"");
      }
      assertThat(Locale.getDefault()).isEqualTo(Locale.GERMANY);
    } finally {
      Locale.setDefault(locale);
      TimeZone.setDefault(zone);
    }
  }
}
