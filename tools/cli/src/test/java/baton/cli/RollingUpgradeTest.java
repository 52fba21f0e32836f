package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.ClusterVersion;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes real nodes to {@link NextRelease} and back, one at a time. The load goes to whichever
 * workers say that they are ready, as it would through a load balancer.
 */
@Tag("processes")
@Timeout(900)
class RollingUpgradeTest {
  private static final int NODE_COUNT = 3;
  private static final String THIS_RELEASE = System.getProperty("java.class.path");

  private final int port = FreePorts.run(100);
  private final Bank bank = new Bank(port, NODE_COUNT);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Process> nodes = new HashMap<>();
  private volatile boolean isLoading = true;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void goesForwardAndBackWithoutAFailedCallUntilTheVersionRises() throws Exception {
    for (int node = 0; node < NODE_COUNT; node++) {
      startLogNode(node, THIS_RELEASE);
    }
    String next = NextRelease.buildIn(folder.resolve("next"));
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    assertThat(Commands.run("init", application, "--log", log()).errors()).isEmpty();
    for (int worker = 0; worker < NODE_COUNT; worker++) {
      startWorker(worker, THIS_RELEASE);
    }
    Await.until(() -> readyPorts().size() == NODE_COUNT);
    CompletableFuture<Void> load =
        CompletableFuture.allOf(repeat(bank::moveSome), repeat(() -> bank.ports = readyPorts()));

    replaceWorkers(next, 0, 1);
    assertThat(status()).contains("A later one is supported only by worker-");
    for (int worker : List.of(0, 2)) {
      assertThat(Commands.run("raise-version", "--url", url(worker)).errors())
          .contains("too new for worker-2.");
    }
    replaceWorkers(next, 2);
    assertThat(status()).contains("version is " + ClusterVersion.NEWEST, "`baton raise-version`");
    assertThat(outputOf(next, "deploy", application, "--url", url(0)))
        .contains("Finish the upgrade");
    replaceWorkers(THIS_RELEASE, 2, 0, 1);
    replaceWorkers(next, 0, 1);
    assertThat(bank.failures).as("calls that failed while workers were replaced").isEmpty();

    // The new release replays what a leader of the old one has ordered.
    nodes.get("worker-2").destroyForcibly().waitFor();
    replaceWorkers(next, 2);
    for (int node = 0; node < NODE_COUNT; node++) {
      replaceLogNode(node, next);
    }
    assertThat(Commands.outputAt(url(2), "raise-version"))
        .contains("version is " + NextRelease.VERSION);
    assertThat(outputOf(next, "deploy", application, "--url", url(0)))
        .contains("runs the new code");

    stop("worker-1");
    assertThat(startWorker(1, THIS_RELEASE).waitFor()).isNotZero();
    assertThat(folder.resolve("worker-1.txt"))
        .content()
        .contains("The log has cluster version " + NextRelease.VERSION, "cannot go back");
    replaceWorkers(next, 1);
    isLoading = false;
    load.get();
    bank.audit();
  }

  @AfterEach
  void killNodes() {
    isLoading = false;
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  private void replaceWorkers(String release, int... workers) throws Exception {
    for (int worker : workers) {
      stop("worker-" + worker);
      Process process = startWorker(worker, release);
      Await.until(() -> passes(port + worker, "/startupz") || !process.isAlive());
      assertThat(nodes)
          .as("see %s", folder)
          .allSatisfy((name, node) -> assertThat(node.isAlive()).as(name).isTrue());
    }
  }

  private void replaceLogNode(int node, String release) throws Exception {
    Path output = folder.resolve("log-" + node + ".txt");
    stop("log-" + node);
    int length = Files.readString(output).length();
    startLogNode(node, release);
    Await.until(() -> Files.readString(output).indexOf(" serves", length) >= 0);
    Await.until(() -> status().contains("No problem found."));
  }

  private void stop(String name) throws InterruptedException {
    nodes.get(name).destroy();
    nodes.get(name).waitFor();
  }

  private Process startWorker(int worker, String release) throws IOException {
    String name = "worker-" + worker;
    return start(
        name,
        release,
        "worker",
        "--name=" + name,
        "--dir=" + folder.resolve(name),
        "--log=" + log(),
        "--address=127.0.0.1:" + (port + 10 + 10 * worker),
        "--port=" + (port + worker),
        "--expect-workers=" + NODE_COUNT,
        "--drain-seconds=3");
  }

  private void startLogNode(int node, String release) throws IOException {
    String name = "log-" + node;
    start(
        name,
        release,
        "log",
        "--address=" + logNode(node),
        "--dir=" + folder.resolve(name),
        "--log=" + log());
  }

  private Process start(String name, String release, Object... arguments) throws IOException {
    Process process =
        Commands.start(
            release,
            folder.resolve(name + ".txt"),
            List.of("-Xms400m", "-Xmx400m"),
            List.of(arguments));
    nodes.put(name, process);
    return process;
  }

  private String outputOf(String release, Object... arguments) throws Exception {
    Path output = Files.createTempFile(folder, "command", ".txt");
    Commands.start(release, output, List.of(), List.of(arguments)).waitFor();
    return Files.readString(output);
  }

  private CompletableFuture<Void> repeat(Runnable action) {
    return CompletableFuture.runAsync(
        () -> {
          for (; isLoading; Await.pause()) {
            action.run();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  /** With none, a load balancer fails its calls, as a port does at which nothing listens. */
  private List<Integer> readyPorts() {
    List<Integer> ready =
        IntStream.range(port, port + NODE_COUNT)
            .filter(each -> passes(each, "/readyz"))
            .boxed()
            .toList();
    return ready.isEmpty() ? List.of(port + NODE_COUNT) : ready;
  }

  private boolean passes(int workerPort, String probe) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + workerPort + probe)).build();
    return http.sendAsync(request, BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }

  private String status() {
    return Commands.outputAt(url(0), "status");
  }

  private String url(int worker) {
    return "http://127.0.0.1:" + (port + worker);
  }

  private String logNode(int node) {
    return "127.0.0.1:" + (port + 50 + 10 * node);
  }

  private String log() {
    return IntStream.range(0, NODE_COUNT).mapToObj(this::logNode).collect(Collectors.joining(","));
  }
}
