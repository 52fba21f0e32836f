package baton.cli.remote;

import baton.Caller;
import baton.server.http.exchange.SignedInUser;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton user-id}. */
@Command(
    name = "user-id",
    description = "Prints the ID under which the cluster knows a signed-in user's request.")
public final class UserIdCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SUBJECT", description = "As in the user's token.")
  String subject;

  @Parameters(index = "1", paramLabel = "ID", description = "As the user's client sent it.")
  String id;

  @Spec CommandSpec spec;

  @Override
  public Integer call() {
    spec.commandLine().getOut().println(new SignedInUser(Caller.named(subject)).storedId(id));
    return 0;
  }
}
