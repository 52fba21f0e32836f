package baton.command;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.ConfigKey;
import org.apache.kafka.common.config.ConfigException;

/**
 * Reads the file that {@code --kafka-config} names, and holds it against Kafka's own definitions.
 * Kafka skips a setting that it does not know, so a slip in the line that asks for TLS would leave
 * the connection in the clear.
 */
public final class KafkaProperties {
  /** Lists the names that a plug-in reads, such as a callback handler. Kafka cannot know those. */
  private static final String DECLARED = "baton.plugin.settings";

  /** Every Kafka reads these, though its definitions lack them. */
  private static final Pattern PROVIDERS = Pattern.compile("config\\.providers(\\.[\\w.-]+)?");

  /** A broker's setting may be for one listener, and then for one of its SASL mechanisms. */
  private static final Pattern LISTENER_PREFIX =
      Pattern.compile(
          "^listener\\.name\\.[a-z0-9_-]+\\.([a-z0-9-]+\\.(?=sasl\\.|connections\\.))?");

  private final Path file;
  private final Map<String, ConfigKey> known = new HashMap<>();
  private final Properties settings = new Properties();

  private KafkaProperties(Path file, ConfigDef... definitions) {
    this.file = file;
    for (ConfigDef definition : definitions) {
      known.putAll(definition.configKeys());
    }
  }

  /** No file means no settings. */
  public static Properties forClient(Path file) throws IOException {
    return file == null
        ? new Properties()
        : read(
            file,
            ProducerConfig.configDef(),
            ConsumerConfig.configDef(),
            AdminClientConfig.configDef());
  }

  /** No file means no settings. */
  public static Properties read(Path file, ConfigDef... definitions) throws IOException {
    return file == null ? new Properties() : new KafkaProperties(file, definitions).read();
  }

  private Properties read() throws IOException {
    String text = TextFiles.read(file);
    parse(text);
    List<String> declared = List.of(settings.getProperty(DECLARED, "").strip().split("[,\\s]+"));
    settings.remove(DECLARED);
    for (String name : settings.stringPropertyNames()) {
      if (definitionOf(name) instanceof ConfigKey definition) {
        requireValid(name, definition);
      } else if (!name.matches("[!-~]+")) {
        throw refusal("a setting's name is not plain ASCII; retype it, or save the file as UTF-8");
      } else if (!declared.contains(name) && !PROVIDERS.matcher(name).matches()) {
        throw refusal(
            "Kafka has no setting %s; a comment begins with #, and %s lists those of plug-ins"
                .formatted(describe(name, text), DECLARED));
      }
    }
    requireNoneJoined(text.lines().toList());
    return settings;
  }

  /**
   * A name that is like none of Kafka's may be a line of a key or a password, so it is not quoted.
   */
  private static String describe(String name, String text) {
    if (name.matches("[a-z]+(\\.[a-z]+)+")) {
      return "'" + name + "'";
    }
    return "like that in line "
        + (text.lines().takeWhile(line -> !line.strip().startsWith(name)).count() + 1);
  }

  private void parse(String text) throws IOException {
    Properties parser =
        new Properties() {
          @Override
          public synchronized Object put(Object name, Object value) {
            Object earlier = settings.put(name, value);
            if (earlier != null && !earlier.equals(value)) {
              throw refusal("'" + name + "' is set twice, to different values");
            }
            return earlier;
          }
        };
    try {
      parser.load(new StringReader(text));
    } catch (IllegalArgumentException badEscape) {
      throw refusal("a backslash begins an escape; write two for one");
    }
  }

  private ConfigKey definitionOf(String name) {
    return known.get(LISTENER_PREFIX.matcher(name).replaceFirst(""));
  }

  private void requireValid(String name, ConfigKey definition) {
    String text = settings.getProperty(name);
    if (text.contains("${")) {
      return; // A config provider fills it in later.
    }
    try {
      Object value = ConfigDef.parseType(name, text, definition.type);
      if (definition.validator != null) {
        definition.validator.ensureValid(name, value);
      }
    } catch (ConfigException invalid) {
      throw refusal(invalid.getMessage());
    }
  }

  private void requireNoneJoined(List<String> lines) {
    for (int i = 0; i < lines.size(); i++) {
      String name = lines.get(i).strip().split("[=:\\s]", 2)[0];
      if (definitionOf(name) != null && !settings.containsKey(name)) {
        throw refusal("line %d ends with a backslash, which hides '%s'".formatted(i, name));
      }
    }
  }

  private UsageException refusal(String problem) {
    return new UsageException("In " + file + ": " + problem + ".");
  }
}
