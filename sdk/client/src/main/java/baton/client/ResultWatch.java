package baton.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/**
 * The changing result of a read-only workflow. Results never go back in time, and a slow caller
 * skips to the newest. A stream that breaks is opened again, on any worker. One thread at a time
 * may ask for results, and any may close it.
 */
public final class ResultWatch<R> implements AutoCloseable {
  private final Call<R> read;
  private final String path;
  private final ClientSettings settings;
  private final HttpClient http;
  private final NameRoutes routes;
  private final WorkerRotation rotation;
  private final Consumer<ResultWatch<R>> onClose;
  private WatchConnection connection;
  private URI worker;
  private long connectedNanos;
  private boolean isClosed;
  private Reply last;

  ResultWatch(
      Call<R> read,
      ClientSettings settings,
      NameRoutes routes,
      HttpClient http,
      Consumer<ResultWatch<R>> onClose) {
    this.read = read;
    this.settings = settings;
    this.routes = routes;
    this.http = http;
    this.onClose = onClose;
    path = read.watchPath();
    rotation = new WorkerRotation(settings.workers);
  }

  /**
   * Gives the present result at first, and then waits for one that differs from the last. If the
   * workflow throws, so does this, as a call would, and the watch goes on.
   *
   * @throws Rejected if the workflow is unknown or not read-only, or the token may not call it
   * @throws Unreachable if no worker has served it for as long as the client's deadline
   * @throws CancellationException if the watch is closed
   */
  public R next() throws InterruptedException {
    return read.resultOf(nextReply());
  }

  /** Like {@link #next}, but the workflow's exception is a reply like any other. */
  public Reply nextReply() throws InterruptedException {
    RetrySchedule retries = null;
    while (true) {
      try {
        Reply reply =
            connection(retries == null ? settings.deadline.toMillis() : retries.millisLeft())
                .take();
        if (advanceTo(reply)) {
          return reply;
        }
        retries = null;
      } catch (IOException broken) {
        disconnect();
        routes.passOver(worker, connectedNanos, false);
        retries = retries == null ? new RetrySchedule(settings.deadline) : retries;
        long waitMillis = retries.nextWaitMillis();
        if (waitMillis < 0) {
          throw new Unreachable("the watch", broken.getMessage());
        }
        Thread.sleep(waitMillis);
      }
    }
  }

  /** Returns whether the outcome has changed, which the first of a new stream may not have. */
  private boolean advanceTo(Reply reply) throws IOException {
    Reply before = last;
    if (before != null && reply.asOf() < before.asOf()) {
      throw new IOException("the cluster is behind position " + before.asOf());
    }
    last = reply;
    return before == null || !outcomeOf(before).equals(outcomeOf(reply));
  }

  private static String outcomeOf(Reply reply) {
    return "%s,%s,%s"
        .formatted(
            reply.json().get("result"), reply.json().get("details"), reply.json().get("error"));
  }

  private synchronized WatchConnection connection(long millisLeft) {
    if (isClosed) {
      throw new CancellationException("the watch is closed");
    } else if (connection == null) {
      worker = rotation.pick();
      connectedNanos = System.nanoTime();
      HttpRequest.Builder request = settings.request(worker, path);
      if (read.exact() != null) {
        request.header("Baton-Exact", read.exact());
      }
      connection = WatchConnection.open(http, worker, request.build(), millisLeft);
    }
    return connection;
  }

  private synchronized void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    disconnect();
    onClose.accept(this);
  }
}
