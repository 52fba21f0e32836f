package baton.server.rehearsal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The calls that an operator wants rehearsed. Each line of their file is an entry of {@code
 * /v1/batch}. One with {@code "load": true} is run once, to create what the others need.
 */
public final class SampleRequests {
  public static final SampleRequests NONE = new SampleRequests(List.of(), List.of());

  /** They stay in memory for as long as the worker runs. */
  public static final int MAX_BYTES = 8 << 20;

  private static final int MAX_MODELS = 2_000;

  private final List<ScriptedCall> loads;
  private final List<ScriptedCall> calls;

  private SampleRequests(List<ScriptedCall> loads, List<ScriptedCall> calls) {
    this.loads = loads;
    this.calls = calls;
  }

  /**
   * @throws IllegalArgumentException with a sentence that names the first line that is no entry
   */
  public static SampleRequests parse(String text) {
    ObjectMapper json =
        JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    List<ScriptedCall> loads = new ArrayList<>();
    List<ScriptedCall> calls = new ArrayList<>();
    int number = 0;
    for (String line : text.lines().toList()) {
      number++;
      if (!line.isBlank()) {
        JsonNode entry = entryIn(line, number, json);
        (entry.path("load").asBoolean() ? loads : calls)
            .add(
                new ScriptedCall(
                    entry.get("class").textValue(),
                    entry.path("key").textValue(),
                    entry.get("method").textValue(),
                    entry.has("args") ? entry.get("args").toString() : "[]"));
      }
    }
    Collections.shuffle(calls);
    return new SampleRequests(loads, calls.stream().limit(MAX_MODELS).toList());
  }

  private static JsonNode entryIn(String line, int number, ObjectMapper json) {
    String rule = "line %d must be one JSON object, with a class, a method, and any key and args.";
    try {
      JsonNode entry = json.readTree(line);
      if (entry.path("class").isTextual()
          && entry.path("method").isTextual()
          && (!entry.hasNonNull("key") || entry.get("key").isTextual())
          && (!entry.has("args") || entry.get("args").isContainerNode())) {
        return entry;
      }
      throw new IllegalArgumentException(rule.formatted(number));
    } catch (JsonProcessingException malformed) {
      throw new IllegalArgumentException(rule.formatted(number), malformed);
    }
  }

  List<ScriptedCall> loads() {
    return loads;
  }

  List<ScriptedCall> calls() {
    return calls;
  }
}
