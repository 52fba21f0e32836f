package baton.cli.cluster;

import baton.cli.effects.ClassValues;
import baton.cli.effects.EffectOptions;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.engine.cluster.settings.Settings;
import baton.engine.settings.SettingsTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys under which {@link KeptSettings} has each flag. A worker's flag is its own key. One that
 * may be repeated has a key for each name, such as {@code --effect Charge}. Those of {@code cluster
 * up} itself begin with {@code up}, since some of them are also a worker's.
 */
final class KeptFlags {
  static final String HAD_NO_TOKEN = "--had-no-token";
  static final String LOG = "--log";
  static final String TOPIC = "--topic";
  static final String BUCKET = "--bucket";
  static final String EFFECT = "--effect";
  static final String UP = "up ";
  static final Set<String> PEER_FLAGS = Set.of("--peer-cert", "--peer-key", "--peer-ca");

  /** Each flag that names a file of secrets, and the variable that may stand for it. */
  static final Map<String, String> VARIABLES =
      Map.of(
          "--call-token-file", TokenFiles.CALL_VARIABLE,
          "--admin-token-file", TokenFiles.ADMIN_VARIABLE,
          "--monitor-token-file", TokenFiles.MONITOR_VARIABLE,
          "--feed-token-file", TokenFiles.FEED_VARIABLE,
          "--effect-secret-file", TokenFiles.EFFECT_VARIABLE);

  /** Those of {@code cluster up} that describe the cluster. The others apply to one command. */
  static final Set<String> UP_FLAGS =
      Set.of(
          "--workers",
          "--port",
          "--worker-memory",
          "--large-workers",
          "--host",
          "--open",
          "--first-worker",
          "--total-workers",
          "--zone");

  /** A worker's flags that apply to one start. */
  static final Set<String> ONCE = Set.of(HAD_NO_TOKEN);

  static final String OPEN = "--open";

  /** These take no value, so they are kept as {@code true} or {@code false}. */
  static final Set<String> SWITCHES = Set.of(OPEN, "--h2c-upgrade");

  private static final String SET = "--set";
  private static final Set<String> REPEATED =
      Stream.concat(Stream.of(SET, EFFECT), EffectOptions.SETTINGS.stream())
          .collect(Collectors.toUnmodifiableSet());
  private static final Set<String> TEXT_FLAGS =
      Set.of(
          TOPIC,
          "--listen",
          "--host-names",
          "--oidc-issuer",
          "--oidc-audience",
          "--zone",
          "--effect-timeout",
          "--otlp-url",
          BUCKET,
          "--bucket-endpoint",
          "--bucket-region",
          "--drain-seconds");
  private static final Set<String> OTHER_FILE_FLAGS =
      Set.of("--kafka-config", "--tls-cert", "--tls-key", "--rehearse");

  private KeptFlags() {}

  /** Reads a worker's flags, and gives {@code others} each word that has no key. */
  static SortedMap<String, String> parse(List<String> words, Consumer<String> others) {
    SortedMap<String, String> values = new TreeMap<>();
    for (int i = 0; i < words.size(); i++) {
      String[] parts = words.get(i).split("=", 2);
      String flag = parts[0];
      if (!isSingle(flag) && !REPEATED.contains(flag)) {
        others.accept(words.get(i));
        continue;
      } else if (parts.length == 1 && !SWITCHES.contains(flag) && isValueMissing(words, i)) {
        throw new UsageException(flag + " needs a value.");
      }
      String value =
          parts.length == 2 ? parts[1] : SWITCHES.contains(flag) ? "true" : words.get(++i);
      String[] pair = value.split("=", 2);
      if (!REPEATED.contains(flag)) {
        put(values, flag, value);
      } else if (pair.length == 2) {
        put(values, flag + " " + pair[0], pair[1]);
      } else {
        throw new UsageException(flag + " needs NAME=VALUE.");
      }
    }
    return values;
  }

  /** As at a worker, only a later {@code --set} replaces an earlier one. */
  private static void put(Map<String, String> values, String key, String value) {
    values.merge(
        key,
        value,
        (first, second) ->
            key.startsWith(SET + " ") ? second : ClassValues.combine(key, first, second));
  }

  /** The words that give a worker that flag again. */
  static List<String> wordsOf(String key, String value) {
    String[] parts = key.split(" ", 2);
    if (SWITCHES.contains(key)) {
      return value.equals("false") ? List.of() : List.of(key);
    }
    return parts.length == 1 ? List.of(key, value) : List.of(parts[0], parts[1] + "=" + value);
  }

  static boolean isKnown(String key) {
    return key.equals(LOG)
        || isOfAWorker(key)
        || (key.startsWith(UP) && UP_FLAGS.contains(key.substring(UP.length())));
  }

  static boolean isOfAWorker(String key) {
    String[] parts = key.split(" ", 2);
    return parts.length == 1
        ? isSingle(key)
        : REPEATED.contains(parts[0])
            && (!parts[0].equals(SET)
                || Settings.RETIRED.contains(parts[1])
                || SettingsTable.all(Settings.DEFAULT).containsKey(parts[1]));
  }

  static boolean isFile(String key) {
    return VARIABLES.containsKey(key)
        || PEER_FLAGS.contains(key)
        || OTHER_FILE_FLAGS.contains(key)
        || key.startsWith(EffectOptions.HEADERS_FILE + " ");
  }

  private static boolean isSingle(String flag) {
    return TEXT_FLAGS.contains(flag) || SWITCHES.contains(flag) || isFile(flag);
  }

  private static boolean isValueMissing(List<String> words, int index) {
    return index + 1 == words.size() || words.get(index + 1).startsWith("--");
  }
}
