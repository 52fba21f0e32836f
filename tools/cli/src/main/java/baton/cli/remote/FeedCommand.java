package baton.cli.remote;

import baton.command.UsageException;
import baton.server.http.admin.FeedRoutes;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code baton feed}. It holds lines in a temporary file until their mark has come, so a change of
 * workers neither repeats nor loses any.
 */
@Command(
    name = "feed",
    description =
        "Prints replies and changed entities as lines of JSON, and follows them through failovers.")
public final class FeedCommand implements Callable<Integer> {
  private static final String MARK_START = "{\"kind\":\"mark\",\"through\":";
  private static final Pattern MARK =
      Pattern.compile(Pattern.quote(MARK_START) + "(-?\\d+)(?:,\"cluster\":\"(\\w+)\")?}");
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** An idle cluster and a frozen worker look alike, and it does no harm to leave either. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  @Option(
      names = "--after",
      paramLabel = "P",
      description = "The last mark that you have. Default: the oldest that the log keeps.")
  Long after;

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description =
          "The name that came with that mark, or `any`. Another history is refused, and each mark has a name.")
  String cluster = "";

  @Option(
      names = "--until",
      paramLabel = "P",
      description = "Stop at the first mark at or past this position.")
  long until = Long.MAX_VALUE;

  @Option(
      names = "--only",
      paramLabel = "KINDS",
      description = "Some of reply,wake,answer,change. Marks always come.")
  String kinds = "";

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "The Ith of N shares of the lines, counted from 0.")
  String shard = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  private final AtomicLong heardAtNanos = new AtomicLong();
  private boolean printsNames;
  private volatile boolean isPrinting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    printsNames = !cluster.isEmpty();
    cluster = printsNames ? cluster : FeedRoutes.ANY_CLUSTER;
    AdminClient admin = new AdminClient(connection);
    HttpClient http = admin.newHttpClient();
    try (FileChannel spool =
        FileChannel.open(
            Files.createTempFile("baton-feed", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      Instant deadline = Instant.now().plus(admin.timeout());
      boolean hasConnected = false;
      for (int attempt = 0; !isDone(); attempt++) {
        URI worker = admin.workers().get(attempt % admin.workers().size());
        try (InputStream body = open(admin, http, worker)) {
          hasConnected = true;
          follow(body, spool);
          deadline = Instant.now().plus(admin.timeout());
        } catch (SSLException e) {
          throw new UsageException("TLS with " + worker + " failed; check the URL and --ca.", e);
        } catch (IOException e) {
          if (!hasConnected
              && e instanceof ConnectException
              && attempt + 1 >= admin.workers().size()) {
            throw new UsageException("Cannot connect to " + worker + ".", e);
          } else if (Instant.now().isAfter(deadline)) {
            throw new UsageException("Gave up on " + worker + ": " + e.getMessage() + ".", e);
          }
        }
        Thread.sleep(PAUSE);
      }
    } finally {
      http.shutdownNow();
    }
    return 0;
  }

  /** Every later stream must be of the same history, or its marks would mean other things. */
  private InputStream open(AdminClient admin, HttpClient http, URI worker)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response = admin.open(http, worker, path());
    if (cluster.equals(FeedRoutes.ANY_CLUSTER)) {
      cluster = response.headers().firstValue(FeedRoutes.CLUSTER_HEADER).orElse(cluster);
    }
    return response.body();
  }

  private boolean isDone() {
    return (after != null && after >= until) || spec.commandLine().getOut().checkError();
  }

  private String path() {
    return "/v1/admin/feed?after=%s&only=%s&shard=%s"
            .formatted(
                after == null ? "" : after, AdminClient.encode(kinds), AdminClient.encode(shard))
        + "&cluster="
        + AdminClient.encode(cluster);
  }

  /** Returns when the stream ends, or enough has been printed. */
  private void follow(InputStream body, FileChannel spool) throws IOException {
    BufferedReader lines = new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8));
    Writer held = new BufferedWriter(Channels.newWriter(spool.truncate(0), StandardCharsets.UTF_8));
    heardAtNanos.set(System.nanoTime());
    Thread watchdog = Thread.ofVirtual().start(() -> closeWhenSilent(body));
    try {
      for (String line = nextLine(lines); line != null; line = nextLine(lines)) {
        heardAtNanos.set(System.nanoTime());
        Matcher mark = MARK.matcher(line); // A stream that breaks may end with part of a line.
        if (!mark.matches()) {
          held.append(line).append('\n');
          continue;
        }
        held.append(printsNames ? line : MARK_START + mark.group(1) + "}").append('\n').flush();
        print(spool);
        after = Long.parseLong(mark.group(1));
        cluster = Objects.requireNonNullElse(mark.group(2), cluster);
        if (isDone()) {
          return;
        }
      }
    } finally {
      watchdog.interrupt();
    }
  }

  private static String nextLine(BufferedReader lines) {
    try {
      return lines.readLine();
    } catch (IOException broken) {
      return null;
    }
  }

  private void print(FileChannel spool) throws IOException {
    isPrinting = true;
    Channels.newReader(spool.position(0), StandardCharsets.UTF_8)
        .transferTo(spec.commandLine().getOut());
    spec.commandLine().getOut().flush();
    spool.truncate(0);
    heardAtNanos.set(System.nanoTime());
    isPrinting = false;
  }

  private void closeWhenSilent(InputStream body) {
    try {
      while (isPrinting || System.nanoTime() - heardAtNanos.get() < SILENCE.toNanos()) {
        Thread.sleep(PAUSE);
      }
      body.close();
    } catch (InterruptedException | IOException ended) {
      // The stream is over either way.
    }
  }
}
