package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.net.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import kafka.server.KafkaConfig;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogNodeSettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          127.0.0.1 | ''                                                       |
          192.0.2.1 | ''                                                       | BROKER://192.0.2.1:9092
          127.0.0.1 | listeners=BROKER://:9092,CONTROLLER://127.0.0.1:9093     | BROKER://0.0.0.0:9092
          192.0.2.1 | MAP=BROKER:SSL,CONTROLLER:SSL                            | BROKER://192.0.2.1:9092
          192.0.2.1 | MAP=BROKER:SSL,CONTROLLER:SSL ssl.client.auth=requested  | BROKER://192.0.2.1:9092
          192.0.2.1 | MAP=BROKER:SSL,CONTROLLER:SSL ssl.client.auth=required   |
          192.0.2.1 | MAP=BROKER:SSL,CONTROLLER:PLAINTEXT ssl.client.auth=required | CONTROLLER://192.0.2.1:9093
          192.0.2.1 | MAP=BROKER:SASL_SSL,CONTROLLER:SSL                       | CONTROLLER://192.0.2.1:9093
          192.0.2.1 | MAP=BROKER:SASL_SSL,CONTROLLER:SSL listener.name.controller.ssl.client.auth=required |
          """)
  void aListenerIsOpenIfOtherHostsCanUseItWithoutProof(String host, String lines, String open)
      throws IOException {
    assertThat(settings(host, lines).openListener().orElse(null)).isEqualTo(open);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | ''
          false | max.connections.per.ip=1000
          false | max.connections.per.ip.overrides=192.0.2.7:10
          false | advertised.listeners=BROKER://log0.example:9092,CONTROLLER://log0.example:9093
          false | listeners=BROKER://:9092,CONTROLLER://192.0.2.1:9093
          true  | max.connections.per.ip=0 max.connections.per.ip.overrides=192.0.2.7:10
          true  | max.connections.per.ip.overrides=192.0.2.7:10,192.0.2.8:0
          true  | max.connections.per.ip.overrides=192.0.2.8:-1
          true  | listeners=BROKER://192.0.2.2:9092,CONTROLLER://192.0.2.1:9093
          true  | MAP=BROKER:SSL,CONTROLLER:PLAINTEXT
          true  | MAP=BROKER:PLAINTEXT,CONTROLLER:SSL
          true  | authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
          """)
  void accessIsRestrictedOnlyBySettingsThatBarSomebody(boolean isRestricted, String lines)
      throws IOException {
    assertThat(settings("192.0.2.1", lines).mayRestrictAccess()).isEqualTo(isRestricted);
  }

  /** Kafka makes a compacted topic as soon as any client asks for a consumer group. */
  @Test
  void noRecordBecomesOldEnoughToBeCompacted() throws IOException {
    KafkaConfig kafka = KafkaConfig.fromProps(settings("127.0.0.1", "").forKafka(), false);

    assertThat(new LogConfig(kafka.extractLogConfigMap()).compactionLagMs)
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aTopicThatLosesItsOwnRetentionTimeStillKeepsEveryRecord() throws IOException {
    KafkaConfig kafka =
        KafkaConfig.fromProps(settings("127.0.0.1", "log.retention.hours=1").forKafka(), false);

    assertThat(new LogConfig(kafka.extractLogConfigMap()).retentionMs).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "listener.security.protocol.map=BROKER:SASL_SSL,CONTROLLER:SSL",
        "max.connections.per.ip=0\nmax.connections.per.ip.overrides=127.0.0.2:100"
      })
  @Timeout(60)
  void aNodeThatCouldMendNothingDoesNotStart(String lines, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("kafka.properties"), lines);
    int port = LogNodes.freePorts(9);
    String log = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);
    StringWriter errors = new StringWriter();

    int status =
        LogNodeMain.commandLine()
            .setErr(new PrintWriter(errors))
            .execute(
                "log",
                "--address=127.0.0.1:" + port,
                "--log=" + log,
                "--dir=" + folder.resolve("data"),
                "--kafka-config=" + file);

    assertThat(status).isNotZero();
    assertThat(errors.toString()).contains("mend a damaged file", "--peer-cert");
    assertThat(folder.resolve("data")).doesNotExist();
  }

  private static LogNodeSettings settings(String host, String lines) throws IOException {
    Properties overrides = new Properties();
    overrides.load(
        new StringReader(
            lines.replace("MAP", "listener.security.protocol.map").replace(' ', '\n')));
    List<Address> nodes =
        List.of(new Address(host, 9092), new Address(host, 9192), new Address(host, 9292));
    return new LogNodeSettings(nodes, 0, Path.of("unused"), overrides);
  }
}
