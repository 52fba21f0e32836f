package baton.cli.remote;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.Rejected;
import baton.client.Reply;
import baton.client.ResultWatch;
import baton.client.Unreachable;
import baton.command.TokenFiles;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton watch}. */
@Command(
    name = "watch",
    description = "Prints a read-only workflow's result as a line of JSON, whenever it changes.")
public final class WatchCommand implements Callable<Integer> {
  @Mixin WorkflowParameters workflow = new WorkflowParameters();

  @Option(names = "--limit", paramLabel = "N", description = "Stop after this many lines.")
  long limit = Long.MAX_VALUE;

  @Option(names = "--reply", description = "Print each whole reply, with its position and time.")
  boolean printsWholeReply;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new UsageException("--limit must be at least 1.");
    }
    Call<JsonNode> read = workflow.parseCall();
    Duration deadline = connection.timeout(Duration.ofSeconds(10));
    ClientSettings settings = connection.settings(TokenFiles.CALL_VARIABLE).withDeadline(deadline);
    try (BatonClient client = new BatonClient(settings)) {
      print(client.watch(read));
    } catch (Rejected e) {
      throw new UsageException("The watch was rejected: " + e.getMessage() + ".", e);
    } catch (Unreachable e) {
      throw new UsageException("Gave up, since " + e.getMessage() + ".", e);
    }
    return 0;
  }

  private void print(ResultWatch<JsonNode> watch) throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    for (long left = limit; left > 0 && !out.checkError(); ) {
      Reply reply = watch.nextReply();
      if (printsWholeReply || reply.hasResult()) {
        out.println(
            PrintedText.ofJson(printsWholeReply ? reply.json() : reply.json().get("result")));
        left--;
      } else {
        spec.commandLine().getErr().println(PrintedText.ofJson(reply.json().get("error")));
      }
    }
  }
}
