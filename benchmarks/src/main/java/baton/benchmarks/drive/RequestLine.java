package baton.benchmarks.drive;

import baton.command.TextFiles;
import baton.command.UsageException;
import baton.workloads.WorkloadCall;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One line of a requests file: an entry of {@code /v1/batch}, and when to send it.
 *
 * @param atSeconds for a request that goes by the clock, its time after the start of the load;
 *     otherwise negative
 */
public record RequestLine(WorkloadCall call, int phase, boolean isLoad, double atSeconds) {
  /** Millions of lines are held at once, and name a few classes and methods. */
  private static final Map<String, String> NAMES = new ConcurrentHashMap<>();

  private static final Map<String, Predicate<JsonNode>> MEMBERS =
      Map.of(
          "id", id -> id.isTextual() || id.isNumber(),
          "class", JsonNode::isTextual,
          "key", key -> key.isTextual() || key.isNull(),
          "method", JsonNode::isTextual,
          "args", JsonNode::isContainerNode,
          "phase", JsonNode::isInt,
          "load", JsonNode::isBoolean,
          "at", JsonNode::isNumber);

  public static List<RequestLine> readAll(Path file) throws IOException {
    List<RequestLine> lines;
    try (Stream<String> texts = Files.lines(file)) {
      lines =
          texts
              .parallel()
              .map(TextFiles::withoutByteOrderMarks)
              .filter(text -> !text.isBlank())
              .map(RequestLine::parse)
              .toList();
    } catch (UsageException refusal) {
      throw new UsageException(file + ": " + refusal.getMessage(), refusal);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw new UsageException(file + " is not UTF-8 text; save it with that encoding.", e);
      }
      throw e.getCause();
    }
    if (lines.isEmpty()) {
      throw new UsageException("There is no request in " + file + ".");
    }
    Set<String> ids = HashSet.newHashSet(lines.size());
    for (RequestLine line : lines) {
      if (!ids.add(line.call.id())) {
        throw new UsageException(
            "Each request needs an id of its own, but two have " + line.call.id());
      }
    }
    return lines;
  }

  public boolean isTimed() {
    return atSeconds >= 0;
  }

  private static String shared(String name) {
    return NAMES.computeIfAbsent(name, first -> first);
  }

  private static RequestLine parse(String text) {
    JsonNode entry;
    try {
      entry =
          HttpEncoding.JSON.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(text);
    } catch (JsonProcessingException malformed) {
      throw new UsageException(
          "This request is not one JSON object that ends on its line: " + text);
    }
    if (!entry.has("id") || !entry.has("class") || !entry.has("method")) {
      throw new UsageException(
          "Each request needs a class, a method and an id of its own, on one line: " + text);
    }
    for (Map.Entry<String, JsonNode> member : entry.properties()) {
      Predicate<JsonNode> fits = MEMBERS.get(member.getKey());
      if (fits == null) {
        throw new UsageException("A request has no member " + member.getKey() + ": " + text);
      } else if (!fits.test(member.getValue())) {
        throw new UsageException(
            "In this request, its " + member.getKey() + " has the wrong type: " + text);
      }
    }
    WorkloadCall call =
        new WorkloadCall(
            entry.get("id").asText(),
            shared(entry.get("class").asText()),
            entry.path("key").textValue(),
            shared(entry.get("method").asText()),
            entry.has("args") ? entry.get("args").toString() : "[]",
            false);
    return new RequestLine(
        call,
        entry.path("phase").asInt(),
        entry.path("load").asBoolean(),
        entry.path("at").asDouble(-1));
  }
}
