package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release that adds an effect can be rolled back until one has been sent. */
class EffectRollbackTest {
  private static final String SHOP =
      """
      import baton.*;
      public class Shop extends Entity %s {
        public record Charge(int cents) implements Effect<Void> {}
        public static class Till extends Entity implements Sender {
          Till(String key) { super(key); send(new Charge(1)); }
        }
        int visits;
        Shop(String key) { super(key); }
        @Workflow public static void open(String key) { new Shop(key); new Till(key); }
        @Workflow public int visit() { return ++visits; }
        %s
      }
      """;
  private static final String SENDER = "implements Sender";
  private static final String MAIL =
      """
      public record Mail(String to) implements HttpEffect<Void> {
        public Http request() { return Http.post("mail").form("to", to); }
      }
      @Workflow public void mail() { send(new Mail("ada")); }
      @Workflow public void charge() { send(new Charge(2)); }
      """;

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(strings = {SENDER, ""})
  void anEffectThatWasNeverSentCanGo(String before) throws IOException {
    Testkit testkit = afterAddingMail(before);

    testkit.deploy(folder.resolve("1"));

    assertThat(testkit.run(Call.on("Shop", "a", "visit")).json()).isEqualTo("2");
    assertThat(testkit.pendingEffects("Till/a")).hasSize(1);
    testkit.deploy(folder.resolve("2"));
    assertThat(testkit.run(Call.on("Shop", "a", "mail")).committed()).isTrue();
    assertThat(testkit.pendingEffects("Shop/a")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {SENDER, ""})
  void oneThatWasSentCannot(String before) throws IOException {
    Testkit testkit = afterAddingMail(before);
    testkit.run(Call.on("Shop", "a", "mail"));

    assertThatThrownBy(() -> testkit.deploy(folder.resolve("1")))
        .hasMessageContaining("The effect Shop$Mail is gone, but one may be pending");
  }

  @Test
  void aClassStaysASenderWhileAnyEffectOfItsIsPending() throws IOException {
    Testkit testkit = afterAddingMail("");
    testkit.run(Call.on("Shop", "a", "charge"));

    assertThatThrownBy(() -> testkit.deploy(folder.resolve("1")))
        .hasMessageContaining("Shop/a has a pending effect");

    testkit.answer("Shop/a", testkit.pendingEffects("Shop/a").getFirst().id(), "");
    testkit.deploy(folder.resolve("1"));
    assertThat(testkit.run(Call.on("Shop", "a", "visit")).json()).isEqualTo("2");
  }

  private Testkit afterAddingMail(String before) throws IOException {
    Testkit testkit = Testkit.compiled(version("1", SHOP.formatted(before, "")));
    testkit.run(Call.of("Shop", "open", "a"));
    testkit.deploy(version("2", SHOP.formatted(SENDER, MAIL)));
    testkit.run(Call.on("Shop", "a", "visit"));
    return testkit;
  }

  private Path version(String name, String source) throws IOException {
    Path sources = Files.createDirectory(folder.resolve(name));
    Files.writeString(sources.resolve("Shop.java"), source);
    return sources;
  }
}
