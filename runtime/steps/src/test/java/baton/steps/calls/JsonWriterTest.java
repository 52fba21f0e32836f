package baton.steps.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JsonWriterTest {
  @Test
  void numbersOfEveryLengthAreWrittenAsJavaWritesThem() {
    for (long power = 1; power > 0; power *= 10) {
      for (long value : new long[] {power - 1, power, power + 7, -power, Long.MAX_VALUE / power}) {
        assertThat(new JsonWriter(1, 100).mark('[').number(value).toByteArray())
            .asString(UTF_8)
            .isEqualTo("[" + value);
      }
    }
  }

  @Test
  void fragmentsOfEveryLengthFitAtEveryDistanceFromTheEndOfTheBuffer() {
    for (int length = 0; length <= 20; length++) {
      String text = "abcdefghijklmnopqrst".substring(0, length);
      JsonWriter.Fragment fragment = new JsonWriter.Fragment(text.getBytes(UTF_8));
      for (int room = 1; room <= 40; room++) {
        assertThat(new JsonWriter(room, 100).raw(fragment).raw(fragment).mark('.').toByteArray())
            .asString(UTF_8)
            .isEqualTo(text + text + ".");
      }
    }
  }
}
