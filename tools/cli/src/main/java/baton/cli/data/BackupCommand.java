package baton.cli.data;

import baton.command.UsageException;
import baton.server.backup.Backup;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton backup}. */
@Command(
    name = "backup",
    description =
        "Copies a running cluster's code, state and input, and prints the position that it reaches.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIR",
      description = "If it holds a backup already, only what is new is added.")
  Path folder;

  @Option(
      names = "--megabytes-per-second",
      paramLabel = "N",
      description = "The most that it reads from the log. Default: 50.")
  int megabytesPerSecond = 50;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (megabytesPerSecond < 1) {
      throw new UsageException("--megabytes-per-second must be at least 1.");
    }
    Backup.Result result =
        log.read(reader -> Backup.take(reader, folder, 1_000_000L * megabytesPerSecond));
    PrintWriter notes = spec.commandLine().getErr();
    notes.printf("Added %,d bytes to %s.%n", result.addedBytes(), folder);
    result
        .deployPositions()
        .forEach(position -> notes.printf("There was a deploy after position %d.%n", position));
    if (result.hasGap()) {
      notes.println(
          "Some positions since the last run cannot be restored, since the log has been trimmed; raise keepFeedSeconds.");
    }
    spec.commandLine().getOut().println(result.position());
    return 0;
  }
}
