package baton.engine.cluster.storage;

import baton.engine.cluster.port.Log;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Where a log's nodes run. Two sites are the same if they share a node, so nodes can be replaced
 * one by one, and a copy of their disks is at another.
 *
 * @param nodes for each, a hash of its address, and then its folder's ID if it has said that
 */
record LogSite(Set<String> nodes) {
  private static final String BEFORE_FOLDER = "_";
  private static final int ADDRESS_CHARACTERS = 8;

  /** A name may have 255 bytes, so only some nodes of a large Kafka count. */
  private static final int MAX_NODES = 9;

  /** Addresses alone count only if no node names its folder, as in a Kafka that is not Baton's. */
  static LogSite of(List<Log.NodePlace> places) {
    boolean knowsFolders = places.stream().anyMatch(place -> place.folderId().isPresent());
    return new LogSite(
        places.stream()
            .filter(place -> place.folderId().isPresent() == knowsFolders)
            .map(LogSite::textOf)
            .sorted()
            .limit(MAX_NODES)
            .collect(Collectors.toSet()));
  }

  static LogSite parse(String text) {
    return new LogSite(Set.copyOf(List.of(text.split("\\.", -1))));
  }

  /** For the name of a file. */
  String toText() {
    return nodes.stream().sorted().collect(Collectors.joining("."));
  }

  /**
   * Workers may know a node by different addresses, so those count only against a site that was
   * noted without folders.
   */
  boolean continues(LogSite earlier) {
    Function<String, String> identity =
        earlier.knowsFolders() ? LogSite::folderOf : LogSite::addressOf;
    return (knowsFolders() || !earlier.knowsFolders())
        && !Collections.disjoint(
            nodes.stream().map(identity).toList(), earlier.nodes.stream().map(identity).toList());
  }

  boolean knowsFolders() {
    return nodes.stream().anyMatch(node -> node.contains(BEFORE_FOLDER));
  }

  private static String textOf(Log.NodePlace place) {
    String address = BucketNames.hashOf(place.address()).substring(0, ADDRESS_CHARACTERS);
    return place.folderId().isEmpty()
        ? address
        : address + BEFORE_FOLDER + Integer.toHexString((int) place.folderId().getAsLong());
  }

  private static String folderOf(String node) {
    return node.substring(node.indexOf(BEFORE_FOLDER) + 1);
  }

  private static String addressOf(String node) {
    return node.split(BEFORE_FOLDER, -1)[0];
  }
}
