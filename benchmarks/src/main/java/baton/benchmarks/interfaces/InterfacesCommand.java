package baton.benchmarks.interfaces;

import baton.benchmarks.cluster.FreePortFinder;
import baton.benchmarks.cluster.TemporaryFolder;
import baton.command.UsageException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "interfaces",
    description =
        "Times every command, route and client on a small input and on one ten times larger.")
public final class InterfacesCommand implements Callable<Integer> {
  enum Part {
    testkits,
    sources,
    cluster
  }

  @Parameters(
      arity = "0..*",
      paramLabel = "PART",
      description = "${COMPLETION-CANDIDATES}. Default: all.")
  private List<Part> parts = List.of(Part.values());

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "The small input's size, from 2000 to 20000, which is the default.")
  private int members = 20_000;

  @Override
  public Integer call() throws Exception {
    if (members < 2_000 || members > 20_000) {
      throw new UsageException("--members must be from 2000 to 20000.");
    }
    TimeTable table = new TimeTable();
    for (int size : List.of(members, 10 * members)) {
      for (Part part : parts) {
        System.out.printf("%s, with %,d members%n", part, size);
        try (TemporaryFolder scratch = new TemporaryFolder(null)) {
          measure(part, new LibraryModel(size), scratch.folder(), table);
        }
      }
    }
    System.out.print("\nEvery answer was right. Milliseconds, small/large:\n" + table);
    return 0;
  }

  private static void measure(Part part, LibraryModel model, Path scratch, TimeTable table)
      throws Exception {
    switch (part) {
      case testkits -> new ClientTimes(model, table).testkits();
      case sources -> new CommandTimes(model, scratch, FreePortFinder.freeBlock(), table).sources();
      case cluster -> new CommandTimes(model, scratch, FreePortFinder.freeBlock(), table).cluster();
    }
  }
}
