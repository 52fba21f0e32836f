package baton.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton webhook}. */
@Command(
    name = "webhook",
    description =
        "Says which workflows take providers' webhooks. The log keeps that, and nothing restarts.",
    subcommands = {
      WebhookCommand.Setting.class,
      WebhookCommand.Removal.class,
      WebhookCommand.Listing.class
    })
public final class WebhookCommand {
  private static final String WEBHOOKS = "webhooks";

  @Command(name = "set", description = "Takes the signed posts to /v1/webhooks/NAME.")
  static final class Setting implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "The end of its path.")
    String name;

    @Parameters(
        index = "1",
        paramLabel = "Class.method",
        description = "A static workflow with one parameter, which gets the body.")
    String workflow;

    @Option(
        names = "--signature",
        required = true,
        paramLabel = "KIND",
        description = "How they are signed: standard, stripe, github or shopify.")
    String signature;

    @Option(
        names = "--secret-file",
        required = true,
        paramLabel = "FILE",
        description = "A file that every worker has, with a secret on each line.")
    Path secretFile;

    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      requests.set(
          WEBHOOKS,
          name,
          Map.of(
              "workflow", workflow,
              "signature", signature,
              "secretFile", ProviderRequests.fullPathOf(secretFile)));
      return 0;
    }
  }

  @Command(name = "remove", description = "Refuses those posts from now on.")
  static final class Removal implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "As it was set.")
    String name;

    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      requests.remove(WEBHOOKS, name);
      return 0;
    }
  }

  @Command(name = "list", description = "Prints each webhook as it was set.")
  static final class Listing implements Callable<Integer> {
    @Mixin ProviderRequests requests = new ProviderRequests();

    @Override
    public Integer call() throws IOException, InterruptedException {
      for (JsonNode each : requests.listing().path(WEBHOOKS)) {
        requests.print(
            "%s\t%s --signature %s --secret-file %s"
                .formatted(
                    each.path("name").asText(),
                    each.path("workflow").asText(),
                    each.path("signature").asText(),
                    each.path("secretFile").asText()));
      }
      return 0;
    }
  }
}
