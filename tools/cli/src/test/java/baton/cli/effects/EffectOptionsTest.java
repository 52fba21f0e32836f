package baton.cli.effects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.command.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class EffectOptionsTest {
  @TempDir Path folder;

  @Test
  void aFileOfHeadersIsReadAsEditorsSaveIt() throws IOException {
    String text = "\uFEFF# live\r\n\r\n  Authorization : Bearer a:b \r\nVersion:\t2";
    assertThat(HeaderFiles.read(Files.writeString(folder.resolve("headers"), text)))
        .isEqualTo(Map.of("Authorization", "Bearer a:b", "Version", "2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tulip               | a colon
          Key=tulip:1         | a colon
          Key: "tulip"        | quotes
          Key: tulip # live   | a comment
          Key: “tulip”        | not ASCII
          tulip:              | no value
          Idempotency-Key: tulip | only Baton
          version: tulip      | repeats
          Key: tulip-{idempotency_key} | a placeholder
          Key: tulip ${TOKEN} | a placeholder
          """)
  void aWrongHeaderIsRefusedByItsLineAndNotQuoted(String line, String cause) throws IOException {
    Path file = Files.writeString(folder.resolve("headers"), "Version: 2\n" + line);
    assertThatThrownBy(() -> HeaderFiles.read(file))
        .hasMessageContainingAll("Line 2", cause)
        .hasMessageNotContaining("tulip");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --effect=B=http://me:tulip@localhost/ | a password
          --effect=B=http://localhost/tulip x   | at character 23
          --effect=B=http://mail_api/           | an underscore
          --effect-rate=B=5                     | no --effect B
          --effect-rate=A=2,000                 | a whole number
          --effect-rate=A=0                     | a whole number
          --effect-in-flight=A=-1               | from 1
          --effect-body=A=xml                   | json or cloudevent
          --effect-answers=A=4xx                | HTTP statuses
          --effect-headers-file=A=absent        | Cannot read
          """)
  void aWrongFlagIsRefusedAtTheStart(String flag, String cause) {
    EffectOptions options =
        CommandLine.populateCommand(new EffectOptions(), "--effect=A=http://localhost/", flag);
    assertThatThrownBy(options::destinations)
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(cause)
        .hasMessageNotContaining("tulip");
  }

  @Test
  void theStatusesOfRepeatedFlagsAddUp() {
    EffectOptions options =
        CommandLine.populateCommand(
            new EffectOptions(),
            "--effect=A=http://localhost/?a=b",
            "--effect-answers=A=402",
            "--effect-answers",
            "A=404,410");

    assertThat(options.destinations().get("A").answerStatuses()).containsOnly(402, 404, 410);
    assertThat(options.destinations().get("A").url()).hasQuery("a=b");
  }

  @ParameterizedTest
  @CsvSource({
    "--effect",
    "--effect-rate",
    "--effect-in-flight",
    "--effect-body",
    "--effect-headers-file"
  })
  void aSecondValueForOneClassIsRefused(String flag) {
    assertThatThrownBy(
            () -> CommandLine.populateCommand(new EffectOptions(), flag, "A=1", flag, "A=tulip"))
        .hasMessageContaining(flag + " A is given twice")
        .hasMessageNotContaining("tulip");
  }

  @Test
  void aShortSigningSecretIsRefused() throws IOException {
    EffectOptions options = new EffectOptions();
    options.secretFile = Files.writeString(folder.resolve("secret"), "whsec_" + "c2Vj".repeat(7));
    assertThatThrownBy(options::webhooks).hasMessageContaining("24 bytes");
  }
}
