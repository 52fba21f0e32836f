package baton.cli.data;

import baton.command.NativeLibraries;
import baton.command.UsageException;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.Mark;
import baton.server.feed.Export;
import baton.server.files.PrivateFolders;
import baton.steps.program.Program;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton export}. */
@Command(
    name = "export",
    description =
        "Writes every entity at one mark of the feed, in a JSON-lines file for each class, and prints that mark.")
public final class ExportCommand implements Callable<Integer> {
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  Path folder;

  @Option(
      names = "--class",
      split = ",",
      paramLabel = "Class",
      description = "Export only the entities of exactly these classes. Default: all.")
  Set<String> chosenClasses;

  @Option(
      names = "--allow-incomplete",
      description =
          "If no worker takes a snapshot, export the last one, which lacks later requests.")
  boolean allowsIncomplete;

  @Option(
      names = "--allow-unreadable",
      description =
          "List the entities that cannot be decoded in unreadable-entities.jsonl, instead of failing.")
  boolean allowsUnreadable;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      if (files.findAny().isPresent()) {
        throw new UsageException(folder + " is not empty.");
      }
    }
    NativeLibraries.load();
    PrivateFolders.create(folder);
    spec.commandLine().getOut().println(log.read(this::export));
    return 0;
  }

  private Mark export(LogReader reader) throws IOException {
    PrintWriter notes = spec.commandLine().getErr();
    Optional<LogHead> complete = reader.awaitSnapshot();
    if (complete.isEmpty()) {
      if (!allowsIncomplete) {
        throw new UsageException(
            "No worker takes snapshots, so an export would lack the last requests; try again once one runs, or give --allow-incomplete.");
      }
      notes.println("No worker takes snapshots, so the last requests in the log are left out.");
    }
    LogHead head = complete.orElseGet(reader::head);
    if (!head.isSnapshotChecked()) {
      throw new UsageException(
          "The last snapshot was cut in a replay that has not ended, and may differ from what was acknowledged; try again once the workers serve.");
    }
    try {
      Set<String> classes = classesIn(reader.program(head.code()));
      Export.Result result = Export.write(reader, head, classes, folder, allowsUnreadable);
      result.counts().forEach((name, count) -> notes.printf("%,12d %s%n", count, name));
      return result.head().markAt(result.head().snapshot().position() - 1);
    } catch (Export.Incomplete incomplete) {
      throw new UsageException(
          incomplete.getMessage() + "; give --allow-unreadable to export the other entities.");
    }
  }

  private Set<String> classesIn(Program program) {
    Set<String> all = Export.classesOf(program);
    if (chosenClasses == null) {
      return all;
    } else if (chosenClasses.isEmpty() || !all.containsAll(chosenClasses)) {
      throw new UsageException(
          "--class takes some of %s, but was given '%s'."
              .formatted(String.join(",", all), String.join(",", chosenClasses)));
    }
    return chosenClasses;
  }
}
