package baton.server.http;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.steps.calls.Catalogue;
import baton.steps.calls.ResolvedCall;
import com.sun.management.ThreadMXBean;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures what the way in costs, with a worker that answers at once. It is no test, and runs only
 * when it is named: {@code mvn -q -pl runtime/server -am test -Dtest=HttpCost}.
 */
class HttpCost {
  private static final int CONNECTIONS = 8;
  private static final int RUNS = 4;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Catalogue catalogue = new EchoBackend().catalogue();
  private final byte[] call = catalogue.encode("Echo", null, "buy", "[\"b1234567\",3,\"e12\",2]");
  private final Object receipt = EchoBackend.Echo.buy("b", 0, "e12", 2);

  @Test
  void insideTheTransaction() {
    int count = 5_000_000;
    for (int run = 0; run < RUNS; run++) {
      long start = THREADS.getCurrentThreadCpuTime();
      long size = 0;
      for (int i = 0; i < count; i++) {
        ResolvedCall open = catalogue.open(call);
        size += open.arguments(null).length + open.endpoint().resultJson(receipt, 1 << 20).length;
      }
      long nanos = THREADS.getCurrentThreadCpuTime() - start;
      System.out.printf("arguments and result: %d ns (size %d)%n", nanos / count, size / count);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overHttp(boolean withTls, @TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    SocketFactory sockets = withTls ? identity.sockets() : SocketFactory.getDefault();
    HttpSettings plain = HttpSettings.loopback(0);
    var tls = Optional.of(identity.files()).filter(_ -> withTls);
    var settings = new HttpSettings(plain.address(), plain.tokens(), tls, plain.limits());
    System.out.println("Over " + settings.scheme() + "; the first two lines are a warm-up.");
    byte[] json = catalogue.open(call).endpoint().resultJson(receipt, 1 << 20);
    SubmissionReply reply =
        new SubmissionReply(
            SubmissionReply.Status.COMMITTED, 123_456_789, System.currentTimeMillis(), json);
    Backend instant =
        new EchoBackend() {
          @Override
          public boolean submit(CallGroup callGroup) {
            IntStream.range(0, callGroup.submissions().size())
                .forEach(i -> callGroup.answer(i, reply));
            return true;
          }
        };
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (HttpServer server = HttpServer.start(settings, instant, registry)) {
      Callable<Socket> connect = () -> sockets.createSocket("127.0.0.1", server.port());
      for (int run = 0; run < RUNS; run++) {
        measure(connect, 100, 2_000);
        measure(connect, 1, 15_000);
      }
    }
  }

  private static void measure(Callable<Socket> connect, int batchSize, int requestsEach)
      throws Exception {
    long[] ids =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("http-"))
            .mapToLong(Thread::threadId)
            .toArray();
    long nanos = -Arrays.stream(THREADS.getThreadCpuTime(ids)).sum();
    long bytes = -Arrays.stream(THREADS.getThreadAllocatedBytes(ids)).sum();
    long start = System.nanoTime();
    try (var clients = Executors.newFixedThreadPool(CONNECTIONS)) {
      Callable<Void> client = () -> send(connect.call(), request(batchSize), requestsEach);
      for (var done : clients.invokeAll(Collections.nCopies(CONNECTIONS, client))) {
        done.get();
      }
    }
    double calls = (double) CONNECTIONS * requestsEach * batchSize;
    nanos += Arrays.stream(THREADS.getThreadCpuTime(ids)).sum();
    bytes += Arrays.stream(THREADS.getThreadAllocatedBytes(ids)).sum();
    System.out.printf(
        "batches of %3d: %,9.0f calls/s, %5.2f us of CPU and %,5.0f bytes a call (%d threads)%n",
        batchSize,
        calls * 1e9 / (System.nanoTime() - start),
        nanos / calls / 1e3,
        bytes / calls,
        ids.length);
  }

  private static Void send(Socket socket, String request, int count) throws IOException {
    try (RawClient client = new RawClient(socket)) {
      for (int i = 0; i < count; i++) {
        RawClient.Answer answer = client.ask(request);
        if (answer.status() != 200 || !answer.body().contains("committed")) {
          throw new AssertionError(answer);
        }
      }
    }
    return null;
  }

  private static String request(int batchSize) {
    RandomGenerator random = RandomGenerator.getDefault();
    if (batchSize == 1) {
      return RawClient.post(
          "/v1/call/Echo/buy", "[\"b1234567\",3,\"e12\",2]", "Idempotency-Key: r");
    }
    String entry =
        "{\"id\":\"%x\",\"class\":\"Echo\",\"method\":\"buy\",\"args\":[\"b%d\",3,\"e12\",2]}";
    return RawClient.post(
        "/v1/batch",
        IntStream.range(0, batchSize)
            .mapToObj(_ -> entry.formatted(random.nextLong(), random.nextInt(10_000_000)))
            .collect(Collectors.joining(",", "[", "]")));
  }
}
