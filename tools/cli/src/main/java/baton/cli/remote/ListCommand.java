package baton.cli.remote;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton list}. */
@Command(
    name = "list",
    description = "Prints the keys of one class, slowly and in no useful order.")
public final class ListCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class")
  String className;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after this many.")
  long limit = Long.MAX_VALUE;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    KeyLister lister = new KeyLister(new AdminClient(connection), className);
    PrintWriter out = spec.commandLine().getOut();
    for (long left = limit; lister.hasMore() && left > 0 && !out.checkError(); ) {
      List<String> keys = lister.next(left);
      keys.forEach(key -> out.append(PrintedText.ofKey(key)).append('\n'));
      out.flush();
      left -= keys.size();
    }
    return 0;
  }
}
