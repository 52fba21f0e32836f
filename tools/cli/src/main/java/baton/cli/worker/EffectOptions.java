package baton.cli.worker;

import baton.command.Protections;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.server.effects.Webhooks;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Where a worker posts effects, and how it signs them. */
final class EffectOptions {
  @Option(
      names = "--effect",
      paramLabel = "CLASS=URL",
      description = "Post effects of that class there. Those with no URL wait.")
  Map<String, URI> urls = new LinkedHashMap<>();

  @Option(
      names = "--effect-secret-file",
      paramLabel = "FILE",
      description = "Sign effects with each secret in it, one a line, such as whsec_BASE64.")
  Path secretFile;

  @Option(
      names = "--effect-timeout",
      paramLabel = "SECONDS",
      description = "How long a receiver may take. Default: 30.")
  long timeoutSeconds = Webhooks.USUAL_TIMEOUT.toSeconds();

  Protections addTo(Protections others) {
    return others.with(
        "a secret for effects", TokenFiles.isGiven(secretFile, TokenFiles.EFFECT_VARIABLE));
  }

  Webhooks webhooks() {
    urls.forEach(
        (name, url) -> {
          if (url.getHost() == null
              || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new UsageException(
                "The URL for the effect "
                    + name
                    + " must begin with http:// or https://, and name a host.");
          }
        });
    if (timeoutSeconds < 1 || timeoutSeconds > 3_600) {
      throw new UsageException("--effect-timeout must be from 1 to 3600 seconds.");
    }
    List<String> secrets = TokenFiles.read(secretFile, TokenFiles.EFFECT_VARIABLE);
    if (secrets.isEmpty() && !urls.isEmpty()) {
      System.err.println(
          "baton: effects will not be signed, since there is no --effect-secret-file");
    }
    try {
      return new Webhooks(urls, secrets, Duration.ofSeconds(timeoutSeconds));
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "Each secret for effects must be in Base64, such as `openssl rand -base64 32` prints.",
          e);
    }
  }
}
