package baton.server.effects;

import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a delivery that its effect decides. */
record OutgoingRequest(String method, URI url, Map<String, String> headers, String body) {
  static OutgoingRequest post(URI url, String contentType, String body) {
    return new OutgoingRequest("POST", url, Map.of("Content-Type", contentType), body);
  }

  /** Reads what {@link baton.HttpText} has written. Its path and query add to the receiver's. */
  static OutgoingRequest beneath(URI base, String text) {
    String[] headAndBody = text.split("\n\n", 2);
    List<String> lines = headAndBody[0].lines().toList();
    String[] methodAndTarget = lines.getFirst().split(" ", 2);
    Map<String, String> headers = new LinkedHashMap<>();
    lines.stream()
        .skip(1)
        .map(line -> line.split(": ", 2))
        .forEach(header -> headers.put(header[0], header[1]));
    URI url = urlOf(base, URI.create(methodAndTarget[1]));
    return new OutgoingRequest(methodAndTarget[0], url, headers, headAndBody[1]);
  }

  /** The scheme and the authority are the base's, and a slash ends them whatever follows. */
  private static URI urlOf(URI base, URI target) {
    String path =
        target.getRawPath().isEmpty()
            ? base.getRawPath()
            : base.getRawPath().replaceFirst("/$", "") + target.getRawPath();
    String query =
        Stream.of(base.getRawQuery(), target.getRawQuery())
            .filter(Objects::nonNull)
            .collect(Collectors.joining("&"));
    return URI.create(
        "%s://%s/%s%s"
            .formatted(
                base.getScheme(),
                base.getRawAuthority(),
                path.replaceFirst("^/", ""),
                query.isEmpty() ? "" : "?" + query));
  }
}
