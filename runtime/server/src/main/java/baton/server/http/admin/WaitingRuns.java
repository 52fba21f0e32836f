package baton.server.http.admin;

import baton.steps.program.Program;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Counts the waiting runs of one class as it is shown them, and keeps one page of their keys. */
final class WaitingRuns {
  private static final int MAX_PAGE_KEYS = 20_000;

  /**
   * @param versions for each version of {@code run()}, the counts by wait
   * @param next the last key, if more follow it
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Report(
      SortedMap<String, Long> waiting,
      SortedMap<String, SortedMap<String, Long>> versions,
      List<String> keys,
      String next,
      long asOf) {}

  private final Optional<String> at;
  private final Optional<String> version;
  private final Optional<String> after;
  private final boolean listsKeys;
  private final long limit;
  private final SortedMap<String, Long> waiting = new TreeMap<>();
  private final SortedMap<String, SortedMap<String, Long>> versions = new TreeMap<>();
  private final TreeSet<String> keys = new TreeSet<>();
  private boolean hasMore;

  WaitingRuns(String uri) {
    Query query = new Query(uri, "at", "version", "keys", "after", "limit");
    at = query.text("at");
    version = query.text("version");
    after = query.text("after");
    listsKeys = query.isSet("keys");
    limit = query.number("limit", 1, MAX_PAGE_KEYS).orElse(MAX_PAGE_KEYS);
  }

  void add(String key, Program.Place place) {
    if (!at.orElse(place.at()).equals(place.at())
        || !version.orElse(place.version()).equals(place.version())) {
      return;
    }
    waiting.merge(place.at(), 1L, Long::sum);
    versions
        .computeIfAbsent(place.version(), _ -> new TreeMap<>())
        .merge(place.at(), 1L, Long::sum);
    if (listsKeys
        && after.map(last -> key.compareTo(last) > 0).orElse(true)
        && keys.add(key)
        && keys.size() > limit) {
      keys.removeLast();
      hasMore = true;
    }
  }

  Report report(long asOf) {
    return new Report(
        waiting,
        versions,
        listsKeys ? List.copyOf(keys) : null,
        hasMore ? keys.last() : null,
        asOf);
  }
}
