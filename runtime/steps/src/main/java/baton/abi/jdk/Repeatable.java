package baton.abi.jdk;

import baton.abi.Replaces;
import baton.abi.util.HashSet;
import java.math.BigInteger;
import java.time.chrono.Chronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Replaces the JDK's methods whose answers differ from one process to the next: most of them by the
 * order of a set or a map, which follows identity hashes or a salt that each JVM draws.
 */
public final class Repeatable {
  /** A wrong answer then has a chance of one in 2 to the power of this. */
  private static final int CERTAINTY = 100;

  private Repeatable() {}

  @Replaces(Pattern.class)
  public static Map<Object, Object> namedGroups(Pattern pattern) {
    return sorted(pattern.namedGroups(), Map.Entry.comparingByValue());
  }

  @Replaces(MatchResult.class)
  public static Map<Object, Object> namedGroups(MatchResult match) {
    return sorted(match.namedGroups(), Map.Entry.comparingByValue());
  }

  /** Follows each read of {@code ZoneId.SHORT_IDS}. */
  public static Map<Object, Object> sortedByKey(Map<String, String> map) {
    return sorted(map, Map.Entry.comparingByKey());
  }

  @Replaces(Chronology.class)
  public static Set<Chronology> getAvailableChronologies() {
    return new HashSet<>(Chronology.getAvailableChronologies().stream().sorted().toList());
  }

  @Replaces(DateTimeFormatter.class)
  public static Set<Object> getResolverFields(DateTimeFormatter formatter) {
    Set<TemporalField> fields = formatter.getResolverFields();
    return fields == null
        ? null
        : Factories.setOf(fields.stream().sorted(Comparator.comparing(String::valueOf)).toArray());
  }

  /** The JDK tests with random numbers, so at a low certainty it gives either answer. */
  @Replaces(BigInteger.class)
  public static boolean isProbablePrime(BigInteger number, int certainty) {
    return number.isProbablePrime(certainty <= 0 ? certainty : CERTAINTY);
  }

  private static <K, V> Map<Object, Object> sorted(
      Map<K, V> map, Comparator<Map.Entry<K, V>> order) {
    return Factories.ofEntries(
        map.entrySet().stream().sorted(order).toArray(Map.Entry<?, ?>[]::new));
  }
}
