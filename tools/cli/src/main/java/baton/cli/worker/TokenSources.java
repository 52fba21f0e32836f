package baton.cli.worker;

import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.command.WatchedTokenFile;
import baton.server.http.Tokens;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** Reads a worker's tokens, and reads their files again for as long as the process lives. */
final class TokenSources {
  /** Polling also sees a swapped link, as in Kubernetes, and a change on a network's disk. */
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);

  /** The variable counts if the file is null. */
  record Source(Tokens.Kind kind, Path file, String variable) {
    boolean isGiven() {
      return TokenFiles.isGiven(file, variable);
    }
  }

  private TokenSources() {}

  /** It leaves a pipe unread, since that can be read only once. */
  static void requireProper(Source source) {
    Path file = source.file;
    if (file == null || Files.isRegularFile(file) || !Files.exists(file)) {
      var _ = grantsOf(TokenFiles.readLines(file, source.variable));
    }
  }

  static Tokens follow(List<Source> sources) {
    Map<Tokens.Kind, List<TokenFiles.Line>> lines = new EnumMap<>(Tokens.Kind.class);
    Map<Tokens.Kind, List<Tokens.Grant>> grants = new EnumMap<>(Tokens.Kind.class);
    for (Source source : sources) {
      lines.put(source.kind, TokenFiles.readLines(source.file, source.variable));
      grants.put(source.kind, grantsOf(lines.get(source.kind)));
    }
    Tokens tokens = new Tokens(grants);
    for (Source source : sources) {
      // A pipe can be read only once.
      if (source.file != null && Files.isRegularFile(source.file)) {
        var watched = new WatchedTokenFile(source.file, source.variable, lines.get(source.kind));
        Thread.ofPlatform().name("tokens").daemon().start(() -> watch(source, watched, tokens));
      }
    }
    return tokens;
  }

  private static void watch(Source source, WatchedTokenFile watched, Tokens tokens) {
    var log = LoggerFactory.getLogger(TokenSources.class);
    while (true) {
      try {
        Thread.sleep(POLL_PERIOD);
        watched
            .poll()
            .ifPresent(
                lines -> {
                  tokens.replace(source.kind, grantsOf(lines));
                  log.info("Read {} again. Tokens in it: {}.", source.file, lines.size());
                });
      } catch (UsageException e) {
        tokens.replace(source.kind, grantsOf(watched.inForce()));
        log.warn(
            "{} Only the earlier tokens that still have a line stay in force: {}.",
            e.getMessage(),
            watched.inForce().size());
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private static List<Tokens.Grant> grantsOf(List<TokenFiles.Line> lines) {
    return lines.stream().map(TokenFiles.Line::grant).toList();
  }
}
