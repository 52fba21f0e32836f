package baton.server.effects;

import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.cluster.port.Provider;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a meaning to what an operator has written of a receiver, in flags or in a command. */
public final class ReceiverSettings {
  private final Provider.Receiver given;
  private final String flagPrefix;

  private ReceiverSettings(Provider.Receiver given, String flagPrefix) {
    this.given = given;
    this.flagPrefix = flagPrefix;
  }

  /**
   * The result has no headers, since those are in a file.
   *
   * @param flagPrefix what a complaint puts before a setting's name
   * @throws IllegalArgumentException with a sentence for the operator
   */
  public static Destination destinationOf(Provider.Receiver given, String flagPrefix) {
    return new ReceiverSettings(given, flagPrefix).destination();
  }

  private Destination destination() {
    Optional<String> rate =
        valueOf(
            "rate",
            given.rate(),
            "[1-9]\\d{0,6}(/[sm])?",
            "a whole number of calls, such as 2000 or 90/m");
    Allowance allowance =
        new Allowance(
            rate.map(text -> Integer.parseInt(text.split("/", 2)[0])).orElse(Allowance.ANY),
            rate.orElse("").endsWith("/m") ? 60_000 : 1_000,
            valueOf("in-flight", given.inFlight(), "[1-9]\\d{0,3}", "from 1 to 9999")
                .map(Integer::parseInt)
                .orElse(Allowance.ANY));
    Set<Integer> statuses =
        valueOf(
                "answers",
                given.answers(),
                "[2-5]\\d\\d(, ?[2-5]\\d\\d)*",
                "HTTP statuses, such as 402,404")
            .stream()
            .flatMap(text -> Stream.of(text.split(", ?")))
            .map(Integer::valueOf)
            .collect(Collectors.toSet());
    boolean isPlainJson =
        valueOf("body", given.body(), "json|cloudevent", "json or cloudevent")
            .orElse("")
            .equals("json");
    return new Destination(url(), Map.of(), isPlainJson, statuses, allowance);
  }

  private Optional<String> valueOf(String setting, String value, String pattern, String expected) {
    if (value.isEmpty()) {
      return Optional.empty();
    } else if (!value.matches(pattern)) {
      throw new IllegalArgumentException(
          "%s%s for %s must be %s.".formatted(flagPrefix, setting, given.effectName(), expected));
    }
    return Optional.of(value);
  }

  /** No complaint quotes the URL, since that may hold a secret. */
  private URI url() {
    String problem;
    try {
      URI url = new URI(given.url());
      problem = problemWith(url);
      if (problem == null) {
        return url;
      }
    } catch (URISyntaxException e) {
      problem = "is malformed at character " + (e.getIndex() + 1);
    }
    throw new IllegalArgumentException(
        "The URL for the effect " + given.effectName() + " " + problem + ".");
  }

  private String problemWith(URI url) {
    String authority = url.getRawAuthority() == null ? "" : url.getRawAuthority();
    if (authority.contains("@")) {
      return "has a user or a password, which anybody on this host could read. Give an"
          + " Authorization header with "
          + flagPrefix
          + "headers-file";
    } else if (authority.contains("_")) {
      return "has an underscore in its host, which Java's URLs do not allow. Use an alias"
          + " without one, or the address";
    }
    boolean isHttp = "http".equals(url.getScheme()) || "https".equals(url.getScheme());
    return isHttp && url.getHost() != null
        ? null
        : "must begin with http:// or https://, and name a host";
  }
}
