package baton.cli.cluster;

import baton.command.TokenFiles;
import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.server.files.DurableFiles;
import baton.server.files.PrivateFolders;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * The flags that say which log a cluster has, and how it is protected. They are kept in its folder,
 * so a command that leaves one out neither serves another history nor lets strangers in.
 *
 * <p>They are not in {@code cluster.json}, which may list no workers, and is safe to delete.
 */
final class KeptSettings {
  static final String FILE = "cluster-settings.json";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String LOG = "--log";
  private static final String TOPIC = "--topic";
  private static final String DEFAULT_TOPIC = "baton";
  private static final String SECRETS = "cluster-secrets";
  private static final Set<String> TEXT_FLAGS = Set.of(TOPIC, "--listen");
  private static final Set<String> PEER_FLAGS = Set.of("--peer-cert", "--peer-key", "--peer-ca");
  private static final Set<String> OTHER_FILE_FLAGS =
      Set.of("--kafka-config", "--tls-cert", "--tls-key");

  /** Each flag that names a file of secrets, and the variable that may stand for it. */
  private static final Map<String, String> VARIABLES =
      Map.of(
          "--call-token-file", TokenFiles.CALL_VARIABLE,
          "--admin-token-file", TokenFiles.ADMIN_VARIABLE,
          "--monitor-token-file", TokenFiles.MONITOR_VARIABLE,
          "--effect-secret-file", TokenFiles.EFFECT_VARIABLE);

  private final ClusterFolder folder;

  /** A file within the folder has a relative path here, so that a copy uses its own. */
  private final SortedMap<String, String> values = new TreeMap<>();

  private KeptSettings(ClusterFolder folder) {
    this.folder = folder;
  }

  static KeptSettings of(ClusterFolder folder) throws IOException {
    KeptSettings settings = new KeptSettings(folder);
    Path file = folder.path().resolve(FILE);
    if (Files.exists(file)) {
      try {
        settings.values.putAll(JSON.readerForMapOf(String.class).readValue(file.toFile()));
      } catch (JacksonException damaged) {
        throw new UsageException(
            file
                + " is damaged; delete it, and give `cluster up` all the flags that it first had.");
      }
    } else {
      settings.takeFromListing(folder.nodes());
    }
    return settings;
  }

  /** A folder of 0.2.0 has only its nodes' arguments to go by. */
  private void takeFromListing(List<NodeEntry> nodes) {
    for (NodeEntry node : nodes) {
      values.putAll(keptAmong(node.arguments(), new ArrayList<>()));
      if (nodes.stream().noneMatch(each -> each.hasRole(NodeEntry.LOG))) {
        values.put(LOG, node.arguments().get(node.arguments().indexOf(LOG) + 1));
      }
    }
  }

  /**
   * Takes what {@code cluster up} was given, in place of what was kept.
   *
   * @param log null if none was named
   * @return the worker flags that are not of the kinds that are kept
   */
  List<String> take(String log, List<String> workerFlags, Map<String, String> environment)
      throws IOException {
    List<String> others = new ArrayList<>();
    Map<String, String> given = keptAmong(workerFlags, others);
    given.forEach(
        (flag, value) -> {
          if (isFile(flag) && !Files.isReadable(folder.path().resolve(value))) {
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
    for (String flag : VARIABLES.keySet()) {
      // As in a worker, a file of the operator's counts for more than a variable.
      if (!given.containsKey(flag) && (!values.containsKey(flag) || isOwnSecret(flag))) {
        takeVariable(flag, environment);
      }
    }
    values.putAll(given);
    if (log != null) {
      values.put(LOG, log);
    }
    return others;
  }

  /** Gives a worker the secrets that it would otherwise have from one shell and not the next. */
  NodeEntry withSecrets(NodeEntry worker, Map<String, String> environment) throws IOException {
    Set<String> present = keptAmong(worker.arguments(), new ArrayList<>()).keySet();
    List<String> arguments = new ArrayList<>(worker.arguments());
    for (String flag : VARIABLES.keySet()) {
      if (!values.containsKey(flag)) {
        takeVariable(flag, environment);
      }
      if (values.containsKey(flag) && !present.contains(flag)) {
        arguments.addAll(flags(Set.of(flag)));
      }
    }
    return worker.withArguments(arguments);
  }

  /** Whoever can reach the log can read it and join, so tokens are worth nothing without this. */
  void protectLogIfThereAreTokens() throws IOException, InterruptedException {
    boolean hasTokens = values.keySet().stream().anyMatch(flag -> flag.endsWith("-token-file"));
    if (hasTokens && peerFlags().isEmpty()) {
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
    String text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(values);
    DurableFiles.replace(folder.path().resolve(FILE), text);
  }

  /** Empty if the cluster has log nodes of its own. */
  Optional<List<String>> remoteLog() {
    return Optional.ofNullable(values.get(LOG)).map(log -> List.of(log.split(",")));
  }

  List<String> workerFlags() {
    return flags(Set.copyOf(values.keySet().stream().filter(KeptSettings::isKept).toList()));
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
            flags.add(flag);
            flags.add(isFile(flag) ? folder.path().resolve(value).toString() : value);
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
    TokenFiles.parse(secret, VARIABLES.get(flag));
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

  /** Adds the remaining words to {@code others}. */
  private Map<String, String> keptAmong(List<String> words, List<String> others) {
    Map<String, String> kept = new TreeMap<>();
    for (int i = 0; i < words.size(); i++) {
      String[] parts = words.get(i).split("=", 2);
      if (!isKept(parts[0])) {
        others.add(words.get(i));
      } else if (parts.length == 1 && i + 1 == words.size()) {
        throw new UsageException(parts[0] + " needs a value.");
      } else {
        String value = parts.length == 2 ? parts[1] : words.get(++i);
        kept.put(parts[0], isFile(parts[0]) ? stored(Path.of(value)) : value);
      }
    }
    return kept;
  }

  /** The next command may be run in another working directory. */
  private String stored(Path file) {
    Path absolute = file.toAbsolutePath();
    boolean isWithin = absolute.startsWith(folder.path()) && absolute.equals(absolute.normalize());
    return (isWithin ? folder.path().relativize(absolute) : absolute).toString();
  }

  private static boolean isKept(String flag) {
    return TEXT_FLAGS.contains(flag) || isFile(flag);
  }

  private static boolean isFile(String flag) {
    return VARIABLES.containsKey(flag)
        || PEER_FLAGS.contains(flag)
        || OTHER_FILE_FLAGS.contains(flag);
  }
}
