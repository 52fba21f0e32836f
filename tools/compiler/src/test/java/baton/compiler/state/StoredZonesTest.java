package baton.compiler.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.bytes.ByteWriter;
import baton.steps.program.Program;
import java.time.OffsetDateTime;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredZonesTest {
  private static final String TIME = "2020-07-01T08:00+02:00";
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          import java.time.*;
          public class Main extends Entity {
            final ZonedDateTime start = ZonedDateTime.parse("%s[Europe/Paris]");
            Main(String key) { super(key); }
            @Workflow public static void make() { new Main("k"); }
            @Workflow public static String show() { return get(Main.class, "k").start.toString(); }
          }
          """
              .formatted(TIME));

  /** Each but the first is what a JDK with other rules for Paris would have stored. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        TIME,
        "2020-07-01T08:00+01:00",
        "2020-07-01T23:59:58.000000007Z",
        "2020-03-29T02:30-00:02:00",
        "-0001-12-31T00:00+05:30:15"
      })
  void aStoredTimeOutlastsAChangeOfItsZonesRules(String text) {
    String time = OffsetDateTime.parse(text).toString();
    OneWorker first = new OneWorker(PROGRAM, Map.of());
    first.run("make", "[]");
    String stored = new String(first.store().get("Main/k"), ISO_8859_1);
    assertThat(stored).contains(encoded(TIME));
    byte[] earlier = stored.replace(encoded(TIME), encoded(time)).getBytes(ISO_8859_1);

    assertThat(new OneWorker(PROGRAM, Map.of("Main/k", earlier)).run("show", "[]"))
        .isEqualTo("\"" + time + "[Europe/Paris]\"");
  }

  private static String encoded(String time) {
    return new String(
        new ByteWriter().writeString(time + "[Europe/Paris]").toByteArray(), ISO_8859_1);
  }
}
