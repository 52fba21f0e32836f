package baton.benchmarks.drive;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestLineTest {
  private static final String LINE = "{\"id\": \"a\", \"class\": \"Bank\", \"method\": \"open\"}";

  @Test
  void aFileIsReadAsEditorsSaveItOrRefusedWithItsCause(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("requests"), "\uFEFF" + LINE + "\r\n\r\n");
    assertThat(RequestLine.readAll(file)).map(line -> line.call().id()).containsExactly("a");

    assertThatThrownBy(() -> RequestLine.readAll(Files.writeString(file, LINE, UTF_16)))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> RequestLine.readAll(Files.writeString(file, "")))
        .hasMessageContaining("no request");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          }{"id": "b"}      ¦ one JSON object
          , "phase": "two"} ¦ its phase
          , "load": "yes"}  ¦ its load
          , "key": 42}      ¦ its key
          , "arg": [1]}     ¦ no member arg
          """)
  void aLineIsRefusedIfAPartOfItWouldBeIgnored(String end, String cause, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("requests"), LINE.replace("}", end));

    assertThatThrownBy(() -> RequestLine.readAll(file)).hasMessageContaining(cause);
  }
}
