package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.PendingEffect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpEffectTest {
  private static final String TILL =
      """
      import baton.*;
      import java.util.*;
      public class Till extends Entity implements Sender {
        public record Line(String name, int count) {}
        public record Plain(int number) implements Effect<Void> {}
        public record Ask(Till of, String how, String text) implements HttpEffect<Line> {
          public Http request() {
            return switch (how) {
              case "form" -> Http.post("charges", text, 7).query("q", text).form("a[b]", text).form("c", null).form("till", of.label());
              case "json" -> Http.put().json(Map.of("lines", List.of(new Line(text, 2))));
              case "path" -> Http.delete(text);
              case "header" -> Http.get().header("Account", text);
              case "name" -> Http.get().header(text, "x");
              case "both" -> Http.post().form("a", 1).json("b");
              case "half" -> Http.get(text.charAt(0));
              case "long" -> Http.get(text.repeat(9_000));
              default -> Http.get().form("a", 1);
            };
          }
          public void onAnswer(Line line) { of.keep(line); }
        }
        Line last;
        void keep(Line line) { last = line; }
        Till(String key) { super(key); }
        String label() { return "#" + key(); }
        @Workflow public static void open(String key) { new Till(key); }
        @Workflow public void ask(String how, String text) { send(new Ask(get(Till.class, "other"), how, text)); }
        @Workflow public void plain() { send(new Plain(1)); }
      }
      """;

  @TempDir static Path sources;
  private static List<Testkit> testkits;

  @BeforeAll
  static void open() throws IOException {
    Files.writeString(sources.resolve("Till.java"), TILL);
    testkits = List.of(Testkit.plain(sources), Testkit.compiled(sources));
    testkits.forEach(testkit -> testkit.run(Call.of("Till", "open", "other")));
  }

  @Test
  void aUsersTextStaysTextInAPathAQueryAndAForm() {
    String encoded = "..%2F%2Fa.test%3Fb%3Dc%26d%23%20%2B%25%0D%0A%C3%A9";

    assertThat(requestsOf("form", "..//a.test?b=c&d# +%\r\né"))
        .containsOnly(
            """
            POST /charges/TEXT/7?q=TEXT
            Content-Type: application/x-www-form-urlencoded

            a%5Bb%5D=TEXT&till=%23other"""
                .replace("TEXT", encoded));
  }

  @Test
  void aJsonBodyIsAnyValueWithAJsonForm() {
    assertThat(requestsOf("json", "a\"b"))
        .containsOnly(
            "PUT \nContent-Type: application/json\n\n{\"lines\":[{\"name\":\"a\\\"b\",\"count\":2}]}");
  }

  @ParameterizedTest
  @CsvSource({
    "path, '', is empty",
    "path, ., two dots",
    "path, .., two dots",
    "half, \uD83D\uDE00, surrogate",
    "header, 'a\r\nHost: b', not printable ASCII",
    "name, Host, only Baton",
    "name, 'a: b', no proper name",
    "both, '', both a form and JSON",
    "long, x, over 8 KB",
    "get, '', has no body"
  })
  void whatCannotBeSentAsItWasMeantAborts(String how, String text, String problem) {
    for (Testkit testkit : testkits) {
      String till = newTill(testkit);

      Reply reply = testkit.run(Call.on("Till", till, "ask", how, text));

      assertThat(reply.json()).contains("java.lang.IllegalArgumentException", problem);
      assertThat(testkit.pendingEffects("Till/" + till)).isEmpty();
    }
  }

  @Test
  void itIsAnsweredLikeAnyOtherEffectAndMayPendBesideOne() {
    for (Testkit testkit : testkits) {
      String till = newTill(testkit);
      testkit.run(Call.on("Till", till, "ask", "path", "p"));
      testkit.run(Call.on("Till", till, "plain"));
      List<PendingEffect> pending = testkit.pendingEffects("Till/" + till);

      testkit.answer(
          "Till/" + till, pending.getFirst().id(), 200, "{\"name\":\"n\",\"count\":3,\"x\":1}");

      assertThat(pending).map(PendingEffect::request).containsExactly("DELETE /p\n\n", null);
      assertThat(pending.getFirst().json())
          .isEqualTo("{\"of\":\"other\",\"how\":\"path\",\"text\":\"p\"}");
      assertThat(testkit.pendingEffects("Till/" + till)).containsExactly(pending.getLast());
      assertThat(testkit.state().get("Till/other")).contains("3");
    }
  }

  private static List<String> requestsOf(String how, String text) {
    return testkits.stream()
        .map(
            testkit -> {
              String till = newTill(testkit);
              assertThat(testkit.run(Call.on("Till", till, "ask", how, text)))
                  .isEqualTo(new Reply(true, "null"));
              return testkit.pendingEffects("Till/" + till).getFirst().request();
            })
        .toList();
  }

  private static String newTill(Testkit testkit) {
    String key = "till-" + testkit.state().size();
    testkit.run(Call.of("Till", "open", key));
    return key;
  }
}
