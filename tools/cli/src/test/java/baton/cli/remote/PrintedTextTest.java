package baton.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrintedTextTest {
  @Test
  void aKeyThatALineCannotHoldIsQuoted() {
    assertThat(PrintedText.ofKey("Ann Müller")).isEqualTo("Ann Müller");
    assertThat(PrintedText.ofKey("ann\n")).isEqualTo("\"ann\\n\"");
    assertThat(PrintedText.ofKey("ann ")).isEqualTo("\"ann \"");
    assertThat(PrintedText.ofKey("\"a")).isEqualTo("\"\\\"a\"");
    assertThat(PrintedText.ofKey("a" + (char) 0xD800)).isEqualTo("\"a\\uD800\"");
  }
}
