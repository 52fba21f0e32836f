package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton effect}. */
@Command(
    name = "effect",
    description = "Says where effects are sent. The log keeps that, and nothing restarts.",
    subcommands = {
      EffectCommand.Setting.class,
      EffectCommand.Removal.class,
      EffectCommand.Listing.class
    })
public final class EffectCommand {
  private static final String RECEIVERS = "receivers";

  @Command(
      name = "set",
      description = "Gives a class of effect its receiver, in place of all that it had.")
  static final class Setting implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "CLASS", description = "The effect's simple name.")
    String effectName;

    @Parameters(
        index = "1",
        paramLabel = "URL",
        description =
            "Where to post it. An HttpEffect adds its path. It is logged, so it must hold no secret.")
    String url;

    @Option(
        names = "--headers-file",
        paramLabel = "FILE",
        description =
            "A file that every worker has, with headers such as Authorization: Bearer KEY.")
    Path headersFile;

    @Option(
        names = "--body",
        paramLabel = "FORM",
        description = "json for the record alone. Default: cloudevent.")
    String body = "";

    @Option(
        names = "--answers",
        paramLabel = "STATUS,...",
        description = "Statuses that are answers besides 2xx, such as 402.")
    String answers = "";

    @Option(
        names = "--rate",
        paramLabel = "N",
        description = "The most calls a second from the whole cluster, or with N/m a minute.")
    String rate = "";

    @Option(
        names = "--in-flight",
        paramLabel = "N",
        description = "The most calls of the whole cluster that have no response yet.")
    String inFlight = "";

    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      requests.set(
          RECEIVERS,
          effectName,
          Map.of(
              "url", url,
              "headersFile", ProviderRequests.fullPathOf(headersFile),
              "body", body,
              "answers", answers,
              "rate", rate,
              "inFlight", inFlight));
      return 0;
    }
  }

  @Command(
      name = "remove",
      description =
          "Takes a receiver away. Its effects then wait, unless workers have --effect for them.")
  static final class Removal implements Callable<Integer> {
    @Parameters(paramLabel = "CLASS", description = "The effect's simple name.")
    String effectName;

    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      requests.remove(RECEIVERS, effectName);
      return 0;
    }
  }

  @Command(name = "list", description = "Prints each class of effect, and its receiver.")
  static final class Listing implements Callable<Integer> {
    private static final List<String> SETTINGS =
        List.of("headersFile", "body", "answers", "rate", "inFlight");

    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode listing = requests.listing();
      listing.path(RECEIVERS).forEach(each -> requests.print(lineOf(each)));
      listing
          .path("effectsWithFlags")
          .forEach(name -> requests.print(name.asText() + "\tby this worker's --effect"));
      listing
          .path("effectsWithNoReceiver")
          .forEach(name -> requests.print(name.asText() + "\tno receiver"));
      listing
          .path("receiversOfTheOriginal")
          .forEach(
              each ->
                  requests.print(
                      lineOf(each) + "\tnot used, since this folder is a copy; set it again"));
      return 0;
    }

    /** The settings as flags of {@code set}. */
    private static String lineOf(JsonNode receiver) {
      StringBuilder line = new StringBuilder(receiver.path("effectName").asText());
      line.append('\t').append(receiver.path("url").asText());
      for (String setting : SETTINGS) {
        String value = receiver.path(setting).asText();
        if (!value.isEmpty()) {
          line.append(" --").append(setting.replace("F", "-f")).append(' ').append(value);
        }
      }
      return line.toString();
    }
  }
}
