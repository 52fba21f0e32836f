package baton.cli.remote;

import baton.command.UsageException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton inspect}. */
@Command(name = "inspect", description = "Prints the fields of one entity as JSON.")
public final class InspectCommand implements Callable<Integer> {
  @Parameters(paramLabel = "Class/key")
  String entity;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/v1/admin/entities/" + pathOf(entity);
    spec.commandLine().getOut().println(PrintedText.ofJson(new AdminClient(connection).get(path)));
    return 0;
  }

  static String pathOf(String entity) {
    String[] classAndKey = entity.split("/", 2);
    if (classAndKey.length < 2) {
      throw new UsageException("Name the entity as Class/key.");
    }
    return AdminClient.encode(classAndKey[0]) + "/" + AdminClient.encode(classAndKey[1]);
  }
}
