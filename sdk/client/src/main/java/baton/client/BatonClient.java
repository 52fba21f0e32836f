package baton.client;

import baton.Run;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;

/**
 * Sends calls to a cluster. One client serves any number of threads, and batches their calls. It
 * repeats a call under the same ID, to other workers, until it has an answer or its deadline comes.
 *
 * <p>A call ends with its result, the workflow's exception (see {@link Aborted}), {@link Rejected},
 * {@link Expired}, {@link InDoubt}, or {@link UnreadableResult} if it committed a result that this
 * client cannot read. Calls that are in flight together run in no promised order.
 */
public final class BatonClient implements AutoCloseable {
  private static final int MAX_UNANSWERED = 100_000;

  private final ClientSettings settings;
  private final NameRoutes routes;
  private final CallDispatcher dispatcher;
  private final TraceHeaders traceHeaders;
  private final Semaphore room = new Semaphore(MAX_UNANSWERED);
  private final Set<ResultWatch<?>> watches = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** It speaks HTTP/1.1, so that a watch which hangs up never takes the same dead path again. */
  private HttpClient watchHttp;

  public BatonClient(ClientSettings settings) {
    this(settings, InetAddress::getAllByName);
  }

  BatonClient(ClientSettings settings, NameRoutes.Resolver resolver) {
    routes = new NameRoutes(resolver);
    this.settings = settings;
    traceHeaders = new TraceHeaders(settings.tracing);
    dispatcher = new CallDispatcher(settings, routes);
  }

  /** A client with no token, for workers such as "http://127.0.0.1:8080". */
  public static BatonClient connect(String... urls) {
    return new BatonClient(ClientSettings.of(List.of(urls)));
  }

  /** Waits for the result. */
  public <R> R call(Call<R> call) {
    return call.resultOf(replyTo(call));
  }

  /** Returns at once, unless 100,000 calls are unanswered: then it waits for one to end. */
  public <R> CompletableFuture<R> submit(Call<R> call) {
    // On the common pool, so that a callback which waits for another call holds up no sender.
    return deliver(call)
        .handleAsync((reply, error) -> resultOf(call, reply, error), ForkJoinPool.commonPool());
  }

  /** Like {@link #submit}, but it gives the whole reply, as {@link #replyTo} does. */
  public CompletableFuture<Reply> submitForReply(Call<?> call) {
    return deliver(call).whenCompleteAsync((reply, error) -> {}, ForkJoinPool.commonPool());
  }

  /** Waits for the whole reply, with its position and time. An abort is a reply like any other. */
  public Reply replyTo(Call<?> call) {
    try {
      return deliver(call).join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause().fillInStackTrace();
    }
  }

  /** Follows the result of a read-only workflow. It connects when it is first asked for one. */
  public synchronized <R> ResultWatch<R> watch(Call<R> read) {
    ResultWatch<R> watch = new ResultWatch<>(read, settings, routes, watchHttp(), watches::remove);
    watches.add(watch);
    return watch;
  }

  /** A run's present state. It fails as {@link #awaitEnd} does. */
  public <R> RunState<R> stateOf(Run<R> run) throws InterruptedException {
    return awaitEnd(run, Duration.ZERO);
  }

  /**
   * A run's state once it has ended, or else after that time. A signed-in user names the run by
   * their own ID for the request that made it.
   *
   * @throws Rejected if there is no such run, or the token may not read it
   * @throws Unreachable if no worker has answered for as long as the client's deadline
   */
  public <R> RunState<R> awaitEnd(Run<R> run, Duration patience) throws InterruptedException {
    return new RunPoller<>(run, settings, routes, this::watchHttp).await(patience);
  }

  /** Closes its watches, and waits for the calls in flight to end. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      watches.forEach(ResultWatch::close);
      room.acquireUninterruptibly(MAX_UNANSWERED);
      dispatcher.stop();
      CallDispatcher.closeSoon(watchHttp);
      routes.close();
      room.release(MAX_UNANSWERED);
    }
  }

  private synchronized HttpClient watchHttp() {
    if (isClosed) {
      throw new IllegalStateException("the client is closed");
    } else if (watchHttp == null) {
      watchHttp = settings.newHttpClient(HttpClient.Version.HTTP_1_1, routes);
    }
    return watchHttp;
  }

  private CompletableFuture<Reply> deliver(Call<?> call) {
    InFlightCall delivery =
        new InFlightCall(
            call.requestId(),
            call.entryBytes(),
            traceHeaders.current(System.nanoTime()),
            settings.deadline);
    room.acquireUninterruptibly();
    if (isClosed) {
      room.release();
      throw new IllegalStateException("the client is closed");
    }
    var unused = delivery.answer.whenComplete((reply, error) -> room.release());
    dispatcher.add(delivery);
    return delivery.answer;
  }

  private static <R> R resultOf(Call<R> call, Reply reply, Throwable error) {
    if (error != null) {
      throw new CompletionException(error);
    }
    return call.resultOf(reply);
  }
}
