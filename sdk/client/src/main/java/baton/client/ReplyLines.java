package baton.client;

import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.concurrent.Flow;

/**
 * Passes the lines of a batch's answer to the thread that sent it, so that no caller's code runs on
 * a thread of the HTTP client. Any other body, such as a refusal or the array that a worker of 0.3
 * gives, has no lines, and is the response's own.
 */
final class ReplyLines implements HttpResponse.BodyHandler<byte[]>, Flow.Subscriber<String> {
  static final String TYPE = "application/x-ndjson";

  /** A batch has one line for each of its entries. */
  private final ArrayDeque<String> lines = new ArrayDeque<>();

  private boolean hasEnded;

  static boolean areIn(int status, HttpHeaders headers) {
    return status == 200 && headers.firstValue("Content-Type").orElse("").startsWith(TYPE);
  }

  @Override
  public HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo head) {
    return areIn(head.statusCode(), head.headers())
        ? HttpResponse.BodyHandlers.fromLineSubscriber(this, unused -> new byte[0], "\n")
            .apply(head)
        : HttpResponse.BodySubscribers.ofByteArray();
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public synchronized void onNext(String line) {
    lines.add(line);
    notifyAll();
  }

  /** The response tells of that. */
  @Override
  public void onError(Throwable failure) {}

  @Override
  public void onComplete() {}

  /** Call it once the response has ended, failed or timed out. */
  synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  /** Waits for the next line. It is null at the end. */
  synchronized String next() {
    while (lines.isEmpty() && !hasEnded) {
      try {
        wait();
      } catch (InterruptedException ignored) {
        // A caller's code has interrupted the sender's thread, which the other calls still need.
      }
    }
    return lines.poll();
  }
}
