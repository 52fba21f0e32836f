package baton.server.http.admin;

import baton.abi.values.RunnerThread;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.server.archive.LogHead;
import baton.server.archive.LogPast;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.archive.Mark;
import baton.server.archive.RetainedSnapshots;
import baton.server.feed.Feed;
import baton.server.feed.KeyPages;
import baton.server.feed.LargeValues;
import baton.server.history.Allowance;
import baton.server.history.HistoryPage;
import baton.server.history.HistoryRefused;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.BodyStream;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.server.http.exchange.Response;
import baton.steps.calls.BadCall;
import baton.steps.program.Program;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The feed, pages of keys, counts of runs, and histories. All read the log, on a thread for each
 * request. Their number is bounded by the heap, and they share nothing with calls.
 */
public final class FeedRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(FeedRoutes.class);
  private static final int HEAP_BYTES_FOR_A_READER = 32 << 20;
  private static final int MAX_LISTINGS = 2;
  private static final int USUAL_PAGE_KEYS = 1_000;
  private static final int MAX_PAGE_KEYS = 100_000;
  private static final long BLOCKED_NANOS = TimeUnit.SECONDS.toNanos(1);

  record KeyPage(List<String> keys, String cursor) {}

  private final Backend backend;
  private final CallRoutes calls;
  private final Semaphore feedThreads =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_READER, 4, 64));
  private final Semaphore listThreads = new Semaphore(MAX_LISTINGS);
  private final Semaphore historyThreads = new Semaphore(1);
  private final LargeValues largeValues = new LargeValues(Runtime.getRuntime().maxMemory());
  private final Set<Reader> readers = ConcurrentHashMap.newKeySet();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder droppedReaders = new LongAdder();

  public FeedRoutes(Backend backend, CallRoutes calls, MeterRegistry registry) {
    this.backend = backend;
    this.calls = calls;
    Gauge.builder("baton.feed.readers", readers, Set::size)
        .description("Connections that read the feed")
        .register(registry);
    Gauge.builder(
            "baton.feed.blocked_readers",
            readers,
            all -> all.stream().filter(Reader::isBlocked).count())
        .description("Readers of the feed that have taken nothing for a second")
        .register(registry);
    Gauge.builder(
            "baton.feed.slowest_position",
            readers,
            all -> all.stream().mapToDouble(each -> each.feed.through()).min().orElse(Double.NaN))
        .description("The last mark sent to the reader that is furthest behind")
        .register(registry);
    FunctionCounter.builder("baton.feed.sent", sentBytes, LongAdder::sum)
        .description("Bytes sent to readers of the feed")
        .baseUnit("bytes")
        .register(registry);
    FunctionCounter.builder("baton.feed.dropped_readers", droppedReaders, LongAdder::sum)
        .description("Readers that stopped reading, or fell behind the log's trimming")
        .register(registry);
  }

  public void feed(HttpExchange exchange) {
    Query query = new Query(exchange.head.uri(), "after", "only", "shard");
    Mark after = query.text("after").map(FeedRoutes::mark).orElse(Mark.BEGINNING);
    Set<Feed.Kind> kinds =
        query.text("only").map(FeedRoutes::kinds).orElse(EnumSet.allOf(Feed.Kind.class));
    BitSet partitions = shard(query.text("shard").orElse("0/1"));
    if (exchange.head.method().equals(HttpMethod.HEAD)) {
      throw Refusal.malformed("the feed has no end, so use GET");
    }
    start(
        exchange,
        feedThreads,
        log -> {
          LogHead head = log.head();
          if (!head.continues(after)) {
            throw new Refusal(
                Refusal.Kind.CONFLICT,
                "the mark is of another cluster, or of this one before a restore or before its log was put back, or is over %d generations old; export it again"
                    .formatted(Timeline.MAX_EPOCHS));
          }
          stream(exchange, Feed.open(log, head, after.position(), kinds, partitions));
        });
  }

  public void list(HttpExchange exchange, String className) {
    Query query = new Query(exchange.head.uri(), "cursor", "limit");
    int limit = (int) query.number("limit", 1, MAX_PAGE_KEYS).orElse(USUAL_PAGE_KEYS);
    // A place in the order, and after a dot the history that the page before was of.
    Optional<String[]> given = query.text("cursor").map(text -> text.split("\\.", 2));
    Optional<KeyPages.Cursor> cursor =
        given.map(
            parts ->
                KeyPages.Cursor.parse(parts[0])
                    .orElseThrow(() -> Refusal.malformed("no page gave this cursor")));
    start(
        exchange,
        listThreads,
        log -> {
          // Later pages read later snapshots, so only the first must wait for what is acknowledged.
          LogHead head = cursor.isPresent() ? log.head() : freshHead(log);
          if (given
              .filter(
                  parts ->
                      parts.length > 1 && Mark.parse(parts[1]).filter(head::continues).isEmpty())
              .isPresent()) {
            throw new Refusal(
                Refusal.Kind.CONFLICT,
                "the cursor is of another cluster, or of this one before a restore or before its log was put back; list it again");
          }
          Mark history = head.markAt(head.snapshot().position() - 1);
          KeyPages.Page page =
              KeyPages.read(
                  new RetainedSnapshots(log, head.snapshot()),
                  className,
                  cursor.orElse(KeyPages.Cursor.FIRST),
                  limit);
          Response response =
              AdminRoutes.json(
                  new KeyPage(
                      page.keys(),
                      page.next().map(next -> next.text() + "." + history).orElse(null)));
          exchange.respondLater(() -> response);
        });
  }

  public void countRuns(HttpExchange exchange, String className) {
    if (!calls.program().catalogue().isRun(className)) {
      throw new Refusal(
          Refusal.Kind.UNKNOWN, "there is no class of runs " + BadCall.quote(className));
    }
    WaitingRuns runs = new WaitingRuns(exchange.head.uri());
    start(
        exchange,
        listThreads,
        log -> {
          LogHead head = freshHead(log);
          Program.WaitReader waits = log.program(head.code()).newWaitReader();

          KeyPages.forEachEntity(
              log,
              head,
              className,
              (key, state) ->
                  waits.waitOf(className, key, state).ifPresent(place -> runs.add(key, place)));
          Response response = AdminRoutes.json(runs.report(head.snapshot().position() - 1));
          exchange.respondLater(() -> response);
        });
  }

  /** The latest requests that changed an entity. It runs the application's code, one at a time. */
  public void history(HttpExchange exchange, String className) {
    String key =
        new Query(exchange.head.uri(), "key")
            .text("key")
            .orElseThrow(() -> Refusal.malformed("name the entity with ?key="));
    start(
        exchange,
        historyThreads,
        log -> {
          byte[] page =
              HistoryPage.of(new LogPast(log), new StateKey(className, key), Allowance.ofAWorker());
          exchange.respondLater(() -> Response.json(page));
        });
  }

  /** Its snapshot has all that was acknowledged before this call. */
  private static LogHead freshHead(LogReader log) {
    return log.awaitSnapshot().orElseThrow(() -> unavailable("the cluster takes no snapshots"));
  }

  private void start(HttpExchange exchange, Semaphore threads, Consumer<LogReader> work) {
    if (!threads.tryAcquire()) {
      throw unavailable("this worker has as many readers as it takes");
    }
    Thread reader =
        new RunnerThread(
            "log-reader",
            () -> {
              try {
                work.accept(backend.admin().logReader());
              } catch (RuntimeException failure) {
                exchange.continueLater(
                    () -> exchange.refuse(explain(failure, threads == feedThreads)));
              } finally {
                threads.release();
              }
            });
    reader.setDaemon(true);
    reader.start();
  }

  private static RuntimeException explain(RuntimeException failure, boolean isFeed) {
    return switch (failure) {
      case LogTrimmed trimmed when isFeed ->
          new Refusal(Refusal.Kind.TRIMMED, trimmed.getMessage() + "; start again from an export");
      case HistoryRefused refused -> new Refusal(Refusal.Kind.CONFLICT, refused.getMessage());
      case LogTrimmed _, LogUnavailable _ -> unavailable(failure.getMessage());
      default -> failure;
    };
  }

  private void stream(HttpExchange exchange, Feed feed) {
    CompletableFuture<BodyStream> begun = new CompletableFuture<>();
    exchange.respondLater(
        () ->
            Response.streaming(
                "application/x-ndjson",
                stream -> {
                  if (!begun.complete(stream)) {
                    stream.abort();
                  }
                }));
    // The headers never leave if the connection has closed, or is still sending an earlier
    // response.
    BodyStream body = begun.completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
    if (body == null) {
      return;
    }
    Reader reader = new Reader(feed, body);
    readers.add(reader);
    try {
      feed.writeTo(reader, largeValues);
    } catch (SocketTimeoutException | LogTrimmed tooSlow) {
      droppedReaders.increment();
    } catch (IOException | LogUnavailable ended) {
      LOG.debug("A feed has ended: {}", ended.getMessage());
    } catch (RuntimeException bug) {
      LOG.error("A feed failed after position {}.", feed.through(), bug);
    } finally {
      readers.remove(reader);
      body.abort();
    }
  }

  private static Mark mark(String text) {
    return Mark.parse(text)
        .orElseThrow(
            () ->
                Refusal.malformed(
                    "after takes a whole mark, as an export prints it or the feed gives it in \"mark\", or -1"));
  }

  private static Set<Feed.Kind> kinds(String names) {
    Set<Feed.Kind> kinds = EnumSet.noneOf(Feed.Kind.class);
    for (String name : names.split(",", -1)) {
      switch (name) {
        case "reply", "wake", "answer", "change" ->
            kinds.add(Feed.Kind.valueOf(name.toUpperCase(Locale.ROOT)));
        case "mark" -> {}
        default -> throw Refusal.malformed("only takes reply, wake, answer, change and mark");
      }
    }
    return kinds;
  }

  private static BitSet shard(String text) {
    String[] indexAndCount = text.split("/", -1);
    if (indexAndCount.length != 2) {
      throw Refusal.malformed("a shard is I/N, such as 0/4");
    }
    long count = Query.number("a shard's N", indexAndCount[1], 1, Partitions.COUNT);
    return Feed.shard(
        (int) Query.number("a shard's I", indexAndCount[0], 0, count - 1), (int) count);
  }

  private static Refusal unavailable(String reason) {
    return new Refusal(Refusal.Kind.UNAVAILABLE, reason + "; ask again, at any worker");
  }

  /** Notes how one client keeps up. */
  private final class Reader implements Feed.Output {
    private final Feed feed;
    private final BodyStream body;
    private volatile long writingSinceNanos;
    private volatile boolean isWriting;

    Reader(Feed feed, BodyStream body) {
      this.feed = feed;
      this.body = body;
    }

    @Override
    public void write(byte[] bytes, int length) throws IOException {
      writingSinceNanos = System.nanoTime();
      isWriting = true;
      body.write(bytes, length);
      isWriting = false;
      sentBytes.add(length);
    }

    @Override
    public boolean isOpen() {
      return body.isOpen();
    }

    boolean isBlocked() {
      return isWriting && System.nanoTime() - writingSinceNanos > BLOCKED_NANOS;
    }
  }
}
