package baton.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.engine.state.DatedIds;
import baton.server.tls.AnyCertificate;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends calls to a scratch cluster, in each form that clients use. Its client is the JDK's
 * plainest, which leaves no mark in the profiles of Netty's code, and is little for the JVM to
 * compile.
 */
final class ScriptPlayer implements AutoCloseable {
  private static final int MAX_OPEN_POSTS = 24;
  private static final int TIMEOUT_MILLIS = 5_000;

  private final ScratchCluster cluster;
  private final Semaphore room = new Semaphore(MAX_OPEN_POSTS);
  private final AtomicLong answeredCount = new AtomicLong();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          MAX_OPEN_POSTS, Thread.ofPlatform().name("rehearsal-client").daemon().factory());

  ScriptPlayer(ScratchCluster cluster) {
    this.cluster = cluster;
  }

  /** Sends them in one post, unless too many stay open for that long. Returns whether it did. */
  boolean send(List<ScriptedCall> calls, Duration patience) throws InterruptedException {
    if (!room.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
      return false;
    }
    List<Integer> ports = cluster.ports();
    int port = ports.get(ThreadLocalRandom.current().nextInt(ports.size()));
    threads.execute(
        () -> {
          try {
            answeredCount.addAndGet(post(port, calls) ? calls.size() : 0);
          } catch (IOException | URISyntaxException lost) {
            // Its worker has been stopped, and nobody needs the replies.
          } finally {
            room.release();
          }
        });
    return true;
  }

  /** Returns whether every post has ended by then. */
  boolean awaitReplies(Duration patience) throws InterruptedException {
    boolean hasAll = room.tryAcquire(MAX_OPEN_POSTS, patience.toNanos(), TimeUnit.NANOSECONDS);
    room.release(hasAll ? MAX_OPEN_POSTS : 0);
    return hasAll;
  }

  /** The calls whose posts the cluster has taken and answered. */
  long answeredCount() {
    return answeredCount.get();
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private boolean post(int port, List<ScriptedCall> calls) throws IOException, URISyntaxException {
    boolean isSingle = calls.size() == 1;
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    URI uri =
        new URI(cluster.scheme(), null, host, port, null, null, null)
            .resolve(isSingle ? pathOf(calls.getFirst()) : "/v1/batch");
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    AnyCertificate.accept(http);
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    http.setDoOutput(true);
    http.setRequestProperty("Authorization", "Bearer " + cluster.token());
    http.setRequestProperty("Content-Type", "application/json");
    if (isSingle) {
      http.setRequestProperty("Idempotency-Key", newId());
    } else if (ThreadLocalRandom.current().nextInt(4) > 0) {
      http.setRequestProperty("Accept", "application/x-ndjson");
    }
    try (OutputStream out = http.getOutputStream()) {
      out.write((isSingle ? calls.getFirst().arguments() : batchOf(calls)).getBytes(UTF_8));
    }
    int status = http.getResponseCode();
    try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
      if (in != null) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    return status == 200 || status == 422;
  }

  private static String pathOf(ScriptedCall call) {
    String key = call.key() == null ? "" : segment(call.key());
    return "/v1/call" + segment(call.className()) + key + segment(call.methodName());
  }

  private static String segment(String text) {
    return "/" + URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static String batchOf(List<ScriptedCall> calls) {
    StringBuilder json = new StringBuilder();
    calls.forEach(call -> call.appendEntry(newId(), json.append(json.isEmpty() ? '[' : ',')));
    return json.append(']').toString();
  }

  /** Clients' IDs are UUIDs with or without a date, or texts of any other length. */
  private static String newId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    UUID bits = new UUID(random.nextLong(), random.nextLong() >>> 2 | Long.MIN_VALUE);
    return switch (random.nextInt(4)) {
      case 0 -> DatedIds.of(System.currentTimeMillis(), bits);
      case 1 ->
          new UUID(bits.getMostSignificantBits() & ~0xF000 | 0x4000, bits.getLeastSignificantBits())
              .toString();
      default -> bits.toString().substring(0, 12 + random.nextInt(20));
    };
  }
}
