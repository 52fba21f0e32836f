package baton.cli.cluster;

import static baton.cli.cluster.KeptFlags.LOG;
import static baton.cli.cluster.KeptFlags.PEER_FLAGS;
import static baton.cli.cluster.KeptFlags.TOPIC;
import static baton.cli.cluster.KeptFlags.UP;
import static baton.cli.cluster.KeptFlags.VARIABLES;
import static baton.cli.cluster.KeptFlags.isFile;

import baton.cli.effects.EffectOptions;
import baton.command.Flags;
import baton.command.TokenFiles;
import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.server.files.DurableFiles;
import baton.server.files.PrivateFolders;
import baton.server.net.Address;
import baton.server.net.LocalUsers;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * All the flags that describe a cluster. They are kept in its folder, so a command that leaves one
 * out does not serve another history, let strangers in, or stop sending effects.
 *
 * <p>They are not in {@code cluster.json}, which may list no workers, and is safe to delete.
 */
final class KeptSettings {
  static final String FILE = "cluster-settings.json";

  private static final String DEFAULT_TOPIC = "baton";
  private static final String SECRETS = "cluster-secrets";

  /** A file without this is of 0.2.1, which kept only some flags. */
  private static final String FORMAT = "format";

  private final ClusterFolder folder;

  /** A file within the folder has a relative path here, so that a copy uses its own. */
  private final SortedMap<String, String> values = new TreeMap<>();

  /** That version kept every token here, though a young worker's folder looks like one of 0.2.0. */
  private boolean wasLastServedBy021;

  private boolean isWhole;

  private KeptSettings(ClusterFolder folder) {
    this.folder = folder;
  }

  static KeptSettings of(ClusterFolder folder) throws IOException {
    KeptSettings settings = new KeptSettings(folder);
    Path file = folder.path().resolve(FILE);
    if (!Files.exists(file)) {
      settings.takeFromListing(folder.nodes());
      settings.takeShapeOf(folder.nodes());
    } else if (!settings.readIsWhole(file)) {
      settings.takeWhatWasNotKept(folder.nodes());
      settings.takeShapeOf(folder.nodes());
    }
    return settings;
  }

  private boolean readIsWhole(Path file) throws IOException {
    String advice = "A comma must follow each flag but the last.";
    values.putAll(FolderJson.read(file, new TypeReference<Map<String, String>>() {}, advice));
    wasLastServedBy021 = values.remove("served") != null;
    isWhole = values.remove(FORMAT) != null;
    values.forEach(
        (key, value) -> {
          if (!KeptFlags.isKnown(key)) {
            throw new UsageException(
                "%s has \"%s\", which is no flag that it can keep; correct or delete that line."
                    .formatted(file, key));
          } else if (value == null || value.isBlank() || !isWellFormed(key, value)) {
            throw new UsageException(
                "%s has no proper value for \"%s\"; correct or delete that line."
                    .formatted(file, key));
          }
        });
    return isWhole;
  }

  private static boolean isWellFormed(String key, String value) {
    try {
      if (key.equals(LOG)) {
        Stream.of(value.split(",", -1)).forEach(Address::parse);
      }
      return KeptFlags.SWITCHES.stream().noneMatch(key::endsWith) || value.matches("true|false");
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** A folder of 0.2.0 has only its nodes' arguments to go by. */
  private void takeFromListing(List<NodeEntry> nodes) {
    for (NodeEntry node : nodes) {
      values.putAll(givenTo(node, nodes));
      if (nodes.stream().noneMatch(each -> each.hasRole(NodeEntry.LOG))) {
        values.put(LOG, node.arguments().get(node.arguments().indexOf(LOG) + 1));
      }
    }
  }

  /** The rest is as the file says, since its lines may have been deleted on purpose. */
  private void takeWhatWasNotKept(List<NodeEntry> nodes) {
    for (NodeEntry node : nodes) {
      Map<String, String> given = givenTo(node, nodes);
      given.keySet().removeIf(key -> isFile(key) || key.equals(TOPIC) || key.equals("--listen"));
      given.forEach(values::putIfAbsent);
    }
  }

  /** Those versions kept no flag of {@code cluster up} itself, but the listing shows these. */
  private void takeShapeOf(List<NodeEntry> nodes) {
    List<NodeEntry> workers =
        nodes.stream().filter(node -> node.name().matches("worker-\\d+")).toList();
    if (workers.isEmpty()) {
      return;
    }
    NodeEntry first = workers.getFirst();
    String count = Integer.toString(workers.size());
    values.put(UP + "--workers", count);
    values.put(UP + "--host", Address.parse(first.address()).host());
    values.put(UP + "--first-worker", first.name().substring("worker-".length()));
    first.valueOf("--port").ifPresent(port -> values.put(UP + "--port", port));
    first
        .valueOf("--expect-workers")
        .filter(total -> !total.equals(count))
        .ifPresent(total -> values.put(UP + "--total-workers", total));
    // A zone that follows the name was given after --, and not to `cluster up`.
    if (first.arguments().indexOf("--zone") < first.arguments().indexOf("--name")) {
      nodes.stream()
          .flatMap(node -> node.valueOf("--zone").stream())
          .distinct()
          .reduce((earlier, later) -> earlier + "," + later)
          .ifPresent(zones -> values.put(UP + "--zone", zones));
    }
  }

  /** What the operator gave that node, without what {@code cluster up} may have added. */
  private Map<String, String> givenTo(NodeEntry node, List<NodeEntry> all) {
    int workerCount = (int) all.stream().filter(each -> each.hasRole(NodeEntry.WORKER)).count();
    List<String> words = new ArrayList<>(node.arguments());
    HostResources.thisOne().workerFlags(workerCount).forEach(words::remove);
    Map<String, String> given = keptAmong(words, _ -> {});
    given
        .keySet()
        .removeIf(
            key -> !KeptFlags.isKnown(key) || key.equals("--zone") || key.equals(KeptFlags.OPEN));
    return given;
  }

  /**
   * Takes the flags of {@code cluster up} itself, in place of those that were kept.
   *
   * @return the value of each that was kept and not given
   */
  Map<String, String> takeOwn(Map<String, String> given) {
    Map<String, String> leftOut = new TreeMap<>();
    for (String flag : KeptFlags.UP_FLAGS) {
      if (given.containsKey(flag)) {
        values.put(UP + flag, given.get(flag));
      } else if (values.containsKey(UP + flag)) {
        leftOut.put(flag, values.get(UP + flag));
      }
    }
    return leftOut;
  }

  /** The keys, which hold no secret. */
  Set<String> keys() {
    return new TreeSet<>(values.keySet());
  }

  /**
   * Takes what {@code cluster up} was given, in place of what was kept.
   *
   * @param log null if none was named
   * @return the worker flags that apply only to this start
   */
  List<String> take(String log, List<String> workerFlags, Map<String, String> environment)
      throws IOException {
    List<String> others = new ArrayList<>();
    Map<String, String> given = keptAmong(workerFlags, others::add);
    for (String word : others) {
      if (!KeptFlags.ONCE.contains(word)) {
        throw new UsageException(
            word.split("=", 2)[0]
                + " after -- is no flag of a worker's, or one that `cluster up` sets itself.");
      }
    }
    given.forEach(
        (flag, value) -> {
          if (!KeptFlags.isKnown(flag)) {
            throw new UsageException(flag + " names no setting.");
          } else if (value.isBlank() || !isWellFormed(flag, value)) {
            throw new UsageException(flag + " has no proper value.");
          } else if (isFile(flag) && !Files.isReadable(folder.path().resolve(value))) {
            throw new UsageException("Cannot read " + value + ", which " + flag + " names.");
          }
        });
    if (log != null && remoteLog().isEmpty() && Files.isDirectory(folder.dataOf("log-0"))) {
      throw new UsageException(
          "The log in %s cannot move: it has log nodes of its own, so give no --log."
              .formatted(folder.path()));
    }
    boolean isOtherLog =
        log != null
            && remoteLog().isPresent()
            && Collections.disjoint(List.of(log.split(",")), remoteLog().get());
    boolean isOtherHistory = isOtherLog || !given.getOrDefault(TOPIC, topic()).equals(topic());
    if (isOtherHistory && hasWorkerData()) {
      throw new UsageException(
          ("The cluster in %s has the topic %s%s. To serve another history, as after a restore,"
                  + " stop it and delete its worker-* folders, which are only caches.")
              .formatted(
                  folder.path(), topic(), values.containsKey(LOG) ? " at " + values.get(LOG) : ""));
    }
    if (isOtherHistory || folder.wasLastStartedElsewhere()) {
      requireEffectsAgain(given.keySet());
    }
    if (folder.wasLastStartedElsewhere() && !given.containsKey(KeptFlags.BUCKET)) {
      requireNoBucketAmong(values.keySet());
    }
    for (String flag : VARIABLES.keySet()) {
      // As in a worker, a file of the operator's counts for more than a variable.
      if (!given.containsKey(flag) && (!values.containsKey(flag) || isOwnSecret(flag))) {
        takeVariable(flag, environment);
      }
    }
    values.putAll(given);
    checkEffects();
    if (log != null) {
      values.put(LOG, log);
    }
    if (wasLastServedBy021
        && values.keySet().stream().noneMatch(flag -> flag.endsWith("-token-file"))
        && !others.contains(KeptFlags.HAD_NO_TOKEN)) {
      others.add(KeptFlags.HAD_NO_TOKEN);
    }
    return others;
  }

  /** A worker would refuse a wrong flag too, but only after the running one had been stopped. */
  private void checkEffects() {
    Set<String> keys = keys();
    keys.removeIf(key -> !key.startsWith(KeptFlags.EFFECT) || !key.contains(" "));
    String[] words = flags(keys).toArray(String[]::new);
    var _ = CommandLine.populateCommand(new EffectOptions(), words).destinations();
  }

  /** A copy or a restore may be for staging, and must not charge real cards unasked. */
  private void requireEffectsAgain(Set<String> given) {
    for (String key : values.keySet()) {
      if (isDestination(key) && !given.contains(key)) {
        throw new UsageException(
            ("This is a copy of the cluster that had %s, or has another log. Give that flag again,"
                    + " or delete its line in %s so that those effects wait.")
                .formatted(key, folder.path().resolve(FILE)));
      }
    }
  }

  /**
   * For {@code cluster start}, which takes no {@code --effect}. It applies to log nodes too, since
   * a folder no longer counts as a copy once any node has been started in it.
   */
  void requireNoEffectsInACopy() throws IOException {
    Set<String> keys = keys();
    for (NodeEntry node : folder.nodes()) {
      if (!node.isStartedElsewhere()) {
        keys.addAll(keptAmong(node.arguments(), _ -> {}).keySet());
      }
    }
    requireNoBucketAmong(keys);
    if (keys.stream().anyMatch(KeptSettings::isDestination)) {
      throw new UsageException(
          ("This is a copy of a cluster that sent effects. Start it once with"
                  + " `baton cluster up APP --dir %s`, which asks for each --effect again.")
              .formatted(folder.path()));
    }
  }

  /** A copy would delete old bases that its original still needs. */
  private static void requireNoBucketAmong(Set<String> keysOfACopy) {
    if (keysOfACopy.contains(KeptFlags.BUCKET)) {
      throw new UsageException(
          "This is a copy of a cluster that has a bucket. Give `baton cluster up` a --bucket with a"
              + " copy of its files, or the same one if the original will never run again.");
    }
  }

  private static boolean isDestination(String key) {
    return key.startsWith(KeptFlags.EFFECT + " ");
  }

  /**
   * Refuses a folder whose workers 0.2 listed. Their flags may stop them at once, unnoticed, since
   * {@code cluster start} does not wait for a node while others are down.
   */
  void requireWhole() {
    if (!isWhole) {
      throw new UsageException(
          ("%s is missing, or is from before Baton 0.3. Start the workers once with"
                  + " `baton cluster up APP --dir %s`.")
              .formatted(FILE, folder.path()));
    }
  }

  /** Gives a worker the secrets that it would otherwise have from one shell and not the next. */
  NodeEntry withSecrets(NodeEntry worker, Map<String, String> environment) throws IOException {
    Set<String> present = keptAmong(worker.arguments(), _ -> {}).keySet();
    List<String> arguments = new ArrayList<>(worker.arguments());
    for (String flag : VARIABLES.keySet()) {
      if (!values.containsKey(flag)) {
        takeVariable(flag, environment);
      } else if (isOwnSecret(flag)
          && environment.get(VARIABLES.get(flag)) instanceof String secret
          && !Files.readString(folder.path().resolve(values.get(flag)))
              .strip()
              .equals(secret.strip())) {
        throw new UsageException(
            "%s is not what this cluster keeps. Unset it, or run `baton cluster up` to give it to every worker."
                .formatted(VARIABLES.get(flag)));
      }
      if (values.containsKey(flag) && !present.contains(flag)) {
        arguments.addAll(flags(Set.of(flag)));
      }
    }
    return worker.withArguments(arguments);
  }

  /**
   * Whoever can reach the log can read it and join. So it gets a certificate if there are tokens,
   * which are worth nothing without, or if nothing else keeps the host's other users out.
   */
  void protectLogIfNeeded() throws IOException, InterruptedException {
    boolean hasTokens = values.keySet().stream().anyMatch(flag -> flag.endsWith("-token-file"));
    if ((hasTokens || !LocalUsers.canTell()) && peerFlags().isEmpty()) {
      Path certificate = secrets().resolve("peer.pem");
      Path key = secrets().resolve("peer.key");
      if (!Files.exists(key)) {
        PeerCertificate.make(certificate, key);
      }
      values.put("--peer-cert", stored(certificate));
      values.put("--peer-key", stored(key));
      values.put("--peer-ca", stored(certificate));
    }
  }

  void save() throws IOException {
    Map<String, String> whole = new LinkedHashMap<>(Map.of(FORMAT, "2"));
    whole.putAll(values);
    FolderJson.write(folder.path().resolve(FILE), whole);
  }

  /** Empty if the cluster has log nodes of its own. */
  Optional<List<String>> remoteLog() {
    return Optional.ofNullable(values.get(LOG)).map(log -> List.of(log.split(",")));
  }

  List<String> workerFlags() {
    return flags(Set.copyOf(values.keySet().stream().filter(KeptFlags::isOfAWorker).toList()));
  }

  /** How the workers reach the log. */
  TopicOptions topicOptions() {
    List<String> flags = flags(Set.of(TOPIC, "--kafka-config"));
    flags.addAll(peerFlags());
    return CommandLine.populateCommand(new TopicOptions(), flags.toArray(String[]::new));
  }

  /** The workers' certificate, which the log nodes need too. */
  List<String> peerFlags() {
    return flags(PEER_FLAGS);
  }

  private List<String> flags(Set<String> wanted) {
    List<String> flags = new ArrayList<>();
    values.forEach(
        (flag, value) -> {
          if (wanted.contains(flag)) {
            String given = isFile(flag) ? folder.path().resolve(value).toString() : value;
            flags.addAll(KeptFlags.wordsOf(flag, given));
          }
        });
    return flags;
  }

  private String topic() {
    return values.getOrDefault(TOPIC, DEFAULT_TOPIC);
  }

  private boolean hasWorkerData() throws IOException {
    try (Stream<Path> paths = Files.list(folder.path())) {
      return paths.anyMatch(
          path ->
              path.getFileName().toString().startsWith("worker-")
                  && Files.exists(path.resolve("store")));
    }
  }

  /** A new secret gets a new file, so that the workers' arguments change and they are restarted. */
  private void takeVariable(String flag, Map<String, String> environment) throws IOException {
    String secret = environment.get(VARIABLES.get(flag));
    Path old = values.containsKey(flag) ? folder.path().resolve(values.get(flag)) : null;
    if (secret == null
        || (old != null && Files.exists(old) && Files.readString(old).equals(secret))) {
      return;
    }
    TokenFiles.parse(secret, VARIABLES.get(flag), VARIABLES.get(flag));
    Path file = Files.createTempFile(secrets(), flag.substring(2).replace("file", ""), "");
    DurableFiles.sync(Files.writeString(file, secret));
    DurableFiles.sync(secrets());
    values.put(flag, stored(file));
  }

  private boolean isOwnSecret(String flag) {
    return values.get(flag).matches(SECRETS + "/[a-z-]+\\d+");
  }

  private Path secrets() throws IOException {
    return PrivateFolders.create(folder.path().resolve(SECRETS));
  }

  private Map<String, String> keptAmong(List<String> words, Consumer<String> others) {
    Map<String, String> kept = KeptFlags.parse(words, others);
    kept.replaceAll((key, value) -> isFile(key) ? stored(Flags.path(value)) : value);
    return kept;
  }

  /** The next command may be run in another working directory. */
  private String stored(Path file) {
    Path absolute = file.toAbsolutePath();
    boolean isWithin = absolute.startsWith(folder.path()) && absolute.equals(absolute.normalize());
    return (isWithin ? folder.path().relativize(absolute) : absolute).toString();
  }
}
