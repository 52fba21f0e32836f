package baton.cli.remote;

import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.server.archive.Mark;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/**
 * {@code baton feed}. It holds lines in a temporary file until their mark has come, so a change of
 * workers neither repeats nor loses any.
 */
@Command(
    name = "feed",
    description =
        "Prints replies and changed entities as lines of JSON, and follows them through failovers.")
public final class FeedCommand implements Callable<Integer> {
  private static final Pattern MARK =
      Pattern.compile("\\{\"kind\":\"mark\",\"through\":\\d+,\"mark\":\"([^\"]+)\"}");
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** An idle cluster and a frozen worker look alike, and it does no harm to leave either. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  @Option(
      names = "--after",
      paramLabel = "MARK",
      converter = MarkConverter.class,
      description =
          "The last mark that you have, from an export or the feed. Default: -1, the beginning.")
  Mark after = Mark.BEGINNING;

  @Option(
      names = "--until",
      paramLabel = "P",
      converter = PositionConverter.class,
      description = "Stop at the first mark at or past this position, or this mark.")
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
  private volatile boolean isPrinting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String variable =
        TokenFiles.isGiven(null, TokenFiles.FEED_VARIABLE)
            ? TokenFiles.FEED_VARIABLE
            : TokenFiles.ADMIN_VARIABLE;
    AdminClient admin = new AdminClient(connection, connection.settings(variable));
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
        try (InputStream body = admin.open(http, worker, path()).body()) {
          hasConnected = true;
          follow(body, spool);
          deadline = Instant.now().plus(admin.timeout());
        } catch (IOException e) {
          AdminClient.requireWorkingTls(e, worker);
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

  private boolean isDone() {
    return after.position() >= until || spec.commandLine().getOut().checkError();
  }

  private String path() {
    return "/v1/admin/feed?after=%s&only=%s&shard=%s"
        .formatted(after, AdminClient.encode(kinds), AdminClient.encode(shard));
  }

  /** Returns when the stream ends, or enough has been printed. */
  private void follow(InputStream body, FileChannel spool) throws IOException {
    BufferedReader lines =
        new BufferedReader(new InputStreamReader(heard(body), StandardCharsets.UTF_8));
    Writer held = new BufferedWriter(Channels.newWriter(spool.truncate(0), StandardCharsets.UTF_8));
    heardAtNanos.set(System.nanoTime());
    Thread watchdog = Thread.ofVirtual().start(() -> closeWhenSilent(body));
    try {
      for (String line = nextLine(lines); line != null; line = nextLine(lines)) {
        held.append(line).append('\n');
        Matcher mark = MARK.matcher(line); // A stream that breaks may end with part of a line.
        if (!mark.matches()) {
          continue;
        }
        held.flush();
        print(spool);
        after = Mark.parse(mark.group(1)).orElseThrow();
        if (isDone()) {
          return;
        }
      }
    } finally {
      watchdog.interrupt();
    }
  }

  /** Any byte is a sign of life, since one line may take minutes on a slow link. */
  private InputStream heard(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = super.read(bytes, offset, length);
        heardAtNanos.set(System.nanoTime());
        return count;
      }
    };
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

  static final class MarkConverter implements ITypeConverter<Mark> {
    @Override
    public Mark convert(String text) {
      return Mark.parse(text)
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "'%s' is not a whole mark, as an export prints it or the feed gives it in \"mark\""
                          .formatted(text)));
    }
  }

  static final class PositionConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return text.matches("\\d{1,18}")
          ? Long.parseLong(text)
          : new MarkConverter().convert(text).position();
    }
  }
}
