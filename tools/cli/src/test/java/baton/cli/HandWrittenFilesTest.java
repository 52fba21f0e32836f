package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.command.KafkaProperties;
import baton.command.TokenFiles;
import baton.command.UsageException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No line of a file of tokens or settings is taken for something that its writer did not mean. */
class HandWrittenFilesTest {
  private static final String MARK = "\uFEFF";
  private static final String TOKEN = "5be1".repeat(16);

  @TempDir Path folder;

  @Test
  void tokensAreReadAsEditorsSaveThem() throws IOException {
    String text = MARK + "#production\r\n\r\n  " + TOKEN + " \r\n\t# old\n" + MARK + "p@ss#w0rd!";

    assertThat(tokens(text)).containsExactly(TOKEN, "p@ss#w0rd!");
    assertThat(tokens("/a+b9==\nwhsec_QUJD0w==")).containsExactly("/a+b9==", "whsec_QUJD0w==");
    assertThat(tokens("old\nnew")).containsExactly("old", "new");
    assertThat(tokens("old1\nnew2")).containsExactly("old1", "new2");
    assertThat(tokens(TOKEN + "\n9f3b1c7e52aa04d8")).hasSize(2);
    assertThatThrownBy(() -> tokens("production\nhunter2")).hasMessageStartingWith("Line 1 ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "//v2",
        ";v2",
        "--v2",
        "/*v2*/",
        "[v2]",
        "v2:",
        "=====",
        "production",
        "prod2",
        "k8s",
        "production-eu-west-1",
        "2031-05-06",
        "TOKEN=s3cret",
        "\"s3cret\"",
        "s3cret,0ther",
        "s3cret # new",
        "s3cret\u00A0"
      })
  void aLineThatIsNoBareTokenIsNamedAndNotShown(String line) {
    assertThatThrownBy(() -> tokens(TOKEN + "\n" + line))
        .isInstanceOf(UsageException.class)
        .hasMessageStartingWith("Line 2 of " + folder.resolve("file"))
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void commentsAloneLeaveNothingOpen() {
    assertThatThrownBy(() -> tokens("#" + TOKEN)).hasMessageContaining("no token");
  }

  @Test
  void anotherEncodingIsNamed() throws IOException {
    for (Charset charset : List.of(UTF_16, UTF_16LE)) {
      Path file = Files.writeString(folder.resolve("wide"), "security.protocol=SSL\n", charset);
      assertThatThrownBy(() -> TokenFiles.read(file, "NONE"))
          .hasMessageContainingAll("wide", "UTF-8");
      assertThatThrownBy(() -> KafkaProperties.read(file, ProducerConfig.configDef()))
          .hasMessageContainingAll("wide", "UTF-8");
    }
  }

  @Test
  void settingsAreReadAsEditorsSaveThem() throws IOException {
    String text = MARK + "security.protocol = SASL_SSL\r\n# why\r\nsasl.jaas.config=a \\\r\n  b=c;";

    assertThat(settings(text))
        .isEqualTo(Map.of("security.protocol", "SASL_SSL", "sasl.jaas.config", "a b=c;"));
  }

  @Test
  void aLineOfAPastedKeyIsRefusedByItsNumber() {
    assertThatThrownBy(() -> settings("ssl.keystore.key=first\nMC4CAQAwtulip\n"))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("tulip");
  }

  @Test
  void knownIssueABadlyMisspeltSettingPassesBesideAPlugIn() throws IOException {
    assertThatThrownBy(() -> settings("secure.proto=SSL")).isInstanceOf(UsageException.class);

    var read = settings("metric.reporters=shop.Reporter\nsecure.proto=SSL");

    assertThatThrownBy(() -> assertThat(read).doesNotContainKey("secure.proto"))
        .hasMessageContaining("secure.proto");
  }

  @Test
  void knownIssueAHeadingBesideAWeakTokenIsAToken() throws IOException {
    List<String> read = tokens("prod2\nhunter2");

    assertThat(read).contains("hunter2");
    assertThatThrownBy(() -> assertThat(read).doesNotContain("prod2"))
        .hasMessageContaining("prod2");
  }

  @Test
  void plugInsAndListenersHaveSettingsOfTheirOwn() throws IOException {
    assertThat(settings("config.providers=f\nconfig.providers.f.class=F\nlinger.ms=${f:x}"))
        .hasSize(3);
    assertThat(settings("metric.reporters=shop.Reporter\nshop.reporter.client.id=a")).hasSize(2);
    Path broker =
        write(
            """
            listener.name.broker.ssl.client.auth=required
            listener.name.broker.scram-sha-256.sasl.jaas.config=a;
            listener.name.broker.sasl.enabled.mechanisms=PLAIN
            """);
    assertThat(KafkaProperties.read(broker, KafkaConfig.configDef())).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "security.protocl=SSL",
        "metric.reporters=shop.Reporter\nsecurity.protcool=SSL",
        "metric.reporters=shop.Reporter\nspring.kafka.security.protocol=SSL",
        "SECURITY_PROTOCOL=SSL",
        "export security.protocol=SSL",
        "\u200Bsecurity.protocol=SSL",
        "security.protocol=\"SSL\"",
        "security.protocol=SSL # always",
        "security.protocol=SSL\nsecurity.protocol=PLAINTEXT",
        "ssl.key.password=a\\\nsecurity.protocol=SSL",
        "ssl.truststore.location=C:\\users\\ann"
      })
  void aSettingThatWouldNotCountIsRefused(String text) throws IOException {
    Path file = write(text);
    var backup =
        Commands.run("backup", "--log", "127.0.0.1:1", "-o", folder, "--kafka-config", file);
    var logNode =
        Commands.run(
            "log",
            "--address=127.0.0.1:1",
            "--log=127.0.0.1:1,127.0.0.1:4,127.0.0.1:7",
            "--dir=" + folder.resolve("file/unusable"),
            "--kafka-config=" + write(text.replace("security.", "security.inter.broker.")));

    assertThat(backup.errors()).hasLineCount(1).startsWith("baton: In " + file);
    assertThat(logNode.errors()).hasLineCount(1).startsWith("baton: In " + file);
  }

  private List<String> tokens(String text) throws IOException {
    return TokenFiles.read(write(text), "NONE");
  }

  private Properties settings(String text) throws IOException {
    return KafkaProperties.read(write(text), ProducerConfig.configDef());
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("file"), text);
  }
}
