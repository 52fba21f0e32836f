package baton.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrintedTextTest {
  @Test
  void aWorkersJsonKeepsEveryEscapeButThoseOfAWholePair() {
    assertThat(PrintedText.ofJson("[\"\\uD83C\\uDF9F\\\\\\ud83d\\ude00\",1.50]"))
        .isEqualTo("[\"🎟\\\\😀\",1.50]");
    String noPair = "\"\\\\uD83C\\uDF9F \\uD83C \\uDF9F\\uD83C \\u001B\"";
    assertThat(PrintedText.ofJson(noPair)).isEqualTo(noPair);
  }

  @Test
  void aKeyThatALineCannotHoldIsQuoted() {
    assertThat(PrintedText.ofKey("Ann Müller")).isEqualTo("Ann Müller");
    assertThat(PrintedText.ofKey("ann\n")).isEqualTo("\"ann\\n\"");
    assertThat(PrintedText.ofKey("ann ")).isEqualTo("\"ann \"");
    assertThat(PrintedText.ofKey("\"a")).isEqualTo("\"\\\"a\"");
    assertThat(PrintedText.ofKey("a" + (char) 0xD800)).isEqualTo("\"a\\uD800\"");
  }
}
