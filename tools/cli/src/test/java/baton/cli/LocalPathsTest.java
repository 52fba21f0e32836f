package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.command.Flags;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What looks like another place never becomes a local folder of that name. */
class LocalPathsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup --log data -o gs://backups/market",
        "backup --log data -o ann@vault:backups",
        "backup --log data -o minio1:9000/backups",
        "backup --log data --output=~/backups",
        "export --log data -o gs://exports",
        "export --log data -o -",
        "restore gs://backups/market --log data",
        "compile app -o file:///tmp/app.jar",
        "dev app --dir s3:/data",
        "deploy https://example.com/app.jar",
        "cluster up app --dir https://example.com/data",
        "log --address a:1 --log a:1 --dir nfs://data",
        "new s3://projects"
      })
  void isRefusedByEveryCommand(String command) {
    Commands.Outcome outcome = Commands.run((Object[]) command.split(" "));

    assertThat(outcome.status()).isNotZero();
    assertThat(outcome.errors()).hasLineCount(1).contains("is not a path on this host");
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3://b", "/mnt/a:b", "backup-2031-05-06T09:30:00+02:00/a", "a~", "a-"})
  void aLocalPathMayHaveAColon(String text) {
    assertThat(Flags.path(text)).isEqualTo(Path.of(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"compile -o o", "explain", "dev", "deploy", "init --log l", "cluster up --dir d"})
  void anApplicationMayBeAClassPath(String command) {
    String classPath = "src:/lib/a.jar:b.jar";
    var parsed = Main.commandLine().parseArgs((command + " " + classPath).split(" "));

    while (parsed.hasSubcommand()) {
      parsed = parsed.subcommand();
    }
    assertThat(parsed.<Path>matchedPositionalValue(0, null)).isEqualTo(Path.of(classPath));
  }
}
