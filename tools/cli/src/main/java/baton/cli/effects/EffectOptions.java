package baton.cli.effects;

import baton.command.Flags;
import baton.command.Protections;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.engine.cluster.port.Provider;
import baton.server.effects.Destination;
import baton.server.effects.ReceiverSettings;
import baton.server.effects.Webhooks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** Where a worker posts effects, in what form and how fast, and how it signs them. */
public final class EffectOptions {
  public static final String HEADERS_FILE = "--effect-headers-file";

  private static final String RATE = "--effect-rate";
  private static final String IN_FLIGHT = "--effect-in-flight";
  private static final String BODY = "--effect-body";
  static final String ANSWERS = "--effect-answers";

  /** The flags that say more of a class that has a URL. */
  public static final Set<String> SETTINGS = Set.of(RATE, IN_FLIGHT, HEADERS_FILE, BODY, ANSWERS);

  @Option(
      names = "--effect",
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=URL",
      description = "Post effects of that class there. Those with no URL wait.")
  Map<String, String> urls = new LinkedHashMap<>();

  @Option(
      names = RATE,
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=N",
      description = "The most calls a second from the whole cluster, or with N/m a minute.")
  Map<String, String> rates = new LinkedHashMap<>();

  @Option(
      names = IN_FLIGHT,
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=N",
      description = "The most calls of the whole cluster that have no response yet.")
  Map<String, String> inFlight = new LinkedHashMap<>();

  @Option(
      names = HEADERS_FILE,
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=FILE",
      description = "Add the headers in it, one a line, such as Authorization: Bearer KEY.")
  Map<String, String> headerFiles = new LinkedHashMap<>();

  @Option(
      names = BODY,
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=FORM",
      description = "json for the record alone. Default: cloudevent.")
  Map<String, String> bodies = new LinkedHashMap<>();

  @Option(
      names = ANSWERS,
      parameterConsumer = ClassValues.class,
      paramLabel = "CLASS=STATUS,...",
      description = "Statuses that are answers besides 2xx, such as 402.")
  Map<String, String> answers = new LinkedHashMap<>();

  @Option(
      names = "--effect-secret-file",
      paramLabel = "FILE",
      description = "Sign effects with each secret in it, one a line, such as whsec_BASE64.")
  Path secretFile;

  @Option(
      names = "--effect-timeout",
      paramLabel = "SECONDS",
      description = "How long a receiver may take. Default: 30.")
  long timeoutSeconds = Webhooks.USUAL_TIMEOUT.toSeconds();

  public Protections addTo(Protections others) {
    return others.with(
        "a secret for effects", TokenFiles.isGiven(secretFile, TokenFiles.EFFECT_VARIABLE));
  }

  public boolean hasUrl(String effectName) {
    return urls.containsKey(effectName);
  }

  /** For each of {@link #SETTINGS}, its values by class. The caller may add to them. */
  public Map<String, Map<String, String>> settings() {
    return new TreeMap<>(
        Map.of(
            RATE,
            rates,
            IN_FLIGHT,
            inFlight,
            HEADERS_FILE,
            headerFiles,
            BODY,
            bodies,
            ANSWERS,
            answers));
  }

  /**
   * @throws UsageException if a flag or a file of headers is wrong
   */
  public Map<String, Destination> destinations() {
    // A misspelt class would otherwise leave the real one without its limit.
    settings().forEach((flag, values) -> values.keySet().forEach(name -> requireUrl(flag, name)));
    return urls.keySet().stream().collect(Collectors.toMap(name -> name, this::destinationOf));
  }

  public void checkTimeout() {
    if (timeoutSeconds < 1 || timeoutSeconds > 3_600) {
      throw new UsageException("--effect-timeout must be from 1 to 3600 seconds.");
    }
  }

  public Webhooks webhooks() {
    Map<String, Destination> destinations = destinations();
    checkTimeout();
    List<String> secrets = TokenFiles.read(secretFile, TokenFiles.EFFECT_VARIABLE);
    if (secrets.isEmpty() && !headerFiles.keySet().containsAll(urls.keySet())) {
      System.err.println(
          "baton: effects will not be signed, since there is no --effect-secret-file");
    }
    try {
      return new Webhooks(destinations, secrets, Duration.ofSeconds(timeoutSeconds));
    } catch (IllegalArgumentException e) {
      throw new UsageException(
          "Each secret for effects must be in Base64, and of 24 bytes or more, such as"
              + " `openssl rand -base64 32` prints.",
          e);
    }
  }

  private void requireUrl(String flag, String name) {
    if (!hasUrl(name)) {
      throw new UsageException(
          "There is %s %s, but no --effect %s=URL; give both or neither."
              .formatted(flag, name, name));
    }
  }

  private Destination destinationOf(String name) {
    var given =
        new Provider.Receiver(
            name,
            urls.get(name),
            "",
            valueOf(BODY, name),
            valueOf(ANSWERS, name),
            valueOf(RATE, name),
            valueOf(IN_FLIGHT, name),
            0);
    Destination destination;
    try {
      destination = ReceiverSettings.destinationOf(given, "--effect-");
    } catch (IllegalArgumentException wrong) {
      throw new UsageException(wrong.getMessage(), wrong);
    }
    return headerFiles.containsKey(name)
        ? destination.withHeaders(HeaderFiles.read(Flags.path(headerFiles.get(name))))
        : destination;
  }

  private String valueOf(String flag, String name) {
    String value = settings().get(flag).get(name);
    if ("".equals(value)) {
      throw new UsageException("%s for %s must have a value.".formatted(flag, name));
    }
    return value == null ? "" : value;
  }
}
