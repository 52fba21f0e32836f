package baton.benchmarks.cluster;

import baton.benchmarks.drive.HttpEncoding;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Real worker and log processes on this host, from {@code bin/baton cluster up}. */
public final class LocalCluster implements TargetCluster {
  private final Path home;
  private final Path folder;
  private final Closeable stop;

  private LocalCluster(Path home, Path folder, Closeable stop) {
    this.home = home;
    this.folder = folder;
    this.stop = stop;
  }

  /** Starts a fresh cluster, in a temporary folder if {@code folder} is null. */
  public static LocalCluster up(
      Path home, Path app, int workers, Path folder, int port, List<String> flags)
      throws IOException {
    TemporaryFolder scratch = new TemporaryFolder(folder);
    LocalCluster cluster = new LocalCluster(home, scratch.folder(), scratch);
    scratch.stopWith(cluster::down);
    List<String> words = new ArrayList<>(List.of("cluster", "up", app.toString()));
    words.addAll(
        List.of("--workers", "" + workers, "--dir", "" + cluster.folder, "--port", "" + port));
    words.addAll(flags);
    try {
      BatonCommand.run(home, words);
    } catch (IOException failure) {
      scratch.close();
      throw failure;
    }
    return cluster;
  }

  /** A cluster that is running already, and stays so. */
  static LocalCluster runningIn(Path home, Path folder) {
    return new LocalCluster(home, folder.toAbsolutePath(), () -> {});
  }

  @Override
  public List<NodeProcess> nodes() throws IOException {
    var listed = HttpEncoding.JSON.readTree(Files.readAllBytes(listing())).get("nodes");
    return List.of(HttpEncoding.JSON.treeToValue(listed, NodeProcess[].class));
  }

  @Override
  public List<URI> urls() throws IOException {
    return nodes().stream().filter(NodeProcess::isWorker).map(NodeProcess::http).toList();
  }

  /** Starts the node if it is not running, on whatever its folder holds. */
  public void start(NodeProcess node) throws IOException {
    BatonCommand.run(home, List.of("cluster", "start", node.name(), "--dir", folder.toString()));
  }

  @Override
  public void close() throws IOException {
    stop.close();
  }

  private void down() throws IOException {
    if (Files.exists(listing())) {
      BatonCommand.run(home, List.of("cluster", "down", "--dir", folder.toString()));
    }
  }

  private Path listing() {
    return folder.resolve("cluster.json");
  }
}
