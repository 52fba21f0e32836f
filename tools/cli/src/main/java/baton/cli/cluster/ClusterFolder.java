package baton.cli.cluster;

import baton.command.UsageException;
import baton.server.files.PrivateFolders;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A cluster's folder: {@code cluster.json}, and each node's data and output. */
public record ClusterFolder(Path path) {
  /** Names the folder in which nodes were last started. */
  record Listing(List<NodeEntry> nodes) {
    Listing {
      nodes = List.copyOf(nodes);
    }
  }

  static ClusterFolder create(Path path) throws IOException {
    Files.createDirectories(PrivateFolders.create(path).resolve("output"));
    return new ClusterFolder(path.toRealPath());
  }

  /** For {@code cluster up}, which would serve an empty cluster beside the other's data. */
  static void requireNoDevData(Path path) throws IOException {
    if (hasDevLog(path) && !hasCluster(path)) {
      throw new UsageException(
          path
              + " has the data of `baton dev`, which a cluster cannot read. Give another --dir; `baton backup` and `baton restore` can copy the data.");
    }
  }

  /** The same for {@code baton dev}. */
  public static void requireNoCluster(Path path) throws IOException {
    if (holdsOnlyACluster(path)) {
      throw new UsageException(
          path
              + " has the data of a cluster, which `baton cluster up` serves. Give another --dir.");
    }
  }

  /** For {@code baton dev}, which would found an empty cluster among the files of that log. */
  public static void requireNoInnerLog(Path path) throws IOException {
    if (isInnerLog(path)) {
      throw new UsageException(
          "%s is the log within a data folder. Give --dir %s."
              .formatted(path, path.toAbsolutePath().normalize().getParent()));
    } else if (!hasDevLog(path) && hasDevLog(path.resolve("log"))) {
      throw new UsageException(
          "%1$s is a data folder itself, as after a restore to that path. Give --dir %1$s."
              .formatted(path.resolve("log")));
    }
  }

  /** Whether the folder is a cluster's, and has no log of {@code baton dev}. */
  public static boolean holdsOnlyACluster(Path path) throws IOException {
    return hasCluster(path) && !hasDevLog(path);
  }

  private static boolean hasCluster(Path path) {
    return Files.exists(path.resolve("cluster.json"))
        || Files.exists(path.resolve(KeptSettings.FILE));
  }

  private static boolean hasDevLog(Path path) throws IOException {
    return isDevLog(path.resolve("log"));
  }

  /** Whether it has the files of a log of {@code baton dev}, and is no data folder itself. */
  public static boolean isInnerLog(Path path) throws IOException {
    return isDevLog(path) && !hasDevLog(path);
  }

  private static boolean isDevLog(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.anyMatch(file -> file.getFileName().toString().matches("\\d{12}\\.log"));
    }
  }

  static ClusterFolder existing(Path path) throws IOException {
    if (!Files.exists(path.resolve("cluster.json"))) {
      throw new UsageException(
          path + " has no cluster.json; `baton cluster up` makes a cluster there.");
    }
    return create(path);
  }

  Path dataOf(String name) {
    return path.resolve(name);
  }

  /** Outside the data folder, so that it tells what happened even after that is wiped. */
  Path outputOf(NodeEntry node) {
    return path.resolve("output").resolve(node.name() + ".log");
  }

  /** Keeps other commands from changing the listing until it is closed. */
  Closeable lock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Another cluster may have the ports of a worker that does not run. */
  public static List<String> urlsOfRunningWorkers(Path path) throws IOException {
    ClusterFolder folder = new ClusterFolder(path.toRealPath());
    if (!Files.exists(path.resolve("cluster.json"))) {
      throw new NoSuchFileException(path.resolve("cluster.json").toString());
    }
    List<String> urls =
        folder.nodes().stream()
            .filter(node -> node.hasRole(NodeEntry.WORKER))
            .filter(node -> node.isStartedElsewhere() || node.process().isPresent())
            .map(NodeEntry::http)
            .toList();
    if (urls.isEmpty()) {
      throw new UsageException(
          "No worker of the cluster in " + path + " runs; `baton cluster up` starts them.");
    }
    return urls;
  }

  /** Those of this folder, even if the listing was copied from another. */
  List<NodeEntry> nodes() throws IOException {
    List<NodeEntry> nodes = new ArrayList<>();
    for (NodeEntry node : listed()) {
      nodes.add(node.isStartedElsewhere() || isOwn(node) ? node : node.movedTo(path));
    }
    return nodes;
  }

  /** Whether nothing has been started here since the listing came from another folder. */
  boolean isFreshCopy() throws IOException {
    return !nodes().equals(listed());
  }

  /** The same, but it also knows a copy that has no listing, or has the original's path. */
  boolean wasLastStartedElsewhere() throws IOException {
    return isFreshCopy() || FolderOrigin.wasLastStartedElsewhere(path);
  }

  /** A folder that was renamed while its nodes ran can still stop them. */
  private boolean isOwn(NodeEntry node) throws IOException {
    return Files.exists(node.home())
        ? Files.isSameFile(node.home(), path)
        : node.process().isPresent();
  }

  private List<NodeEntry> listed() throws IOException {
    Path file = path.resolve("cluster.json");
    String advice = "Mend it, or stop the nodes, delete it and run `cluster up`.";
    return Files.exists(file)
        ? FolderJson.read(file, new TypeReference<Listing>() {}, advice).nodes()
        : List.of();
  }

  void list(List<NodeEntry> nodes) throws IOException {
    FolderOrigin.noteStart(path, isFreshCopy());
    FolderJson.write(path.resolve("cluster.json"), new Listing(nodes));
  }
}
