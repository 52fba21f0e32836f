package baton.cli.remote;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton answer}. */
@Command(name = "answer", description = "Answers a pending effect in its receiver's place.")
public final class AnswerCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "Class/key", description = "The entity that sent it.")
  String entity;

  @Parameters(index = "1", paramLabel = "ID", description = "As `baton pending` prints it.")
  String effectId;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "None for an Effect<Void>.")
  String json = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path =
        "/v1/admin/effects/" + InspectCommand.pathOf(entity) + "/" + AdminClient.encode(effectId);
    String reply =
        new AdminClient(connection)
            .outlastingRestarts(spec.commandLine().getErr())
            .postOnce(path, json.getBytes(StandardCharsets.UTF_8));
    spec.commandLine().getOut().println(PrintedText.ofJson(reply));
    return 0;
  }
}
