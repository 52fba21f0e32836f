package baton.cli.remote;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.Expired;
import baton.client.InDoubt;
import baton.client.Rejected;
import baton.client.Reply;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.engine.state.DatedIds;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baton call}. */
@Command(name = "call", description = "Runs one workflow, and prints its result as JSON.")
public final class CallCommand implements Callable<Integer> {
  /** The horizon may move while the call is under way. */
  private static final long HORIZON_MARGIN_MILLIS = 600_000;

  @Mixin WorkflowParameters workflow = new WorkflowParameters();

  @Option(names = "--id", description = "The request ID. Default: a new one.")
  String id;

  @Option(names = "--reply", description = "Print the whole reply, with its position and time.")
  boolean printsWholeReply;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Call<JsonNode> call = workflow.parseCall();
    Duration deadline = connection.timeout(Duration.ofSeconds(10));
    ClientSettings settings = connection.settings(TokenFiles.CALL_VARIABLE).withDeadline(deadline);
    Reply reply;
    try (BatonClient client = new BatonClient(settings)) {
      reply =
          client.replyTo(
              call.withId(
                  id == null ? unexpired(call.id(), settings, deadline.dividedBy(10)) : id));
    } catch (Rejected e) {
      throw new UsageException("The call was rejected: " + e.getMessage() + ".", e);
    } catch (Expired e) {
      throw new UsageException("The " + e.getMessage() + ".", e);
    } catch (InDoubt e) {
      throw new UsageException(
          "There was " + e.getMessage() + "; it is safe to repeat with --id.", e);
    }
    if (printsWholeReply || reply.hasResult()) {
      spec.commandLine()
          .getOut()
          .println(
              PrintedText.ofJson(printsWholeReply ? reply.json() : reply.json().get("result")));
    }
    if (!reply.hasResult()) {
      throw new UsageException(describe(reply.json().get("error")));
    }
    return 0;
  }

  /**
   * A cluster whose clock was once fast has a horizon in the future. This asks before the call is
   * sent, since a 410 to the call itself would leave open whether it has run.
   */
  private static String unexpired(String newId, ClientSettings settings, Duration patience)
      throws InterruptedException {
    HttpClient http = settings.newHttpClient();
    HttpRequest lookUp =
        settings.request(settings.workers().getFirst(), "/v1/requests/" + newId).build();
    try {
      byte[] body =
          http.sendAsync(lookUp, BodyHandlers.ofByteArray())
              .get(patience.toMillis(), TimeUnit.MILLISECONDS)
              .body();
      long horizonMillis = ArgumentText.JSON.readTree(body).path("horizon").asLong();
      return horizonMillis > DatedIds.millisOf(newId)
          ? DatedIds.of(horizonMillis + HORIZON_MARGIN_MILLIS, UUID.randomUUID())
          : newId;
    } catch (IOException | ExecutionException | TimeoutException unknown) {
      return newId; // The call will report what is wrong, or find another worker.
    } finally {
      http.shutdownNow();
    }
  }

  private static String describe(JsonNode error) {
    StringBuilder text = new StringBuilder("Aborted with " + error.get("type").asText());
    if (error.hasNonNull("message")) {
      text.append(": ").append(error.get("message").asText());
    }
    error.path("trace").forEach(line -> text.append("\n    at ").append(line.asText()));
    return text.toString();
  }
}
