package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One {@code baton worker} that supervises several. */
@Tag("processes")
@Timeout(900)
class ProcessesTest {
  private static final int COUNT = 2;

  private final int port = FreePorts.run(20);
  private final Bank bank = new Bank(port, 1);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Process> started = new ArrayList<>();
  private String log = "127.0.0.1:1";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aLoneWorkersFolderGoesOnAsSeveralThroughKillsAndAStop() throws Exception {
    Path application = Bank.writeSource(folder.resolve("app"), "one");
    try (ClusterProcesses logNodes = new ClusterProcesses(application, folder.resolve("log"))) {
      log = logNodes.startLog();
      assertThat(Commands.run("init", application, "--log", log).errors()).isEmpty();
      Process lone = start();
      awaitReady(lone, 1);
      bank.moveSome();
      lone.destroy();
      lone.waitFor();

      Process first = start("--processes=" + COUNT);
      awaitReady(first, COUNT);
      bank.moveSome();
      assertThat(Commands.outputAt("http://127.0.0.1:" + port, "status")).contains("w.1");

      ProcessHandle victim = first.children().findAny().orElseThrow();
      victim.destroyForcibly();
      Await.until(() -> output().contains("ended with status 137"));
      awaitReady(first, COUNT);
      bank.moveSome();

      first.destroyForcibly().waitFor();
      Await.until(() -> IntStream.range(0, COUNT).allMatch(number -> statusOf(number) == 0));
      Process second = start("--processes=" + COUNT);
      awaitReady(second, COUNT);
      bank.moveSome();
      bank.audit();

      List<ProcessHandle> workers = second.children().toList();
      second.destroy();
      second.waitFor();
      assertThat(workers).hasSize(COUNT).noneMatch(ProcessHandle::isAlive);
      assertThat(output()).contains("[0] ", "[1] ");
    }
  }

  @Test
  void noProcessStartsWithoutAProtectionThatTheFolderHasHad() throws Exception {
    Path own = Files.createDirectories(folder.resolve("w"));
    Files.writeString(own.resolve("baton-protections"), "damaged\n");

    assertThat(start("--processes=" + COUNT).waitFor()).isOne();
    assertThat(output()).contains("This folder was last served with").doesNotContain("[1] ");
  }

  @Test
  void itFailsIfEveryProcessRefusesToStart() throws Exception {
    assertThat(start("--processes=" + COUNT, "--set=noSuchSetting=1").waitFor()).isOne();
    assertThat(output()).contains("noSuchSetting", "Every process has refused to start");
  }

  @Test
  void wrongCountsAreRefused() throws Exception {
    assertThat(start("--processes=0").waitFor()).isOne();
    assertThat(start("--processes=11").waitFor()).isOne();
    assertThat(output()).contains("from 1 to 256", "overlap");
  }

  @AfterEach
  void killSupervisors() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process start(String... flags) throws IOException {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("baton.home"), "bin", "baton").toString());
    words.addAll(List.of("worker", "--name=w", "--dir=" + folder.resolve("w"), "--log=" + log));
    words.addAll(List.of("--address=127.0.0.1:" + (port + 10), "--port=" + port));
    words.addAll(List.of("--drain-seconds=0"));
    words.addAll(List.of(flags));
    ProcessBuilder builder =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("out.txt").toFile()));
    builder.environment().put("BATON_JAVA_OPTS", "-Xmx400m");
    started.add(builder.start());
    return started.getLast();
  }

  private void awaitReady(Process supervisor, int count) throws Exception {
    Await.until(
        () ->
            !supervisor.isAlive()
                || IntStream.range(0, count).allMatch(number -> statusOf(number) == 200));
    assertThat(supervisor.isAlive()).as("see %s", folder).isTrue();
  }

  /** Zero if nobody listens. */
  private int statusOf(int number) {
    URI uri = URI.create("http://127.0.0.1:" + (port + number) + "/startupz");
    return http.sendAsync(
            HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
        .handle((response, _) -> response == null ? 0 : response.statusCode())
        .join();
  }

  private String output() throws IOException {
    return Files.readString(folder.resolve("out.txt"));
  }
}
