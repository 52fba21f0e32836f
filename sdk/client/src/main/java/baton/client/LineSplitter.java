package baton.client;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/**
 * Splits a body at its line feeds, in one pass. The JDK's own searches an unfinished line again for
 * each kilobyte, which takes minutes for a large result. A line that lacks its end is dropped.
 */
final class LineSplitter implements Flow.Subscriber<List<ByteBuffer>> {
  private final Runnable onBytes;
  private final Consumer<byte[]> onLine;
  private ByteArrayOutputStream unfinished = new ByteArrayOutputStream();

  private LineSplitter(Runnable onBytes, Consumer<byte[]> onLine) {
    this.onBytes = onBytes;
    this.onLine = onLine;
  }

  /**
   * The response's own body is empty, and the response tells of any failure.
   *
   * @param onBytes runs whenever anything arrives, so that a long line does not pass for silence
   */
  static HttpResponse.BodySubscriber<byte[]> of(Runnable onBytes, Consumer<byte[]> onLine) {
    return HttpResponse.BodySubscribers.fromSubscriber(
        new LineSplitter(onBytes, onLine), unused -> new byte[0]);
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<ByteBuffer> parts) {
    onBytes.run();
    for (ByteBuffer part : parts) {
      byte[] bytes = new byte[part.remaining()];
      part.get(bytes);
      int start = 0;
      for (int at = 0; at < bytes.length; at++) {
        if (bytes[at] == '\n') {
          unfinished.write(bytes, start, at - start);
          onLine.accept(unfinished.toByteArray());
          unfinished = new ByteArrayOutputStream(0);
          start = at + 1;
        }
      }
      unfinished.write(bytes, start, bytes.length - start);
    }
  }

  @Override
  public void onError(Throwable failure) {}

  @Override
  public void onComplete() {}
}
