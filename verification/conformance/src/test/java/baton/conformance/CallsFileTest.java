package baton.conformance;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.testkit.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallsFileTest {
  @Test
  void itIsReadAsEditorsSaveItOrRefusedWithItsCause(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(folder.resolve("calls"), "\uFEFFApp.open\r\n\r\n A/k.1.step [1] ");
    assertThat(CallsFile.read(file))
        .containsExactly(new Call("App", null, "open", "[]"), new Call("A", "k.1", "step", "[1]"));

    assertThatThrownBy(() -> CallsFile.read(Files.writeString(file, "# See a.txt\nApp.open")))
        .hasMessageEndingWith("# See a.txt");
    assertThatThrownBy(() -> CallsFile.read(Files.writeString(file, "App.open", UTF_16)))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> CallsFile.read(Files.writeString(file, "\n")))
        .hasMessageContaining("no request");
  }
}
