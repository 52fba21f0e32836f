package baton.cli.remote;

import baton.cli.cluster.ClusterFolder;
import baton.client.ClientSettings;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.server.names.ProcessResolver;
import baton.server.tls.PemFiles;
import baton.server.tls.Validity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that say how to reach a cluster. */
final class ConnectionOptions {
  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:BATON_URL:-http://127.0.0.1:8080}",
      description = "One or more workers. Default: BATON_URL, or else http://127.0.0.1:8080.")
  List<String> urls;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Instead, the running workers that `cluster up` started in this folder.")
  Path folder;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Holds the token. Or set BATON_CALL_TOKEN for calls, BATON_FEED_TOKEN for the feed, else BATON_ADMIN_TOKEN.")
  Path tokenFile;

  @Option(names = "--ca", paramLabel = "FILE", description = "Trust this PEM certificate.")
  Path trusted;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to keep trying. Default: 10 for a call, and 120 for a change. A deploy waits while its worker is at work.")
  Integer timeoutSeconds;

  Duration timeout(Duration usual) {
    if (timeoutSeconds != null && timeoutSeconds < 1) {
      throw new UsageException("--timeout must be at least 1.");
    }
    return timeoutSeconds == null ? usual : Duration.ofSeconds(timeoutSeconds);
  }

  ClientSettings settings(String tokenVariable) throws IOException {
    return settings(tokenFile, tokenVariable);
  }

  /** The token's file may be null. */
  ClientSettings settings(Path fileOfToken, String tokenVariable) throws IOException {
    ClientSettings settings;
    try {
      settings =
          ClientSettings.of(folder == null ? urls : ClusterFolder.urlsOfRunningWorkers(folder));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e.getMessage() + ".", e);
    }
    settings.workers().forEach(ProcessResolver::preferListening);
    List<String> tokens = TokenFiles.read(fileOfToken, tokenVariable);
    settings = tokens.isEmpty() ? settings : settings.withToken(tokens.getFirst());
    if (trusted == null) {
      return settings;
    }
    if (Files.isRegularFile(trusted)) { // A pipe can be read only once.
      Validity.ofAuthorities(trusted, PemFiles.certificates(trusted))
          .warningAt(Instant.now())
          .ifPresent(warning -> System.err.println("baton: " + warning));
    }
    return settings.withTrusted(trusted);
  }
}
