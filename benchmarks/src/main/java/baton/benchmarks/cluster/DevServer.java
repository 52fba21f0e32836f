package baton.benchmarks.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The single process of {@code bin/baton dev}. */
public final class DevServer implements TargetCluster {
  private final TemporaryFolder scratch;
  private final NodeProcess node;

  private DevServer(TemporaryFolder scratch, NodeProcess node) {
    this.scratch = scratch;
    this.node = node;
  }

  /** Returns once it serves, from a temporary folder if {@code folder} is null. */
  public static DevServer start(
      Path home, Path app, Path folder, int port, List<String> workerFlags)
      throws IOException, InterruptedException {
    TemporaryFolder scratch = new TemporaryFolder(folder);
    Path log = scratch.folder().resolve("dev.log");
    String data = scratch.folder().resolve("data").toString();
    List<String> words =
        new ArrayList<>(List.of("dev", app.toString(), "--dir", data, "--port", "" + port));
    words.addAll(workerFlags);
    Process process = BatonCommand.command(home, words).redirectOutput(log.toFile()).start();
    scratch.stopWith(() -> process.destroyForcibly().onExit().join());
    URI url = URI.create("http://127.0.0.1:" + port);
    while (!HttpGets.isReady(url)) {
      if (!process.isAlive()) {
        String said = Files.readString(log).strip();
        scratch.close();
        throw new IOException("baton dev stopped:\n" + said);
      }
      Thread.sleep(100);
    }
    return new DevServer(scratch, new NodeProcess("dev", "worker", process.pid(), data, url));
  }

  @Override
  public List<URI> urls() {
    return List.of(node.http());
  }

  @Override
  public List<NodeProcess> nodes() {
    return List.of(node);
  }

  @Override
  public void close() throws IOException {
    scratch.close();
  }
}
