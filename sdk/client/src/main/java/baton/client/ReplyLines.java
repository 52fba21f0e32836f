package baton.client;

import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.util.ArrayDeque;

/**
 * Passes the lines of a batch's answer to the thread that sent it, so that no caller's code runs on
 * a thread of the HTTP client. Any other body, such as a refusal or the array that a worker of 0.3
 * gives, has no lines, and is the response's own.
 */
final class ReplyLines implements HttpResponse.BodyHandler<byte[]> {
  static final String TYPE = "application/x-ndjson";

  /** A batch has one line for each of its entries. */
  private final ArrayDeque<byte[]> lines = new ArrayDeque<>();

  private boolean hasEnded;

  static boolean areIn(int status, HttpHeaders headers) {
    return status == 200 && headers.firstValue("Content-Type").orElse("").startsWith(TYPE);
  }

  @Override
  public HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo head) {
    return areIn(head.statusCode(), head.headers())
        ? LineSplitter.of(() -> {}, this::add)
        : HttpResponse.BodySubscribers.ofByteArray();
  }

  private synchronized void add(byte[] line) {
    lines.add(line);
    notifyAll();
  }

  /** Call it once the response has ended, failed or timed out. */
  synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  /** Waits for the next line. It is null at the end. */
  synchronized byte[] next() {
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
