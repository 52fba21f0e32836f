package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Arguments whose classes are compiled as Maven does by default, without {@code -parameters}. */
class ParameterNamesTest {
  @TempDir Path folder;

  @Test
  void aConstructorThatAWorkerWouldRunAgainIsChecked() {
    assertThatThrownBy(() -> priceWithParameter("cents")).hasMessageContaining("changes 'cents'");
  }

  @Test
  void oneThatAWorkerWouldPassOverIsNot() throws Exception {
    assertThat(priceWithParameter("euros")).hasToString("{\"id\":1,\"cents\":500}");
  }

  private JsonNode priceWithParameter(String name) throws Exception {
    String source =
        """
        public class Price {
          public long id, cents;
          public Price() {}
          public Price(long id, long %1$s) { this.id = id; this.cents = %1$s * 100; }
        }
        """;
    Path file = Files.writeString(folder.resolve("Price.java"), source.formatted(name));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-g", "-proc:none", file.toString()))
        .isZero();
    try (var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
      Class<?> type = loader.loadClass("Price");
      return ClientJson.toJson(
          type.getConstructor(long.class, long.class).newInstance(1, 5),
          ClientJson.MAPPER.constructType(type));
    }
  }
}
