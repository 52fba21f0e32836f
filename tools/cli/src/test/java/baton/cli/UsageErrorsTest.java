package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.command.Launcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Command;

@Timeout(60)
class UsageErrorsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          frobnicate                                             | frobnicate
          cluster                                                | subcommand
          dev APP --dir DIR --prot 1                             | --prot
          dev APP --dir DIR --port 70000                         | not a port
          dev APP --dir DIR --port BUSY                          | Cannot listen on
          dev DIR/nothing --dir DIR --port FREE                  | does not exist
          dev APP --dir FILE --port FREE                         | in the way
          dev APP --dir DIR --port FREE --set speed=11           | not speed
          dev APP --dir DIR --port FREE --set maxBatchSize=lots  | cannot be lots
          dev APP --dir DIR --port FREE --set budgetCalls=0         | from 1 to
          dev APP --dir DIR --port FREE --set heartbeatMillis=900 | at least twice
          dev APP --dir DIR --port FREE --listen 0.0.0.0         | --open
          cluster up APP --dir DIR --workers 0                   | --workers must be
          cluster up APP --dir DIR --port 65000                  | too few ports
          cluster up APP --dir DIR --port BUSY                   | Cannot listen on
          cluster up APP --dir DIR --host 192.0.2.1              | --open
          cluster up APP --dir DIR --host 192.0.2.1 -- --peer-cert FILE --call-token-file FILE | --listen
          cluster up APP --dir DIR --port FREE -- --call-token-file FILE | There is no token
          cluster start worker-0 --dir DIR                       | no cluster.json
          log --address nonsense --log a:1,b:1,c:1 --dir DIR     | HOST:PORT
          log --address a:1 --log a:1 --dir DIR                  | at least three
          log --address d:1 --log a:1,b:1,c:1 --dir DIR          | one of the nodes
          log --address 192.0.2.1:1 --log 192.0.2.1:1,b:1,c:1 --dir DIR | --peer-cert, or --open
          WORKER --address 192.0.2.1:FREE                        | --open
          WORKER --address 0.0.0.0:FREE --open                   | no single host
          WORKER --address [::]:FREE --open                      | no single host
          log --address 0.0.0.0:1 --log 0.0.0.0:1,b:1,c:1 --dir DIR --open | no single host
          WORKER --address 127.0.0.1:BUSY                        | Cannot listen on
          WORKER --address 127.0.0.1:FREE --kafka-config DIR/no  | does not exist
          WORKER --address 127.0.0.1:FREE --peer-cert FILE       | --peer-key
          WORKER --address 127.0.0.1:FREE --peer-cert FILE --peer-key FILE --peer-ca FILE | must be a PEM certificate
          """)
  void getsOneSentence(String command, String clue) throws IOException {
    try (ServerSocket busy =
        new ServerSocket(FreePorts.run(1), 1, InetAddress.getLoopbackAddress())) {
      String[] arguments =
          command
              .replace("WORKER", "worker --name w --log a:1 --dir DIR")
              .replace("BUSY", "" + busy.getLocalPort())
              .replace("FREE", "" + FreePorts.run(2))
              .replace("APP", Bank.writeSource(folder.resolve("app"), "").toString())
              .replace("FILE", Files.createFile(folder.resolve("file")).toString())
              .replace("DIR", folder.resolve("data").toString())
              .split(" ");
      Commands.Outcome outcome = Commands.run((Object[]) arguments);
      assertThat(outcome.status()).isNotZero();
      assertThat(outcome.errors()).hasLineCount(1).startsWith("baton: ").contains(clue);
    }
  }

  @Command(name = "late")
  static final class NeedsALibraryLate implements Runnable {
    @Override
    public void run() {
      throw new UnsatisfiedLinkError("failed to map segment\nUnsupported OS/arch");
    }
  }

  @Test
  void aLibraryThatDoesNotLoadGetsOneSentence() {
    StringWriter errors = new StringWriter();
    int status =
        Launcher.commandLine(new NeedsALibraryLate())
            .setErr(new PrintWriter(errors, true))
            .execute();

    assertThat(status).isEqualTo(Launcher.FAILED);
    assertThat(errors.toString()).hasLineCount(1).contains("java.io.tmpdir");
  }
}
