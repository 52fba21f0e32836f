package baton.steps.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Workflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealedArgumentsTest {
  sealed interface Shape {}

  record Dot(int size) implements Shape {}

  record Box(Shape inside) implements Shape {}

  public static class Canvas {
    @Workflow
    public static void draw(Shape shape) {}
  }

  private final Catalogue catalogue =
      Catalogue.of(List.of(Shape.class, Dot.class, Box.class, Canvas.class), List.of());

  @Test
  void thePlaceOfTheTypeDoesNotChangeTheLoggedCall() {
    byte[] call = encode("{'inside': {'size': 2, '@type': 'Dot'}, '@type': 'Box'}");

    assertThat(call).isEqualTo(encode("{'@type': 'Box', 'inside': {'@type': 'Dot', 'size': 2}}"));
    assertThat(catalogue.open(call).arguments(null)).containsExactly(new Box(new Dot(2)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'size': 1}",
        "{'@type': 'Line'}",
        "{'size': 1, '@type': 2}",
        "{'@type': {}}"
      })
  void aMissingOrUnknownTypeIsRefused(String json) {
    assertThatThrownBy(() -> encode(json))
        .isInstanceOf(BadCall.class)
        .hasMessageContaining("[Box, Dot]");
  }

  @Test
  void objectsWhoseTypeComesLateMayNotNestDeeply() {
    String json = "{'inside': ".repeat(5) + "null" + ", '@type': 'Box'}".repeat(5);
    assertThatThrownBy(() -> encode(json))
        .isInstanceOf(BadCall.class)
        .hasMessageContaining("must come first");
  }

  private byte[] encode(String json) {
    return catalogue.encode("Canvas", null, "draw", "[" + json.replace('\'', '"') + "]");
  }
}
