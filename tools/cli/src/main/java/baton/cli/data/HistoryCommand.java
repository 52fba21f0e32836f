package baton.cli.data;

import baton.command.UsageException;
import baton.engine.state.StateKey;
import baton.server.history.Allowance;
import baton.server.history.EntityHistory;
import baton.server.history.Reach;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton history}. */
@Command(
    name = "history",
    description =
        "Prints each request that changed an entity, oldest first, with the fields before and after.")
public final class HistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class/key", description = "The entity, which need not exist any more.")
  String entity;

  @Mixin PastOptions past = new PastOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String[] classAndKey = entity.split("/", 2);
    if (classAndKey.length != 2) {
      throw new UsageException("Name the entity as Class/key.");
    }
    StateKey name = new StateKey(classAndKey[0], classAndKey[1]);
    Reach reach =
        past.read(
            found ->
                EntityHistory.write(
                    found, name, Allowance.ofACommand(), spec.commandLine().getOut()::println));
    spec.commandLine().getErr().println(reach.describe());
    return 0;
  }
}
