package baton.server.http.admin;

import baton.server.http.exchange.Refusal;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** The parameters after a path. An unknown one is refused, since it is most likely misspelt. */
final class Query {
  private final Map<String, List<String>> values;

  Query(String uri, String... known) {
    try {
      values = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri).parameters();
    } catch (IllegalArgumentException e) {
      throw Refusal.malformed("the query is not percent-encoded");
    }
    if (!Set.of(known).containsAll(values.keySet())
        || values.values().stream().anyMatch(given -> given.size() > 1)) {
      throw Refusal.malformed("this route takes only " + String.join(", ", known) + ", once each");
    }
  }

  /** An empty value counts as none. */
  Optional<String> text(String name) {
    return values.getOrDefault(name, List.of()).stream().filter(text -> !text.isEmpty()).findAny();
  }

  /** A browser cannot put "." or ".." in a path, so the key may come in the query instead. */
  String key(String keyInPath) {
    if (!keyInPath.isEmpty() && values.containsKey("key")) {
      throw Refusal.malformed("give the key in the path or in the query, and not in both");
    }
    return text("key").orElse(keyInPath);
  }

  /** For a parameter that needs no value. */
  boolean isSet(String name) {
    String value = text(name).orElse("true");
    if (!value.equals("true") && !value.equals("false")) {
      throw Refusal.malformed(name + " takes no value, or true or false");
    }
    return values.containsKey(name) && value.equals("true");
  }

  OptionalLong number(String name, long min, long max) {
    return text(name).stream().mapToLong(text -> number(name, text, min, max)).findAny();
  }

  static long number(String name, String text, long min, long max) {
    if (!text.matches("-?\\d{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
      throw Refusal.malformed(
          name
              + " must be a whole number from "
              + min
              + (max == Long.MAX_VALUE ? " on" : " to " + max));
    }
    return Long.parseLong(text);
  }
}
