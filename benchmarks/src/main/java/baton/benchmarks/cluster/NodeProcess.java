package baton.benchmarks.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** One process on this host, as {@code cluster.json} lists it. Log nodes have no {@code http}. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record NodeProcess(String name, String role, long pid, String data, URI http) {
  public boolean isWorker() {
    return role.equals("worker");
  }

  public Path folder() {
    return Path.of(data);
  }

  public boolean isAlive() {
    return pid > 0 && ProcessHandle.of(pid).isPresent() && !status("State:").startsWith("Z");
  }

  /** Gives it no chance to tidy up, and returns once it is gone. */
  public void kill() throws InterruptedException {
    if (isAlive()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
    }
    awaitEnd();
  }

  /** Tells it to hand its work over and stop, and returns at once. */
  public void askToLeave() throws IOException, InterruptedException {
    signal("TERM");
  }

  public void awaitEnd() throws InterruptedException {
    while (isAlive()) {
      Thread.sleep(5);
    }
  }

  public void freeze() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void thaw() throws IOException, InterruptedException {
    signal("CONT");
  }

  private void signal(String signal) throws IOException, InterruptedException {
    if (isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor();
    }
  }

  /** Zero once it is dead. */
  public Duration cpuTime() {
    return ProcessHandle.of(pid).flatMap(p -> p.info().totalCpuDuration()).orElse(Duration.ZERO);
  }

  /** Zero where there is no {@code /proc}. */
  public long residentBytes() {
    String kilobytes = status("VmRSS:").replaceAll("\\D", "");
    return kilobytes.isEmpty() ? 0 : 1024 * Long.parseLong(kilobytes);
  }

  private String status(String field) {
    try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), "status"))) {
      return lines
          .filter(line -> line.startsWith(field))
          .map(line -> line.substring(field.length()).strip())
          .findFirst()
          .orElse("");
    } catch (IOException | UncheckedIOException gone) {
      return "";
    }
  }
}
