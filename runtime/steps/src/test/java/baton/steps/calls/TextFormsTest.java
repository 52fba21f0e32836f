package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Workflow;
import baton.steps.release.CompilerRelease;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No text is read as another value, and the jars of 0.2.1 keep the forms that they ran with. */
class TextFormsTest {
  private static final Catalogue PRESENT = Catalogue.of(List.of(Echo.class), List.of());
  private static final Catalogue OUTDATED =
      Catalogue.of(List.of(Echo.class), List.of(), CompilerRelease.V0_2);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uuid    | 6F1C2A9E-41D7-4B38-9C55-7E20D3A8B914     | 6f1c2a9e-41d7-4b38-9c55-7e20d3a8b914
          instant | 2031-05-06T09:30:07+0200                 | 2031-05-06T07:30:07Z
          instant | 2031-05-06 09:30:07.25-02                | 2031-05-06T11:30:07.250Z
          instant | 2031-05-06t09:30z                        | 2031-05-06T09:30:00Z
          instant | 2031-05-06T24:00:00Z                     | 2031-05-07T00:00:00Z
          instant | +1000000000-12-31T23:59:59Z              | +1000000000-12-31T23:59:59Z
          offset  | 2031-05-06 09:30+0530                    | 2031-05-06T09:30:00+05:30
          offset  | 1880-05-06T09:30:00.5+00:09:21           | 1880-05-06T09:30:00.500+00:09:21
          local   | 2031-05-06 00:00:00                      | 2031-05-06T00:00:00
          clock   | 09:30                                    | 09:30:00
          shifted | 09:30+0200                               | 09:30:00+02:00
          zoned   | 2031-05-06T09:30+0200[Europe/Paris]      | 2031-05-06T09:30:00+02:00[Europe/Paris]
          zoned   | 2031-10-26T02:30:00+01:00[Europe/Paris]  | 2031-10-26T02:30:00+01:00[Europe/Paris]
          zoned   | 2031-05-06T07:30:00Z[Europe/Paris]       | 2031-05-06T09:30:00+02:00[Europe/Paris]
          zoned   | 2031-05-06T09:30:00Z[UTC]                | 2031-05-06T09:30:00Z[UTC]
          zoned   | 2031-05-06T09:30:00+02:00                | 2031-05-06T09:30:00+02:00
          date    | 2031-05-06T09:30:00.001Z                 | 2031-05-06T09:30:00.001Z
          """)
  void aUsualSpellingIsReadAndLoggedAsBefore(String method, String sent, String written)
      throws Exception {
    assertThat(run(PRESENT, method, quoted(sent))).isEqualTo(quoted(written));
    assertThat(encode(PRESENT, method, quoted(sent)))
        .isEqualTo(encode(OUTDATED, method, quoted(written)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          uuid    | 6f1c2a9e-41d7-4b38-9c55-7e20d3a8b91
          uuid    | 6f1c2a9e-41d7-4b38-9c557-e20d3a8b914
          uuid    | +f1c2a9e-41d7-4b38-9c55-7e20d3a8b914
          uuid    | 1-2-3-4-5
          instant | 2016-12-31T23:59:60Z
          zoned   | 2031-05-06T09:30:00+05:00[Europe/Paris]
          zoned   | 2031-03-30T02:30:00+01:00[Europe/Paris]
          """)
  void aTextThatTheJdkTakesForAnotherValueIsRefused(String method, String sent) {
    assertThatThrownBy(() -> encode(PRESENT, method, quoted(sent)))
        .isInstanceOf(BadCall.class)
        .hasMessageContaining("such as");
    assertThat(encode(OUTDATED, method, quoted(sent))).as("a retry of an old call").isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"instant,2031-02-30T09:30:00Z", "instant,2031-05-06T09:30:00", "local,2031-05-06"})
  void aRefusalShowsTheForm(String method, String sent) {
    assertThatThrownBy(() -> encode(PRESENT, method, quoted(sent)))
        .hasMessageContaining("such as \"2031-05-06T09:30:00");
    assertThatThrownBy(() -> encode(OUTDATED, method, quoted(sent)))
        .as("the abort of a logged answer")
        .hasMessageNotContaining("such as");
  }

  @Test
  void keysAreValuesToo() throws Exception {
    assertThat(run(PRESENT, "keys", "{\"09:30\":1}")).isEqualTo("{\"09:30:00\":1}");
    assertThatThrownBy(() -> encode(PRESENT, "keys", "{\"09:30\":1,\"09:30:00\":2}"))
        .hasMessageContaining("two spellings");
  }

  @Test
  void anOutdatedJarRepliesAsItFirstDid() throws Exception {
    assertThat(run(OUTDATED, "keys", "{\"09:30\":1,\"09:30:00\":2}")).isEqualTo("{\"09:30\":2}");
    assertThat(run(OUTDATED, "date", quoted("1970-01-01T00:00:00Z")))
        .isEqualTo(quoted(new Date(0).toString()));
  }

  private static String quoted(String text) {
    return '"' + text + '"';
  }

  private static byte[] encode(Catalogue catalogue, String method, String argument) {
    return catalogue.encode("Echo", null, method, "[" + argument + "]");
  }

  private static String run(Catalogue catalogue, String method, String argument) throws Exception {
    ResolvedCall call = catalogue.open(encode(catalogue, method, argument));
    Object result = call.endpoint().method().invoke(null, call.arguments(null));
    return ResultDetails.withoutDescription(
        new String(call.endpoint().resultJson(result, 1 << 20), UTF_8));
  }

  public static final class Echo {
    private Echo() {}

    @Workflow
    public static UUID uuid(UUID value) {
      return value;
    }

    @Workflow
    public static Instant instant(Instant value) {
      return value;
    }

    @Workflow
    public static OffsetDateTime offset(OffsetDateTime value) {
      return value;
    }

    @Workflow
    public static LocalDateTime local(LocalDateTime value) {
      return value;
    }

    @Workflow
    public static LocalTime clock(LocalTime value) {
      return value;
    }

    @Workflow
    public static OffsetTime shifted(OffsetTime value) {
      return value;
    }

    @Workflow
    public static ZonedDateTime zoned(ZonedDateTime value) {
      return value;
    }

    @Workflow
    public static Map<LocalTime, Integer> keys(Map<LocalTime, Integer> value) {
      return value;
    }

    @Workflow
    public static Date date(Instant value) {
      return Date.from(value);
    }
  }
}
