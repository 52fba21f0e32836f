package baton.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ArgumentTextTest {
  @Test
  void aZeroKeepsItsSign() {
    assertThat(ArgumentText.of(List.of("-0.0", "{\"a/b\":[1.50,-0,-0.5],\"0\":-0e3}")))
        .hasToString("[-0.0,{\"a/b\":[1.50,-0,-0.5],\"0\":-0e3}]");
  }
}
