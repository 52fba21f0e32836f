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
    String other = "p@ss#w0rd!".repeat(4);
    String text = MARK + "#production\r\n\r\n  " + TOKEN + " \r\n\t# old\n" + MARK + other;

    assertThat(tokens(text)).containsExactly(TOKEN, other);
    assertThat(tokens("/a+" + TOKEN + "==\nwhsec_" + TOKEN + "==")).hasSize(2);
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
    assertThatThrownBy(() -> tokens(TOKEN + "\n" + line.replace("s3cret", "s3cret" + TOKEN)))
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
  void aPlugInExcusesOnlyTheNamesThatAreDeclared() {
    String plugIn = "metric.reporters=shop.Reporter\nbaton.plugin.settings=shop.id\nshop.id=a\n";

    assertThatThrownBy(() -> settings(plugIn + "secure.proto=SSL"))
        .hasMessageContaining("secure.proto");
  }

  @Test
  void aShortLineIsNoTokenEvenBesideAnother() throws IOException {
    assertThatThrownBy(() -> tokens("prod2\nhunter2")).hasMessageStartingWith("Line 1 ");
    assertThatThrownBy(() -> tokens(TOKEN.substring(0, 31))).hasMessageContaining("too short");
    assertThat(tokens(TOKEN.substring(0, 32))).hasSize(1);
  }

  @Test
  void plugInsAndListenersHaveSettingsOfTheirOwn() throws IOException {
    assertThat(settings("config.providers=f\nconfig.providers.f.class=F\nlinger.ms=${f:x}"))
        .hasSize(3);
    assertThat(settings("baton.plugin.settings=shop.id, shop.key\nshop.id=a\nshop.key=b"))
        .containsOnlyKeys("shop.id", "shop.key");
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
    var consume =
        Commands.run(
            "consume",
            "Shop.topUps",
            "--topic=t",
            "--brokers=no-port",
            "--url=http://127.0.0.1:1",
            "--kafka-config=" + file);
    var logNode =
        Commands.run(
            "log",
            "--address=127.0.0.1:1",
            "--log=127.0.0.1:1,127.0.0.1:4,127.0.0.1:7",
            "--dir=" + folder.resolve("file/unusable"),
            "--kafka-config=" + write(text.replace("security.", "security.inter.broker.")));

    assertThat(backup.errors()).hasLineCount(1).startsWith("baton: In " + file);
    assertThat(consume.errors()).hasLineCount(1).startsWith("baton: In " + file);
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
