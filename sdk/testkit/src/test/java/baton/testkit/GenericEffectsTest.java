package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.PendingEffect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenericEffectsTest {
  @Test
  void theBodyNamesEachRecordOfASealedInterfaceThatAVariableStandsFor(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("Till.java"),
        """
        import baton.*;
        import java.util.List;

        public class Till extends Entity implements Sender {
          sealed interface Event {}
          record Paid(long cents) implements Event {}
          record Line(long cents) {}
          record Notice<T>(T event, Paid last) implements Effect<Void> {}

          Till(String key) {
            super(key);
            send(new Notice<Event>(new Paid(1), new Paid(2)));
            send(new Notice<List<Event>>(List.of(new Paid(3)), null));
            send(new Notice<Line>(new Line(4), null));
          }

          @Workflow public static void open() { new Till("a"); }
        }
        """);
    for (Testkit testkit : List.of(Testkit.plain(folder), Testkit.compiled(folder))) {
      testkit.run(Call.of("Till", "open")).result();

      assertThat(testkit.pendingEffects("Till/a"))
          .extracting(PendingEffect::json)
          .containsExactly(
              "{\"event\":{\"@type\":\"Paid\",\"cents\":1},\"last\":{\"cents\":2}}",
              "{\"event\":[{\"@type\":\"Paid\",\"cents\":3}],\"last\":null}",
              "{\"event\":{\"cents\":4},\"last\":null}");
    }
  }
}
